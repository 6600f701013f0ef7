package routing

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/hint"
	"github.com/larchain/tracewell/internal/transport"
	"github.com/larchain/tracewell/internal/wire"
)

// Of sampled contacts from a list that is mostly news, sampleNeeds must answer.
const sampled, sampleNeeds = 3, 2

// vet reports whether a copy of a slice may enter the table. What enters is
// passed on to others as this peer's word, so a copy that brings many unknown
// peers from outside the home slice is tried by calling a few of them.
func (m *Member) vet(ctx context.Context, c Caller, home, s wire.Slice, contacts []hint.Entry) bool {
	var unknown []transport.Contact
	believed := m.table.EntriesIn(s)
	slices.SortFunc(believed, byID)
	for _, contact := range contacts {
		if i, ok := slices.BinarySearchFunc(believed, contact, byID); !home.Contains(contact.ID) && (!ok || believed[i].Contact != contact.Contact) {
			unknown = append(unknown, contact.Contact)
		}
	}
	m.mu.Lock()
	strained := m.strain() > 1 // silence then says little, and more calls would make it worse
	m.mu.Unlock()
	if strained || len(unknown) < sampled || 4*len(unknown) < len(contacts) {
		return true
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	answers := make(chan bool, sampled)
	for _, i := range rand.Perm(len(unknown))[:sampled] {
		calls.Go(func() {
			// A ping that names no sender is not returned.
			_, pong, err := askPing(ctx, c, unknown[i], wire.Ping{})
			answers <- err == nil && pong.Reach == Reachable || busy(err)
		})
	}
	alive := 0
	for i := 0; i < sampled && alive < sampleNeeds; i++ {
		if <-answers {
			alive++
		}
	}
	return alive == sampleNeeds
}
