package peer

import (
	"bytes"
	"context"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/beat"
	"github.com/larchain/tracewell/internal/disk"
	"github.com/larchain/tracewell/internal/routing"
	"github.com/larchain/tracewell/internal/transport"
	"github.com/larchain/tracewell/internal/wire"
)

const (
	// A scrub reads scrubStep bytes a second for quickSteps from its start, and
	// from any damage that it finds. Otherwise, and in a backfill, it takes slowStep
	// over each, so that peers which share a disk leave it to clients and bridges.
	scrubStep  = 2 << 20
	quickSteps = 64
	slowStep   = 8 * time.Second
	// Between scrubs a peer rests half as long as its disk has been sound,
	// within these bounds: a new or ailing disk is checked often.
	shortestRest = time.Minute
	longestRest  = 24 * time.Hour
	// tidyEvery is how long a fault of an idle folder, or its end, may go unnoticed.
	tidyEvery = 10 * time.Second

	// addressFile holds a version byte, up to maxAddresses contacts and a checksum.
	// A peer rejoins through them when the root file's bootstrap peers are long gone.
	addressFile    = "addresses"
	addressVersion = 1
	maxAddresses   = 48
)

// tend scrubs and tidies the store and saves the address book, until ctx ends.
func (p *Peer) tend(ctx context.Context) {
	defer p.saveAddresses()
	soundSince, damaged, steps := time.Now(), uint64(0), 0
	faulty := false
	timer := time.NewTimer(shortestRest/4 + rand.N(shortestRest/2))
	defer timer.Stop()
	tidy := time.NewTimer(tidyEvery)
	defer tidy.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-tidy.C:
			// A fault is in the peer's Stats, whose watcher logs it once.
			if p.store.Tidy() != nil || faulty {
				faulty = p.store.Fault() != nil
				p.desk.Changed()
			}
			tidy.Reset(beat.Align(tidyEvery))
			continue
		case <-timer.C:
		}
		passed, err := p.store.Scrub(scrubStep)
		if err != nil && p.store.Fault() == nil {
			p.logger.Warn("cannot check the store", "err", err)
		}
		if found := p.store.Stats().Damaged; found > damaged {
			p.logger.Warn("found damage on the disk; fetching sound copies", "items", found-damaged)
			soundSince, damaged, steps = time.Now(), found, 0
			p.desk.Changed()
		}
		if steps++; steps == quickSteps {
			p.saveAddresses() // a whole pass may take hours
		}
		if !passed {
			pause := time.Second
			if steps >= quickSteps || p.desk.Backfilling() {
				pause = slowStep
			}
			timer.Reset(beat.Align(pause))
			continue
		}
		p.saveAddresses()
		steps = 0
		timer.Reset(min(max(time.Since(soundSince)/2, shortestRest), longestRest))
	}
}

// saveAddresses keeps the neighbours that have stayed longest. A peer that
// has none keeps the book that it had.
func (p *Peer) saveAddresses() {
	neighbours := p.member.Neighbours()
	if len(neighbours) == 0 {
		return
	}
	slices.SortFunc(neighbours, func(a, b routing.Neighbour) int { return a.Since.Compare(b.Since) })
	contacts := make([]transport.Contact, min(len(neighbours), maxAddresses))
	for i := range contacts {
		contacts[i] = neighbours[i].Contact
	}
	if err := disk.Replace(p.folder, addressFile, seal(wire.AppendContacts([]byte{addressVersion}, contacts))); err != nil && p.store.Fault() == nil {
		p.logger.Warn("cannot save the addresses of peers", "err", err)
	}
}

// loadAddresses returns the address book, or nothing if it cannot be read.
func (p *Peer) loadAddresses() []transport.Contact {
	saved, err := disk.ReadFile(p.folder, addressFile)
	body := len(saved) - crc32.Size
	if err != nil || body < 1 || saved[0] != addressVersion || !bytes.Equal(saved, seal(slices.Clip(saved[:body]))) {
		return nil
	}
	contacts, _ := wire.DecodeContacts(saved[1:body])
	return contacts
}
