package membership

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// What enters a table is passed on to others as this peer's word, and what leaves
// it is hidden from them. So a copy that would add or drop many peers is tried by calling a few.

// sampled is how many are called.
const sampled = 3

// vet reports whether a copy of a slice may enter the table. If a quarter of it is
// unknown peers from outside the home slice, most of a sample must answer.
func (m *Member) vet(ctx context.Context, c routing.Caller, home, s wire.Slice, copied []hint.Entry) bool {
	unknown := routing.Without(copied, m.table.EntriesIn(s), home)
	// Under strain silence says little, and more calls would make it worse.
	return len(unknown) < sampled || 4*len(unknown) < len(copied) || m.isStrained() || m.pingSample(ctx, c, unknown, sampled/2+1)
}

// overlooked returns the peers that a copy leaves out, if they are more than churn explains
// and some still answer. Its source may have just started, as all have after a power cut.
// While tables fill, no source has met all that the others have, so churn explains none.
func (m *Member) overlooked(ctx context.Context, c routing.Caller, filling bool, home wire.Slice, copied, believed []hint.Entry) []hint.Entry {
	missing := routing.Without(believed, copied, home)
	churn := len(missing) == 0 || !filling && 32*len(missing) <= len(believed)
	if churn || !m.isStrained() && !m.pingSample(ctx, c, missing, 1) {
		return nil
	}
	return missing
}

func (m *Member) isStrained() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.strained()
}

// pingSample pings a few of some peers. It reports whether so many answer, and do not deny being reachable there.
func (m *Member) pingSample(ctx context.Context, c routing.Caller, peers []hint.Entry, needed int) bool {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sample := rand.Perm(len(peers))[:min(len(peers), sampled)]
	alive := make(chan bool, sampled)
	for n, i := range sample {
		var wait time.Duration
		if n >= needed { // these are spared if the first answer
			wait = overdue / 3
		}
		calls.Go(func() {
			_ = beat.Sleep(ctx, wait) // the ping then fails too
			// A ping that names no sender is not returned.
			pong, err := m.pingOnce(ctx, c, peers[i].Contact)
			alive <- err == nil && (pong.Reach == wire.Reachable || pong.Reach == wire.Unchecked) || errors.Is(err, transport.ErrBusy)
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
