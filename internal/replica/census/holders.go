package census

import (
	"context"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/pointer"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	// holderReach is how many peers are expected in the region that is asked for an
	// item. It is four times a client's search, to allow for a table with invented peers.
	holderReach = 64
	// holderTimeout is how long each has to send all of it.
	holderTimeout = 6 * time.Second
)

// Holders returns the peers that send a whole, valid item from their own disks
// just now, nearest first. It asks every peer in the region around the item,
// however many they are, and every one that a keeper points to.
func (t *Taker) Holders(ctx context.Context, key item.Key) ([]transport.Contact, error) {
	if err := t.orient(ctx); err != nil {
		return nil, err
	}
	shard := t.sharding.Of(key)
	point, radius := t.sharding.Point(shard), t.table.Radius(holderReach)
	var mu sync.Mutex
	holders := []transport.Contact{}
	c := t.newCrawl(func(c transport.Contact) bool { return uint64(c.ID)^point <= radius }, func(c transport.Contact) {
		read, cancel := context.WithTimeout(ctx, holderTimeout)
		defer cancel()
		if _, err := t.fetcher.From(read, c, fetch.Want{Key: key, Upkeep: true}); err == nil {
			mu.Lock()
			defer mu.Unlock()
			holders = append(holders, c)
		}
	})
	keepers := pointer.Keepers(t.table, t.sharding, shard)
	c.try(ctx, t.table.Within(point, radius)...)
	c.try(ctx, t.table.Nearest(point, holderReach)...)
	each(len(keepers), func(i int) { c.try(ctx, t.pointedTo(ctx, keepers[i], shard)...) })
	c.tasks.Wait()
	routing.SortByDistance(holders, point)
	return holders, ctx.Err()
}

// pointedTo returns all that a keeper names as holders of a shard.
func (t *Taker) pointedTo(ctx context.Context, keeper transport.Contact, shard item.Shard) []transport.Contact {
	ctx, cancel := context.WithTimeout(ctx, helloTimeout)
	defer cancel()
	reply, _ := pointer.Lookup{Shard: shard, All: true}.Do(ctx, t.endpoint, keeper) // the others have the same pointers
	return reply.Holders
}
