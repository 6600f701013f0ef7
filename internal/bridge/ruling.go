package bridge

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
)

// A referee times a peer over timedBytes, in up to timedBundles. The slowest of lines takes one usual bundle in time.
const timedBytes, timedBundles = admit.BatchBytes / 2, 128

// rule tests a peer with bundles of this bridge's range: one to see whether it works, and then a batch to see how fast.
func (s *shuffler) rule(ctx context.Context, id transport.ID) ruling {
	peer, known := s.placer.directory.Load().find(id)
	if !known {
		return unknownPeer
	}
	return s.lateOnClearLine.amend(id, s.ruled.of(id, func() ruling {
		blocks := s.blocksNear(id)
		first, release := s.loadBundles(ctx, blocks, 1)
		defer release()
		if len(first) == 0 {
			return unknownPeer
		}
		switch v := s.callPeer(ctx, first[0].held(0), func(rec *item.Record) verdict { return s.tryPeer(ctx, peer, rec) }); {
		case v == unchecked:
			return unknownPeer
		case v != passed && v != refuted && s.mayHoldUp(peer):
			return failsOnThisLine
		case v != passed:
			return fails
		case s.lateOnClearLine.has(id) || s.lateWith(ctx, peer, blocks[1:]):
			return worksSlowly
		}
		return worksWell
	}))
}

// blocksNear returns some of this bridge's range, from the shards nearest to a peer: a tight disk has room for those too.
func (s *shuffler) blocksNear(id transport.ID) []uint64 {
	distance := func(block uint64) uint64 { return s.sharding.Point(s.sharding.Of(item.BundleKey(block))) ^ uint64(id) }
	blocks := []uint64{s.cfg.From}
	for block := s.cfg.From + 1; block <= s.last() && len(blocks) <= max(int(s.sharding.Count()), timedBundles); block++ {
		blocks = append(blocks, block)
	}
	slices.SortStableFunc(blocks, func(a, b uint64) int { return cmp.Compare(distance(a), distance(b)) })
	return slices.Clone(blocks[:min(len(blocks), 1+timedBundles)])
}

// loadBundles reads those of some blocks until it has so many bytes, or one fails.
func (s *shuffler) loadBundles(ctx context.Context, blocks []uint64, size int) (lots []*lot, release func()) {
	w := s.newWave(backfill)
	for _, block := range blocks {
		bundle, err := newLane(s.Bridge, backfill, 0).load(ctx, block, anySize, func(key item.Key) bool { return key.Kind == item.Bundle })
		if err != nil {
			break
		}
		if w.add(bundle[0], ticket{}); w.size >= size {
			break
		}
	}
	return w.lots, func() {
		for _, l := range w.lots {
			l.spooled.release()
		}
	}
}

// lateWith reports whether a peer outlasts the time that a lone bridge would give it for some blocks' bundles, or is meanwhile late with
// this bridge's own share. The offer ends then. Time in which the peer may be waiting for this bridge's own line does not count.
func (s *shuffler) lateWith(ctx context.Context, peer transport.Contact, blocks []uint64) bool {
	var offer sync.WaitGroup
	defer offer.Wait()
	ctx, cancel := context.WithTimeout(ctx, maxPatience) // builders wait for the ruling
	defer cancel()
	if !beat.Send(ctx, s.timings, struct{}{}) {
		return false
	}
	defer func() { <-s.timings }()
	lots, release := s.loadBundles(ctx, blocks, timedBytes)
	defer release()
	if len(lots) == 0 {
		return false
	}
	var batch admit.Batch
	for _, l := range lots {
		batch.Lots = append(batch.Lots, l.offered())
	}
	offer.Go(func() {
		defer cancel()
		_, _ = s.offerTo(ctx, peer, batch, maxPatience) // a refusal says nothing of its pace
	})
	for left := minPatience + time.Duration(batch.Size())*time.Second/slowLine; left > 0 && !s.lateOnClearLine.has(peer.ID); {
		if beat.Sleep(ctx, firstRest) != nil {
			return false
		} else if !s.mayHoldUp(peer) {
			left -= firstRest
		}
	}
	return true
}

// mayHoldUp reports whether the bridge's own line is full, losing pieces, or slower than a volunteer's.
func (b *Bridge) mayHoldUp(peer transport.Contact) bool {
	return b.lineIsSlow() || b.endpoint.Waiting()[peer.Addr] || b.endpoint.Congested()[peer.Addr]
}

func (b *Bridge) lineIsSlow() bool {
	speed, _ := b.endpoint.Load()
	return speed < slowLine*15/16
}

// tryPeer offers a peer one record, and checks it if it signs. The bridge's own outage fails nobody.
func (b *Bridge) tryPeer(ctx context.Context, peer transport.Contact, rec *item.Record) (v verdict) {
	b.outlast(ctx, func() bool {
		result, err := b.offerTo(ctx, peer, admit.Batch{Lots: []admit.Lot{{Records: []*item.Record{rec}}}}, grace)
		if v = unreachable; err == nil && !result.Held[0] {
			return true
		} else if err == nil {
			v = b.check(ctx, peer, rec, func(time.Duration) {})
		}
		return !outcome{answer: answerFor(err), verdict: v}.unheard()
	})
	return v
}
