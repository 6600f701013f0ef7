package repair

import (
	"context"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

const (
	// An appeal for a shard is repeated no sooner than after appealCooldown, and a second for each peer that it went to.
	appealCooldown = time.Minute
	// maxAppeals bounds the shards for which others' appeals wait.
	maxAppeals = 64
)

// appeal names a lost locator, which this peer cannot store, to those round its shard. It goes outward
// until eight hosts have room: a lost shard has no owner, and is otherwise the concern of the nearest, full or not.
func (b *rebuilder) appeal(ctx context.Context, lost item.Item) {
	a, table := holdings.Appeal{Block: lost.Block, Shard: b.cfg.Sharding.Of(lost.Key)}, b.cfg.Table
	maps.DeleteFunc(b.appealed, func(_ item.Shard, until time.Time) bool { return time.Now().After(until) })
	if _, resting := b.appealed[a.Shard]; resting {
		return
	}
	peers := slices.DeleteFunc(table.Walk(b.cfg.Sharding.Point(a.Shard), table.Len()), func(e hint.Entry) bool { return e.Failing })
	helpers, asked := map[netip.Prefix]bool{}, 0
	for group := range slices.Chunk(peers, item.Copies) {
		if len(helpers) >= item.Copies || ctx.Err() != nil {
			break
		}
		group = slices.DeleteFunc(group, func(e hint.Entry) bool { return helpers[table.Host(e.Contact)] })
		errs := make([]error, len(group))
		atOnce(len(group), func(i int) {
			ctx, cancel := context.WithTimeout(ctx, routing.PingTimeout)
			defer cancel()
			errs[i] = holdings.Remote{Endpoint: b.cfg.Endpoint, Peer: group[i].Contact}.Appeal(ctx, a)
		})
		for i, err := range errs {
			if asked++; err == nil {
				helpers[table.Host(group[i].Contact)] = true
			}
		}
	}
	b.appealed[a.Shard] = time.Now().Add(appealCooldown + time.Duration(asked)*time.Second)
}

// Serve implements [transport.Handler] for [holdings.TypeAppeal]. It only notes where the background scan should look.
func (r *Repairer) Serve(_ context.Context, req transport.Request) transport.Response {
	if !req.Proved {
		return transport.Response{NeedProof: true}
	}
	if a, err := holdings.ParseAppeal(req.Body); err != nil || r.rebuilder == nil || !r.rebuilder.takesUp(a) {
		return transport.Response{}
	}
	return transport.Response{Body: []byte{0}, Class: transport.Urgent}
}

func (b *rebuilder) takesUp(a holdings.Appeal) bool {
	if a.Block == 0 || a.Block >= b.service.horizon() || uint32(a.Shard) >= b.cfg.Sharding.Count() || !b.watchful() || b.cfg.Store.Writable(1) != nil {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	i := slices.IndexFunc(b.appeals, func(old holdings.Appeal) bool { return old.Shard == a.Shard })
	switch {
	case b.refused, i < 0 && len(b.appeals) >= maxAppeals:
		return false
	case i < 0:
		b.appeals = append(b.appeals, a)
	default:
		b.appeals[i] = a
	}
	b.alarm()
	return true
}

// takeAppeals removes up to so many of the appeals that wait, oldest first.
func (b *rebuilder) takeAppeals(most int) []holdings.Appeal {
	b.mu.Lock()
	defer b.mu.Unlock()
	n := min(most, len(b.appeals))
	taken := slices.Clone(b.appeals[:n])
	b.appeals = slices.Delete(b.appeals, 0, n)
	return taken
}

// alsoLost returns the shards of the appeals that wait, whose locators nobody delivers. Shards are
// mostly lost together, and those that join a pass at its start need none of their own.
func (b *rebuilder) alsoLost(ctx context.Context) (shards []item.Shard) {
	appeals := b.takeAppeals(maxAppeals)
	errs := make([]error, len(appeals))
	atOnce(len(appeals), func(i int) {
		if head, err := b.head(ctx, appeals[i].Block); err == nil {
			_, errs[i] = b.undelivered(ctx, b.lackingIn(head, appeals[i].Shard))
		}
	})
	for i, a := range appeals {
		if errs[i] != nil {
			shards = append(shards, a.Shard)
		}
	}
	return shards
}
