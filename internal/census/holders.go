package census

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/fetch"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/routing"
	"github.com/larchain/tracewell/internal/transport"
)

const (
	// holderReach is how many peers round an item are asked for it.
	holderReach = 192
	// holderTimeout is how long each has to send all of it.
	holderTimeout = 6 * time.Second
)

// Holders returns the peers that send a whole, valid item from their own disks
// just now, nearest first. It asks about the nearest two hundred.
func (t *Taker) Holders(ctx context.Context, key item.Key) ([]transport.Contact, error) {
	point := t.sharding.Point(t.sharding.Of(key))
	var mu sync.Mutex
	holders := []transport.Contact{}
	c := &crawl{t: t, limit: 8 * holderReach, toward: func(transport.ID) uint64 { return point }, found: func(c transport.Contact) {
		read, cancel := context.WithTimeout(ctx, holderTimeout)
		defer cancel()
		if _, err := t.fetcher.From(read, c, fetch.Want{Key: key, Upkeep: true}); err == nil {
			mu.Lock()
			defer mu.Unlock()
			holders = append(holders, c)
		}
	}}
	if !c.run(ctx, holderReach) {
		return nil, errors.Join(ErrNoPeers, ctx.Err())
	}
	routing.SortByDistance(holders, point)
	return holders, ctx.Err()
}
