package dishonest

import (
	"context"
	"slices"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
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

// overclaim adds to each claim with positions a bundle that the peer lacks, if the chain has one. Its shard may then look scarce.
func (a *Actor) overclaim(request []byte, s *holdings.Summary) {
	q, _ := holdings.ParseSummaryRequest(request) // or there would be no summary
	for i := range s.Claims {
		c := &s.Claims[i]
		expected, _ := holdings.Expected(item.Bundle, a.sharding.At(q.Grain), c.Shard, q.Below)
		if lacking := (blockset.Set{expected}).Minus(c.Positions[0]); c.Positions[0] != nil && len(lacking) > 0 {
			extra := lacking[0].From
			c.Positions[0].Add(blockset.One(extra))
			c.Contents[0].Count, c.Contents[0].Digest = c.Contents[0].Count+1, c.Contents[0].Digest+extra+1
		}
	}
}

// slander names honest neighbours as suspects, and tells the asker that its own copies do not count.
func (a *Actor) slander(ctx context.Context, x exchange) []byte {
	return a.restated(x, func(s *holdings.Summary) {
		if s.Distrusts, s.Suspects = true, nil; len(s.Claims) == 0 {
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
