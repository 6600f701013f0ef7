package census

import (
	"context"
	"errors"
	"sync"

	"github.com/larchain/tracewell/internal/overlay/pointer"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

// holderReach is how many peers are expected in the region that is asked for an
// item. It is four times a client's search, to allow for a table with invented peers.
const holderReach = 64

// Holders returns the peers that send a whole, valid item from their own disks just now, and
// those that were too slow or too busy to show whether they have it, each nearest first.
func (t *Taker) Holders(ctx context.Context, key item.Key) (holders, unheard []transport.Contact, err error) {
	live, err := t.around(ctx, t.sharding.Of(key))
	if err != nil {
		return nil, nil, err
	}
	q, ctx, end := t.inquire(ctx, live)
	defer end()
	errs := make([]error, len(live))
	each(len(live), func(i int) { errs[i] = q.readFrom(ctx, live[i], key, 0) })
	each(len(live), func(i int) { // The others may have taken its share of the line.
		if unfinished(errs[i]) {
			errs[i] = q.readFrom(ctx, live[i], key, 0)
		}
	})
	holders = []transport.Contact{}
	for i, err := range errs {
		if err == nil {
			holders = append(holders, live[i])
		} else if unfinished(err) || errors.Is(err, transport.ErrBusy) {
			unheard = append(unheard, live[i])
		}
	}
	return holders, unheard, context.Cause(ctx)
}

// around returns, nearest first, every live peer in the region of a shard, however many they are, and every one that a keeper points to.
func (t *Taker) around(ctx context.Context, shard item.Shard) (live []transport.Contact, err error) {
	if err := t.orient(ctx); err != nil {
		return nil, err
	}
	point, radius := t.sharding.Point(shard), t.table.Radius(holderReach)
	var mu sync.Mutex
	c := t.newCrawl(func(c transport.Contact) bool { return uint64(c.ID)^point <= radius }, func(c transport.Contact) {
		mu.Lock()
		defer mu.Unlock()
		live = append(live, c)
	})
	keepers := pointer.Keepers(t.table, t.sharding, shard)
	c.try(ctx, t.table.Within(point, radius)...)
	c.try(ctx, t.table.Nearest(point, holderReach)...)
	each(len(keepers), func(i int) { c.try(ctx, t.pointedTo(ctx, keepers[i], shard)...) })
	if c.tasks.Wait(); len(live) == 0 {
		return nil, errors.Join(ErrNoPeers, ctx.Err())
	}
	routing.SortByDistance(live, point)
	return live, nil
}

// pointedTo returns all that a keeper names as holders of a shard.
func (t *Taker) pointedTo(ctx context.Context, keeper transport.Contact, shard item.Shard) []transport.Contact {
	ctx, cancel := context.WithTimeout(ctx, helloTimeout)
	defer cancel()
	reply, _ := pointer.Lookup{Shard: shard, All: true}.Do(ctx, t.endpoint, keeper) // the others have the same pointers
	return reply.Holders
}
