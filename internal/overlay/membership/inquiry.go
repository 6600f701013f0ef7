package membership

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

// Only the few peers that share shards with another audit it, so in copies of its slice their
// word is outvoted. A member of the slice who hears two stories asks those peers instead.

// jurors of the [item.Copies] peers nearest to the accused are asked, and most must agree.
const jurors = 3

// disputed returns the peers of whom an answer and the table disagree on whether they fail.
func (m *Member) disputed(answer []hint.Entry) (peers []transport.Contact) {
	for _, e := range answer {
		if held := m.table.Hint(e.Contact); held.Failing != e.Failing && held.Place.Known() && e.Place.Known() {
			peers = append(peers, e.Contact)
		}
	}
	return peers
}

// inquire settles whether some peers fail, as far as its budget goes.
func (m *Member) inquire(ctx context.Context, c routing.Caller, peers []transport.Contact) {
	ctx, cancel := context.WithTimeout(ctx, routing.ShortWait)
	defer cancel()
	var inquiries sync.WaitGroup
	defer inquiries.Wait()
	routing.SortByDistance(peers, rand.Uint64())
	for _, accused := range slices.Compact(peers) {
		m.mu.Lock()
		_, audited := m.findings.Get(accused)
		allowed := (!audited || !slices.Contains(m.watched, accused)) && m.inquiring.Allow()
		m.mu.Unlock()
		if allowed {
			inquiries.Go(func() { m.hearJurors(ctx, c, accused) })
		}
	}
}

// hearJurors takes over the verdict of the peers that audit the accused, if they agree.
func (m *Member) hearJurors(ctx context.Context, c routing.Caller, accused transport.Contact) {
	near := slices.DeleteFunc(m.table.Walk(uint64(accused.ID), 1+item.Copies), func(e hint.Entry) bool {
		return !e.Sound() || m.table.Host(e.Contact) == m.table.Host(accused)
	})
	rand.Shuffle(len(near), func(i, j int) { near[i], near[j] = near[j], near[i] })
	votes := map[bool]int{}
	for _, juror := range near[:min(len(near), jurors)] {
		_, said, _ := routing.AskNearestEntries(ctx, c, juror.Contact, uint64(accused.ID), 1)
		if len(said) == 0 || said[0].Contact != accused {
			continue
		}
		if votes[said[0].Failing]++; 2*votes[said[0].Failing] > jurors {
			m.mu.Lock()
			defer m.mu.Unlock()
			m.table.SetHint(accused, m.judged(accused, m.table.Hint(accused), said[0].Failing))
			return
		}
	}
}
