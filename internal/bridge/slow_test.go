package bridge

import (
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
)

// withSlowPeers returns a model of five prompt peers, and two that take so long over any offer.
func withSlowPeers(takes time.Duration, pr priority) *model {
	m := newModel(1)
	for i := range item.Quorum + 2 {
		c := honestly
		if i >= item.Quorum {
			c.takes = takes
		}
		m.addPeer(m.random.Uint64(), i, c)
	}
	for range 60 {
		m.addLot(m.random.Uint64(), pr)
	}
	return m
}

func TestALotIsNotSettledWithoutSlowPeersThatNobodyCanStandInFor(t *testing.T) {
	for _, takes := range []time.Duration{20 * time.Second, time.Minute, 4 * time.Minute} {
		for pr := range priorities {
			m := withSlowPeers(takes, pr)
			r, fewest := m.run(t, len(m.contacts)), len(m.contacts)
			for _, l := range m.lots {
				fewest = min(fewest, l.holders())
			}
			if fewest < len(m.contacts) || r.stored > 30*time.Second {
				t.Errorf("priority %d, %v for an offer: all were stored in %v, and one was settled on %d hosts", pr, takes, r.stored, fewest)
			}
		}
	}
}

func TestSlowPeersKeepNoNewBlockWaitingForMemory(t *testing.T) {
	m := withSlowPeers(4*time.Minute, urgent)
	m.pressed[urgent] = true
	if r := m.run(t, len(m.contacts)); r.settled > r.stored+2*grace {
		t.Errorf("%+v", r)
	}
}
