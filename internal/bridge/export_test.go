package bridge

import (
	"context"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

// Around returns a function that lists the nearest peers to a point that are in no crowd.
func Around(contacts []transport.Contact, size int) func(point uint64) []transport.Contact {
	d := newDirectory(contacts, size)
	return func(point uint64) (near []transport.Contact) {
		r := d.region(point, nearShells)
		for i, distance := range d.nearest(point) {
			if len(near) == nearShells*item.Copies {
				break
			} else if !r.crowds.Has(distance) {
				near = append(near, d.contacts[i])
			}
		}
		return near
	}
}

// TeamOf returns the primary and the deputy of a builder's item among n partners, after so many parcels for its stretch.
func TeamOf(sharding item.Sharding, shard item.Shard, n, builder, before int) (primary, deputy int) {
	t := teamOf(sharding, sharding.Point(shard), n, builder, before)
	return t.primary, t.deputy
}

// What a partner may answer to an inquiry.
const (
	Sound      = byte(bundleProof)
	Lagging    = Sound | byte(pending|lagging)
	Unchecked  = byte(pending | lagging)
	PassedOver = byte(passedOver)
)

// What it may answer to a referral.
const Fails, WorksWell = byte(fails), byte(worksWell)

// InRound has the placer call a function, and returns how many such calls it has taken since it last looked for actions.
func (b *Bridge) InRound(ctx context.Context, f func()) (calls int, err error) {
	err = b.placer.do(ctx, func(pl *planner) {
		f()
		pl.out.news = append(pl.out.news, &delivery{news: make(chan struct{}, 1)})
		pl.ready[backfill], calls = append(pl.ready[backfill], &peer{}), len(pl.out.news)
	})
	return calls, err
}

// OfferTimeout returns how long the placer now gives an offer.
func (b *Bridge) OfferTimeout(ctx context.Context) (timeout time.Duration, err error) {
	err = b.placer.do(ctx, func(pl *planner) { timeout = pl.offerTimeout() })
	return timeout, err
}

// Unstored returns how many lots of a backfill the placer has yet to store.
func (b *Bridge) Unstored(ctx context.Context) (lots int, err error) {
	err = b.placer.do(ctx, func(pl *planner) { lots = pl.unstored[backfill] })
	return lots, err
}
