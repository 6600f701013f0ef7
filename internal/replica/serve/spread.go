package serve

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/peerselect"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	// named caches go in each answer, out of minCaches to maxCaches.
	named                = 2
	minCaches, maxCaches = 3, 128
	// A cache is filled in about usualFill. One that takes longer may be dead, and holds up no other.
	usualFill = 500 * time.Millisecond
	// maxSpread items have caches at once.
	maxSpread = 8
	// No line counts for more than fastLine, in bytes a second, so a boast draws few clients.
	fastLine = 50_000_000 / 8
	// usualPart is the bytes that are expected in each part of a block which the peer does not hold.
	usualPart = 3000
)

// A recruit is a peer that may be a cache of one item.
type recruit struct {
	transport.Contact
	speed int
	asked time.Time // zero if never
	parts int       // that it was asked to keep
	state recruitState
}

type recruitState uint8

const (
	pending recruitState = iota
	keeps
	declined
)

// spread asks one more peer to cache a hot item, if its caches are too few for its demand, and returns some that have agreed.
func (s *Server) spread(want wire.Keep, wanted int) []transport.Contact {
	s.mu.Lock()
	defer s.mu.Unlock()
	ring, ok := s.rings.Get(want.Key)
	if !ok || len(ring) == 0 || time.Since(ring[0].asked) > keepWhileAsked { // the last rush has gone
		ring = s.ring(want.Key)
		s.rings.Put(want.Key, ring)
	}
	var ready []*recruit
	count, filling, speed, asked := 0, 0, 0, false
	for _, r := range ring {
		// Caches fill from each other, so their number doubles. All at once would share a last copy's line, and none would finish.
		if count >= minCaches && speed >= wanted*linkShare || filling >= minCaches+len(ready) {
			break
		}
		// Asking again shows that a cache is still there, and keeps its copy alive.
		if age := time.Since(r.asked); age > keepWhileAsked/2 || r.parts < want.Parts {
			if age > keepWhileAsked || r.parts < want.Parts {
				r.state = pending
			}
			if !asked {
				asked, r.asked, r.parts = true, time.Now(), max(r.parts, want.Parts)
				keep := wire.Keep{Key: want.Key, Parts: r.parts}
				s.tasks.Go(func() { s.recruit(r, keep) })
			}
		}
		if r.state != declined {
			count, speed = count+1, speed+r.speed
		}
		if r.state == keeps {
			ready = append(ready, r)
		} else if r.state == pending && time.Since(r.asked) < usualFill {
			filling++
		}
	}
	return draw(ready)
}

func (s *Server) recruit(r *recruit, keep wire.Keep) {
	ctx, cancel := context.WithTimeout(s.ctx, 2*fillTimeout)
	defer cancel()
	reply, err := s.cfg.Fetcher.Do(ctx, r.Contact, transport.Ask{Body: keep.Encode(), Class: transport.Urgent, Limit: 1})
	s.mu.Lock()
	defer s.mu.Unlock()
	if r.parts > keep.Parts {
		return
	}
	if r.state = declined; err == nil && bytes.Equal(reply.Body, []byte{byte(wire.StatusOffer)}) {
		r.state = keeps
	}
}

// ring returns the peers around a key that are not expected to hold it, best first. Clients ask
// peers that are near them, so those at this peer's site come first. Others there choose the same.
func (s *Server) ring(key item.Key) []*recruit {
	point, here := s.point(key), s.cfg.Self().Place
	holders := peerselect.Shortlist(s.cfg.Table, point)
	walk := slices.DeleteFunc(s.cfg.Table.Walk(point, hint.Depth), func(e hint.Entry) bool { return e.Failing || slices.Contains(holders, e) })
	speed := func(e hint.Entry) int { return min(cmp.Or(e.Uplink.Bytes(), hint.UsualSpeed), fastLine) }
	slices.SortStableFunc(walk, func(a, b hint.Entry) int {
		return cmp.Or(cmp.Compare(a.Place.Apart(here)/hint.Near, b.Place.Apart(here)/hint.Near), cmp.Compare(speed(b)*3/2/fastLine, speed(a)*3/2/fastLine))
	})
	ring := make([]*recruit, min(len(walk), maxCaches))
	for i := range ring {
		ring[i] = &recruit{Contact: walk[i].Contact, speed: speed(walk[i])}
	}
	return ring
}

// draw returns some of the caches, each as often as its line allows. It reorders them.
func draw(ready []*recruit) (caches []transport.Contact) {
	for ; len(caches) < named && len(ready) > 0; ready = ready[1:] {
		total := 0
		for i, r := range ready {
			if total += r.speed; rand.N(total) < r.speed {
				ready[0], ready[i] = r, ready[0]
			}
		}
		caches = append(caches, ready[0].Contact)
	}
	return caches
}

// spreadBlock counts the read of a locator toward its block, and returns caches of that if it is hot.
// A rush comes here first, and can be turned aside before its padding has filled the holders' lines.
func (s *Server) spreadBlock(q wire.Read, req transport.Request, rec *item.Record) []transport.Contact {
	if q.Key.Kind != item.Locator || q.Upkeep || q.ForCache || s.cfg.Indexer == nil {
		return nil
	}
	const usualParts = 100
	block, parts := item.BundleKey(rec.Block), s.cfg.Indexer.PartsAfter(rec.Block, rec.Parts[0].Data)
	size := usualPart * parts
	if parts == item.MaxParts {
		size = usualPart * usualParts
	}
	if load := s.demand.note(block, req.From.Addr(), parts, size, 0); load.wanted*linkShare > fastLine {
		return s.spread(wire.Keep{Key: block, Parts: load.parts}, load.wanted)
	}
	return nil
}
