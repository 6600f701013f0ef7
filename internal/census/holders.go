package census

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/audit"
	"github.com/larchain/tracewell/internal/fetch"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/routing"
	"github.com/larchain/tracewell/internal/transport"
)

const (
	// holderReach is how many peers round an item are asked for it.
	holderReach = 192
	// holderTimeout is how long each has to send all of it.
	holderTimeout = 8 * time.Second
)

// Holders returns the peers that send a whole, valid item from their own disks
// just now, nearest first. It asks the nearest few hundred.
func (t *Taker) Holders(ctx context.Context, key item.Key) ([]transport.Contact, error) {
	point := t.sharding.Point(t.sharding.Of(key))
	t.table.Survey(ctx, t.endpoint, t.root.Bootstrap)
	candidates := append(t.table.Nearest(point, holderReach), routing.Lookup(ctx, t.endpoint, t.table, t.root.Bootstrap, point, holderReach)...)
	routing.SortByDistance(candidates, point)
	candidates = slices.Compact(candidates)
	errs := make([]error, min(len(candidates), 2*holderReach))
	each(len(errs), func(i int) {
		read, cancel := context.WithTimeout(ctx, holderTimeout)
		defer cancel()
		_, errs[i] = t.fetcher.From(read, candidates[i], fetch.Want{Key: key, Upkeep: true})
	})
	holders, heard := []transport.Contact{}, false
	for i, err := range errs {
		heard = heard || err == nil || errors.Is(err, fetch.ErrNotFound) || audit.IsExcuse(err) || audit.IsLie(err)
		if c := candidates[i]; err == nil && !slices.ContainsFunc(holders, func(h transport.Contact) bool { return h.ID == c.ID }) {
			holders = append(holders, c)
		}
	}
	if !heard {
		return nil, errors.Join(ErrNoPeers, ctx.Err())
	}
	return holders, ctx.Err()
}
