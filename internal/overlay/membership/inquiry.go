package membership

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A peer is audited only by the few that share its shards, so in copies of its slice their
// finding is outvoted. When a copy and the table disagree on it, a member asks those auditors directly.

// auditorsAsked are drawn from the [item.Copies] peers nearest to the one in question, and most must agree.
const auditorsAsked = 3

// disputed returns the peers of the home slice of whom an answer and the table disagree on whether they fail.
func (m *Member) disputed(home wire.Slice, answer []hint.Entry) (peers []transport.Contact) {
	for i := range answer {
		if e := &answer[i]; home.Contains(e.ID) {
			if held := m.table.Hint(e.Contact); held.Failing != e.Failing && held.Place.Known() && e.Place.Known() {
				peers = append(peers, e.Contact)
			}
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
	for _, subject := range slices.Compact(peers) {
		m.mu.Lock()
		_, audited := m.findings.Get(subject)
		allowed := (!audited || !slices.Contains(m.watched, subject)) && m.inquiring.Allow()
		m.mu.Unlock()
		if allowed {
			inquiries.Go(func() { m.askAuditors(ctx, c, subject) })
		}
	}
}

// askAuditors takes over the verdict of the peers that audit a subject, if they agree.
func (m *Member) askAuditors(ctx context.Context, c routing.Caller, subject transport.Contact) {
	near := slices.DeleteFunc(m.table.Walk(uint64(subject.ID), 1+item.Copies), func(e hint.Entry) bool {
		return !e.Sound() || m.table.Host(e.Contact) == m.table.Host(subject)
	})
	rand.Shuffle(len(near), func(i, j int) { near[i], near[j] = near[j], near[i] })
	votes := map[bool]int{}
	for _, auditor := range near[:min(len(near), auditorsAsked)] {
		_, said, _ := routing.AskNearestEntries(ctx, c, auditor.Contact, uint64(subject.ID), 1)
		if len(said) == 0 || said[0].Contact != subject {
			continue
		}
		if votes[said[0].Failing]++; 2*votes[said[0].Failing] > auditorsAsked {
			m.mu.Lock()
			defer m.mu.Unlock()
			m.table.SetHint(subject, m.applyFindings(subject, m.table.Hint(subject), said[0].Failing))
			return
		}
	}
}
