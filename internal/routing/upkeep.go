package routing

import (
	"context"
	"errors"
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/beat"
	"github.com/larchain/tracewell/internal/transport"
	"github.com/larchain/tracewell/internal/wire"
)

const (
	// Every neighbour is pinged once a round, so a death shows within a round and a timeout.
	round       = 10 * time.Second
	pingTimeout = 4500 * time.Millisecond
	// nearest is how many peers are neighbours for being near.
	nearest = 12
	// homeSize is the least number of peers in a member's home slice, in a network that has so many.
	homeSize = 32
	// homeSweep is the time in which all of the home slice is pinged.
	homeSweep    = 3 * time.Minute
	maxVerifying = 64
)

func busy(err error) bool { return errors.Is(err, transport.ErrBusy) }

// home returns the slice round this peer that it knows at first hand.
func (m *Member) home() wire.Slice {
	return m.homeAmong(m.table.Nearest(uint64(m.table.self), homeSize))
}

// homeAmong returns the home slice going by some contacts, which come nearest first.
func (m *Member) homeAmong(near []transport.Contact) wire.Slice {
	self := uint64(m.table.self)
	if len(near) < homeSize {
		return wire.Slice{}
	}
	return wire.SliceOf(self, bits.LeadingZeros64(self^uint64(near[homeSize-1].ID)))
}

// closeWatch returns the peers that are pinged every round, nearest first.
func (m *Member) closeWatch() []transport.Contact {
	var contacts []transport.Contact
	if m.Reach() == Reachable {
		contacts = m.table.Nearest(uint64(m.table.self), nearest)
	}
	m.mu.Lock()
	contacts = append(contacts, m.watched...)
	m.mu.Unlock()
	SortByDistance(contacts, uint64(m.table.self))
	return slices.Compact(contacts)
}

// Run joins the overlay and keeps this peer in it, until ctx ends. While no
// bootstrap peer answers, it keeps trying.
func (m *Member) Run(ctx context.Context, c Caller) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	m.caller.Store(&c)
	tasks.Go(func() { m.checker.run(ctx, c, m.recentCallers) })
	tasks.Go(func() {
		// Exploring calls many peers, and would leave none to be the strangers of the check.
		select {
		case <-ctx.Done():
		case <-m.Checked():
			m.table.Merge(wire.Slice{}, m.cfg.Known)
			m.Suggest(m.cfg.Known...)
			tasks.Go(func() { m.measure(ctx, c) })
			m.explore(ctx, c)
		}
	})
	slots := make(chan struct{}, maxVerifying)
	timer := time.NewTimer(beat.Align(rand.N(round / roundParts)))
	defer timer.Stop()
	for part := rand.N(roundParts); ; {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
			timer.Reset(round / roundParts)
			part = (part + 1) % roundParts
			for _, to := range m.due(part) {
				tasks.Go(func() { m.ping(ctx, c, to) })
			}
		case <-m.wake:
			for _, to := range m.takeSuggested(len(slots)) {
				slots <- struct{}{}
				tasks.Go(func() {
					m.ping(ctx, c, to)
					<-slots
					beat.Signal(m.wake)
				})
			}
		}
	}
}

func (m *Member) takeSuggested(verifying int) []transport.Contact {
	m.mu.Lock()
	defer m.mu.Unlock()
	most := maxVerifying
	if m.crowded() {
		most = crowdedVerifying
	}
	n := min(max(most-verifying, 0), len(m.toVerify))
	taken := m.toVerify[:n:n]
	m.toVerify = m.toVerify[n:]
	return taken
}

// due returns the peers to ping in one part of a round: its share of the
// neighbours, and in the first part some others too.
func (m *Member) due(part int) []transport.Contact {
	contacts := m.closeWatch()
	var home []transport.Contact
	member := m.Reach() == Reachable
	if part == 0 {
		home = m.table.In(m.home())
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	gone := func(c transport.Contact) bool { return m.givenUp(c) && !slices.Contains(m.watched, c) }
	if contacts = m.inPart(slices.DeleteFunc(contacts, gone), part); part == 0 && member {
		maps.DeleteFunc(m.live, func(_ transport.ID, l *live) bool { return time.Since(l.seen) > 2*homeSweep })
		contacts = append(contacts, m.others(home)...)
	}
	return slices.DeleteFunc(m.thin(contacts), func(c transport.Contact) bool {
		again := m.pinging[c]
		m.pinging[c] = true
		return again
	})
}

// others returns the peers in the home slice whose turn has come, and two that
// were lost. The caller holds m.mu.
func (m *Member) others(home []transport.Contact) (contacts []transport.Contact) {
	quota := 1 + 2*len(home)/int(homeSweep/round)
	for _, c := range home {
		if l := m.live[c.ID]; len(contacts) < quota && (l == nil || time.Since(l.seen) > homeSweep) {
			contacts = append(contacts, c)
		}
	}
	if n := len(m.lost); n > 0 {
		contacts = append(contacts, m.lost[rand.N(n)], m.lost[n-1-rand.N(min(n, 4))])
	}
	return contacts
}
