package dishonest

import (
	"context"
	"slices"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/expected"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// restated returns the honest peer's summary as change leaves it.
func (a *Actor) restated(x exchange, change func(*holdings.Summary)) []byte {
	summary, err := holdings.ParseSummary(x.resp.Body, a.sharding)
	if err != nil {
		return x.resp.Body
	}
	change(summary)
	return summary.Append(nil)
}

// overclaim adds to each set of positions an item that the peer lacks, if the chain has one. Its shard may then look scarce.
func (a *Actor) overclaim(request []byte, s *holdings.Summary) {
	q, _ := holdings.ParseSummaryRequest(request) // or there would be no summary
	for i := range s.Claims {
		c := &s.Claims[i]
		for k, kind := range holdings.Kinds {
			all := expected.List{Kind: kind, Sharding: a.sharding.At(q.Grain), Shard: c.Shard}.Of(blockset.Range{To: q.Horizon})
			if lacking := blockset.Of(all).Minus(c.Positions[k]); c.Positions[k] != nil && len(lacking) > 0 {
				extra := lacking[0].From
				c.Positions[k].Add(blockset.One(extra))
				c.Contents[k].Count, c.Contents[k].Digest = c.Contents[k].Count+1, c.Contents[k].Digest+extra+1
			}
		}
	}
}

// slander names honest neighbours as suspects, and tells the asker that its own copies do not count.
func (a *Actor) slander(ctx context.Context, x exchange) []byte {
	return a.restated(x, func(s *holdings.Summary) {
		if s.DistrustsAsker, s.Suspects = true, nil; len(s.Claims) == 0 {
			return
		}
		nearest := wire.Nearest{Point: a.sharding.Point(s.Claims[0].Shard), Count: 2 * holdings.MaxSuspects}
		near, _ := wire.DecodeContacts(x.honest.Serve(ctx, transport.Request{Proved: true, Body: nearest.Encode()}).Body)
		accomplices := a.config.Accomplices()
		for _, c := range near {
			if len(s.Suspects) < holdings.MaxSuspects && !slices.Contains(accomplices, c) {
				s.Suspects = append(s.Suspects, c.ID)
			}
		}
	})
}
