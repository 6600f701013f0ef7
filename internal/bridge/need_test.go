package bridge

import (
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// oneShard returns a planner with lots of one shard, among eight peers that have passed their checks. None is in its core, for which every lot would wait.
func oneShard(lots int) (*planner, []*lot) {
	m := newModel(1)
	for i := range item.Copies {
		m.addPeer(3<<62|uint64(i)<<59, i, honestly)
	}
	for range lots {
		m.lots = append(m.lots, &lot{records: []*item.Record{{Key: item.BundleKey(1)}}, size: 200_000, priority: backfill, direct: true})
	}
	pl, now := newPlanner(history.ByAddress, m.random), time.Unix(1e9, 0)
	pl.meet(newDirectory(m.contacts, len(m.contacts)), now)
	for _, p := range pl.listing {
		p.signs, p.proof = true, bundleProof
	}
	pl.add(m.lots, now)
	return pl, m.lots
}

// round ends all the offers that are due after 3 s, and returns how many copies they had.
func (pl *planner) round(verdictOf func(*offer) verdict) (copies int) {
	offers, then := pl.take(wideBudget(laneData)).offers, pl.now.Add(3*time.Second)
	for _, o := range offers {
		copies += len(o.lots)
		pl.conclude(outcome{offer: o, held: slices.Repeat([]bool{true}, len(o.lots)), verdict: verdictOf(o), shown: bundleProof}, then)
	}
	pl.tick(then)
	return copies
}

func TestEveryQuorumIsMadeBeforeTheLastCopies(t *testing.T) {
	pl, lots := oneShard(1000)
	copies := 0
	for pl.unstored[backfill] > 0 {
		copies += pl.round(func(*offer) verdict { return unchecked })
	}
	if each := float64(copies) / float64(len(lots)); each > item.Quorum+0.25 {
		t.Errorf("it had made %.2f copies of each lot when the last was stored", each)
	}
}

// Other bridges fill the hosts, so that every offer is slow.
func TestOnFullHostsOnlyLastCopiesPause(t *testing.T) {
	pl, _ := oneShard(100)
	round := func() int {
		for _, h := range pl.hosts {
			h.window = window{size: minWindow, next: pl.now.Add(longestPause)}
		}
		return pl.round(func(*offer) verdict { return unchecked })
	}
	for pl.unstored[backfill] > 0 {
		if round() == 0 {
			t.Fatalf("%d lots wait for a quorum, and none is offered", pl.unstored[backfill])
		}
	}
	if copies := round(); copies > 0 {
		t.Errorf("%d last copies were offered in a pause", copies)
	}
}
