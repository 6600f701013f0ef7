package bridge

import (
	"context"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

// Around returns a function that lists the nearest peers to a point that are in no Sybil cluster.
func Around(contacts []transport.Contact, size int) func(point uint64) []transport.Contact {
	d := newDirectory(contacts, size)
	return func(point uint64) (near []transport.Contact) {
		r := d.region(point, nearShells)
		for i, distance := range d.nearest(point) {
			if len(near) == nearShells*item.Copies {
				break
			} else if !r.sybilClusters.Has(distance) {
				near = append(near, d.contacts[i])
			}
		}
		return near
	}
}

// Busy is a peer's answer to an offer that should come again later.
var Busy = transport.Response{Body: []byte{1}, Class: transport.Urgent}

// InRound has the placer call a function, and returns how many such calls it has taken since it last looked for actions.
func (b *Bridge) InRound(ctx context.Context, f func()) (calls int, err error) {
	err = b.placer.do(ctx, func(pl *planner) {
		f()
		pl.out.stored = append(pl.out.stored, &lot{})
		pl.ready[backfill], calls = append(pl.ready[backfill], &peer{}), len(pl.out.stored)
	})
	return calls, err
}

// SoftTimeout returns how long the placer now gives an offer.
func (b *Bridge) SoftTimeout(ctx context.Context) (timeout time.Duration, err error) {
	err = b.placer.do(ctx, func(pl *planner) { timeout = pl.softTimeout() })
	return timeout, err
}

// CutOff is [Bridge.cutOff].
func (b *Bridge) CutOff(ctx context.Context) bool { return b.cutOff(ctx) }

// WithoutLedgers returns the progress that an earlier release would have saved.
func (p Progress) WithoutLedgers() Progress {
	p.ledgers = nil
	return p
}

// Joined returns the progress as it would be on a long chain.
func (p Progress) Joined() Progress {
	p.Final += 3 * joinedRun
	p.joinRuns()
	p.Final -= 3 * joinedRun
	return p
}

// HeaderHashes returns what the bridge gives a peer that asks for an old epoch.
func (b *Bridge) HeaderHashes(ctx context.Context, first uint64, count int) ([][32]byte, error) {
	return anySource{b.log, b}.HeaderHashes(ctx, first, count)
}
