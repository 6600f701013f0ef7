package bridge_test

import (
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
)

// below returns a run's receipts from the peers below some number.
func (n *network) below(first int, r *run) hostsByKey {
	for _, hosts := range r.receipts {
		for i := first; i < len(n.peers); i++ {
			delete(hosts, n.addr(i).Addr())
		}
	}
	return r.receipts
}

func TestPeersThatTurnEveryClientAwayAreNoCopies(t *testing.T) {
	const good = 17
	simulate(t, layout{peers: good + 7, blocks: 10, shedding: 7}, func(_ *testing.T, n *network) {
		n.wantHosts("receipts of peers that serve", n.below(good, n.load(time.Minute)), n.all(), item.Copies)
	})
}

func TestAnOverloadStopsNoStoringAndMultipliesNoCopies(t *testing.T) {
	for name, c := range map[string]struct{ peers, good int }{"all of 40": {40, 0}, "2 of 6": {6, 4}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, layout{peers: c.peers, blocks: 40, shedding: c.peers - c.good}, func(t *testing.T, n *network) {
				receipts, copies := n.load(30*time.Second).receipts, 0
				for _, hosts := range receipts {
					copies += len(hosts)
				}
				if mean := float64(copies) / float64(len(receipts)); mean > item.Copies+2 {
					t.Errorf("an item went to %.1f hosts", mean)
				}
			})
		})
	}
}
