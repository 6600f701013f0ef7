package routing

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// What enters a table is passed on to others as this peer's word, and what leaves
// it is hidden from them. So a copy that would add or drop many peers is tried by calling a few.

// sampled is how many are called.
const sampled = 3

// vet reports whether a copy of a slice may enter the table. If a quarter of it is
// unknown peers from outside the home slice, most of a sample must answer.
func (m *Member) vet(ctx context.Context, c Caller, home, s wire.Slice, copied []hint.Entry) bool {
	unknown := without(copied, m.table.EntriesIn(s), home)
	// Under strain silence says little, and more calls would make it worse.
	return len(unknown) < sampled || 4*len(unknown) < len(copied) || m.strained() || pingSample(ctx, c, unknown, sampled/2+1)
}

// overlooked returns the peers that a copy leaves out, if they are more than churn explains
// and some still answer. Its source may have just started, as all have after a power cut.
func (m *Member) overlooked(ctx context.Context, c Caller, home wire.Slice, copied, believed []hint.Entry) []hint.Entry {
	missing := without(believed, copied, home)
	if 32*len(missing) <= len(believed) || !m.strained() && !pingSample(ctx, c, missing, 1) {
		return nil
	}
	return missing
}

func (m *Member) strained() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.strain() > 1
}

// without returns the entries whose contacts are neither among others, which it sorts, nor in a slice.
func without(entries, others []hint.Entry, s wire.Slice) []hint.Entry {
	sortEntries(others, 0)
	return slices.DeleteFunc(slices.Clone(entries), func(e hint.Entry) bool {
		_, found := slices.BinarySearchFunc(others, e, func(a, b hint.Entry) int { return compare(a.Contact, b.Contact, 0) })
		return found || s.Contains(e.ID)
	})
}

// pingSample pings a few of some peers. It reports whether so many answer, and do not deny being reachable there.
func pingSample(ctx context.Context, c Caller, peers []hint.Entry, needed int) bool {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	sample := rand.Perm(len(peers))[:min(len(peers), sampled)]
	alive := make(chan bool, sampled)
	for _, i := range sample {
		calls.Go(func() {
			// A ping that names no sender is not returned.
			_, pong, err := askPing(ctx, c, peers[i].Contact, wire.Ping{})
			alive <- err == nil && (pong.Reach == Reachable || pong.Reach == Unchecked) || busy(err)
		})
	}
	for range sample {
		if <-alive {
			if needed--; needed == 0 {
				return true
			}
		}
	}
	return false
}
