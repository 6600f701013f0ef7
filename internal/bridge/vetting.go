package bridge

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// An owner passes a partner's bundles on with only their heads checked, since every holder replays them. It replays
// those of an offer that is rejected or fails its spot check, and from the first wrong one on, all of that partner's.
// So a partner's junk has the owner shunned once, by the peers that it is on offer to at that moment, and discredits no peer.

// An origin is a partner, as the sender of parcels.
type origin struct {
	index int // among the partners
	// turns has a value for each of its parcels that is being fetched, so that one which stalls holds up no other.
	turns chan struct{}
	// distrusted says that it has sent a wrong bundle.
	distrusted atomic.Bool
}

// headsOnly checks only the first part of each item. What it passes must never be stored or served as verified.
type headsOnly struct{ item.Verifier }

func (v headsOnly) Open(key item.Key, header history.Proven, head item.Part) (item.Check, error) {
	check, err := v.Verifier.Open(key, header, head)
	return anyParts{check}, err
}

type anyParts struct{ item.Check }

func (anyParts) Feed(item.Part) error { return nil }

// A vetting is the one replay of a lot's bundle, if that is ever called for.
type vetting struct {
	once  sync.Once
	wrong bool
}

// vet returns the wrong bundles among those that an offer has from distrusted partners, or from any if
// it has gone wrong. A bridge without partners has no such bundles, and no shuffler.
func (s *shuffler) vet(ctx context.Context, o *offer, all bool) (wrong []*lot) {
	for _, l := range o.lots {
		parcel := l.tickets[0].group.delivery
		if parcel == nil || l.records[0].Key.Kind != item.Bundle || !all && !parcel.from.distrusted.Load() {
			continue
		}
		l.vetting.once.Do(func() { l.vetting.wrong = s.replay(ctx, l.held(0)) != nil && ctx.Err() == nil })
		if l.vetting.wrong {
			parcel.from.distrusted.Store(true)
			wrong = append(wrong, l)
		}
	}
	return wrong
}

// replay verifies a bundle, when a processor is free.
func (s *shuffler) replay(ctx context.Context, bundle held) error {
	if !beat.Send(ctx, s.replays, struct{}{}) {
		return ctx.Err()
	}
	defer func() { <-s.replays }()
	rec, err := bundle.load()
	if err != nil {
		return err
	}
	it, err := rec.Unpack()
	header, unproved := s.log.Check(rec.Block, rec.Stub)
	if err = errors.Join(err, unproved); err != nil {
		return err
	}
	return s.verify(it, header)
}
