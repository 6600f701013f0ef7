package peer

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/host"
)

const (
	// A scrub reads scrubStep bytes a second for quickSteps from its start, and
	// from any damage that it finds. Otherwise, and in a backfill, it takes slowStep
	// over each, so that peers which share a disk leave it to clients and bridges.
	scrubStep  = 2 << 20
	quickSteps = 64
	slowStep   = 8 * time.Second
	// savedSteps is the most that a crash makes a scrub repeat.
	savedSteps = 8
	// Between scrubs a peer rests half as long as its disk has been sound,
	// within these bounds: a new or ailing disk is checked often.
	minBackoff = time.Minute
	maxBackoff = 24 * time.Hour
	// tidyEvery is how long a fault of an idle folder, or its end, may go unnoticed: about as long as a death.
	tidyEvery = 10 * time.Second
)

// maintain scrubs and tidies the store, until ctx ends.
func (p *Peer) maintain(ctx context.Context) {
	soundSince, damaged, steps := time.Now(), uint64(0), 0
	faulty := false
	look := firstLook{until: loadScrubPlace(p.folder)}
	p.store.ResumeScrub(look.until)
	savePlace := func() { saveScrubPlace(p.folder, p.store.ScrubPlace()) }
	defer savePlace()
	timer := time.NewTimer(minBackoff/4 + rand.N(minBackoff/2))
	defer timer.Stop()
	tidy := time.NewTimer(tidyEvery)
	defer tidy.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-tidy.C:
			// A fault is in the peer's Stats, whose watcher logs it once.
			if version := p.store.Version(); p.store.Tidy() != nil || faulty || p.store.Version() != version {
				faulty = p.store.Fault() != nil
				p.now().service.Changed()
			}
			host.NotePeers(p.now().table.Len())
			tidy.Reset(beat.Align(tidyEvery))
			continue
		case <-timer.C:
		}
		version := p.store.Version()
		look.step(p.store)
		passed, err := p.store.Scrub(scrubStep)
		if p.store.Version() != version {
			p.now().service.Changed()
		}
		if err != nil && p.store.Fault() == nil {
			p.logger.Warn("cannot check the store", "err", err)
		}
		if found := p.store.Stats().Damaged; found > damaged {
			p.logger.Warn("found damage on the disk; fetching sound copies", "items", found-damaged)
			soundSince, damaged, steps = time.Now(), found, 0
			p.now().service.Changed()
		}
		if steps++; passed || steps%savedSteps == 0 {
			savePlace()
		}
		if !passed {
			pause := time.Second
			if steps >= quickSteps || p.now().service.Backfilling() {
				pause = slowStep
			}
			timer.Reset(beat.Align(pause))
			continue
		}
		steps, p.stubs.sound = 0, nil
		timer.Reset(min(max(time.Since(soundSince)/2, minBackoff), maxBackoff))
	}
}
