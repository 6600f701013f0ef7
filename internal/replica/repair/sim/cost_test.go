package sim

import (
	"testing"
	"time"
)

// mustCostAtMost lets some time pass, and fails if any item is copied, or a peer makes more polls or audits than so many for every 20 of its partners.
// Those are bounded too, or a planner that watched everyone would raise its own limits.
func (w *world) mustCostAtMost(t *testing.T, span time.Duration, polls, audits int) {
	t.Helper()
	w.polls, w.audits, w.pulled = 0, 0, 0
	w.run(span)
	partners := 0
	for _, n := range w.nodes {
		partners += len(n.watch)
	}
	if w.pulled > 0 || partners > 40*w.peers || w.polls > polls*partners/20 || w.audits > audits*partners/20 {
		t.Fail()
	}
	t.Logf("%d bytes were copied, with %d polls and %d audits for each peer, which has %d partners", w.pulled, w.polls/w.peers, w.audits/w.peers, partners/w.peers)
}

var hundredPeers = options{peers: 100, shardBits: 7, bundleSize: 20_000}

func TestAPartitionOfHalfAMinuteCostsLittle(t *testing.T) {
	t.Parallel()
	each(t, 4, hundredPeers, func(t *testing.T, w *world) {
		w.partition(0.3, 30*time.Second)
		w.mustCostAtMost(t, 3*time.Minute, 10, 10)
	})
}

func TestARestartOfAllCostsLittle(t *testing.T) {
	t.Parallel()
	each(t, 4, hundredPeers, func(t *testing.T, w *world) {
		for _, n := range w.nodes {
			n.restart(w.between(time.Second, 30*time.Second))
		}
		w.mustCostAtMost(t, 3*time.Minute, 40, 30)
	})
}

func TestOnlyThoseWhoShareAShardAskAboutItsGrowth(t *testing.T) {
	t.Parallel()
	each(t, 2, hundredPeers, func(t *testing.T, w *world) {
		owners := w.owners(0)
		w.give(oldItem, owners...)
		if w.mustCostAtMost(t, 3*time.Minute, 3, 5); w.polls > 2*len(owners)*len(owners) {
			t.Errorf("%d polls, among %d owners", w.polls, len(owners))
		}
	})
}
