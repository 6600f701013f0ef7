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

// TeamOf returns the owner and the deputy of a shard among n partners, as the first sees them.
func TeamOf(sharding item.Sharding, shard item.Shard, n int) (owner, deputy int) {
	t := teamOf(sharding, sharding.Point(shard), n, 0)
	return t.owner, t.deputy
}

// What a partner may answer to an inquiry.
const (
	Sound      = byte(bundleProof)
	Lagging    = Sound | byte(pending|lagging)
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

// Patience returns how long the placer now gives an offer.
func (b *Bridge) Patience(ctx context.Context) (timeout time.Duration, err error) {
	err = b.placer.do(ctx, func(pl *planner) { timeout = pl.patience() })
	return timeout, err
}

// FindsLate reports whether the placer has an offer open with which a peer is late.
func (b *Bridge) FindsLate(ctx context.Context, c transport.Contact) (late bool, err error) {
	err = b.placer.do(ctx, func(pl *planner) { late = pl.peers[c] != nil && pl.peers[c].late > 0 })
	return late, err
}

// CutOff is [Bridge.cutOff].
func (b *Bridge) CutOff(ctx context.Context) bool { return b.cutOff(ctx) }
