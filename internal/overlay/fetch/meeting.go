package fetch

import (
	"math/rand/v2"
	"time"

	"github.com/larchain/tracewell/internal/overlay/peerselect"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	// A meeting pays only if the client goes on, which nobody can know. The best guess is how long it has gone on. So after a
	// trace it meets one peer for every meetShare that it knows: next to none if it ends soon, and thousands in an hour of use.
	meetShare = 32
	// firstMet are known after any first trace.
	firstMet = 64
	// Each is a flow in the client's router. So maxMet are met at a time, and meetPause apart.
	maxMet    = 32
	meetPause = 10 * time.Second
	// drawsEach shards are looked at for each peer that may be met.
	drawsEach = 4
)

// meet has some of the peers that would push to the client keep its token, which saves a later trace a round trip. They
// are the pushers of random shards, so the near, the fast and those that hold the most come first. The caller holds d.mu.
func (d *directory) meet() {
	f := d.f
	wanted := min((f.cfg.Endpoint.Acquaintances()-firstMet)/meetShare, maxMet)
	if wanted <= 0 || d.closing || time.Since(d.metAt) < meetPause {
		return
	}
	d.metAt = time.Now()
	d.after(linger, func() {
		place, pushable := f.pushable()
		known, ok := f.table.Random()
		if !pushable || !ok || !d.complete() {
			return
		}
		self, drawn := f.asPushedTo(place, known.Addr), map[transport.Contact]bool{}
		for draws := drawsEach * wanted; draws > 0 && len(drawn) < wanted; draws-- {
			sharding := f.sharding()
			shortlist := peerselect.Shortlist(f.table, sharding.Point(sharding.Of(item.BundleKey(rand.Uint64()))))
			if pushers := self.Pushers(shortlist); len(pushers) > 0 && !drawn[pushers[0].Contact] && !f.cfg.Endpoint.Met(pushers[0].Addr) {
				drawn[pushers[0].Contact] = true
				f.meet(pushers[0].Contact)
			}
		}
	})
}

// meet is transport.Endpoint.Meet for peers that are not banned, and have no fork check.
func (f *Fetcher) meet(peer transport.Contact) {
	f.bans.mu.Lock()
	defer f.bans.mu.Unlock()
	if !f.bans.bars(peer) && f.bans.forkChecks[peer.Addr] == 0 {
		f.cfg.Endpoint.Meet(peer)
	}
}
