package bridge

import (
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
)

// A yieldRun is a slice of one shard whose offers all take the same time.
type yieldRun struct {
	*planner
	lots  []*lot
	began time.Time
	takes time.Duration
	open  []*offer
	// longestGap is the longest that a peer with a queue has gone without an offer.
	longestGap time.Duration
	offeredAt  map[*peer]time.Time
}

func newYieldRun(takes time.Duration) *yieldRun {
	pl, lots := oneShard(2000)
	pl.yielding.enabled = true
	return &yieldRun{planner: pl, lots: lots, began: pl.now, takes: takes, offeredAt: map[*peer]time.Time{}}
}

// until returns the time since the start, and how many copies a lot then has.
func (r *yieldRun) until(done func() bool) (time.Duration, float64) {
	for !done() && r.now.Sub(r.began) < time.Hour {
		for _, o := range r.take(wideBudget(laneData)).offers {
			if at, ok := r.offeredAt[o.peer]; ok {
				r.longestGap = max(r.longestGap, r.now.Sub(at))
			}
			r.offeredAt[o.peer], r.open = r.now, append(r.open, o)
		}
		now := r.now.Add(minBackoff)
		r.open = slices.DeleteFunc(r.open, func(o *offer) bool {
			if now.Sub(o.began) < r.takes {
				return false
			}
			r.conclude(outcome{offer: o, held: slices.Repeat([]bool{true}, len(o.lots))}, now)
			return true
		})
		r.tick(now)
	}
	return r.now.Sub(r.began), float64(r.copied) / float64(len(r.lots)*r.lots[0].size)
}

func (r *yieldRun) stored() bool { return r.unstored[backfill] == 0 }

func (r *yieldRun) settled() bool {
	return !slices.ContainsFunc(r.lots, func(l *lot) bool { return !l.settled })
}

func TestOnFullHostsASlicesLastCopiesYieldAndThenAllCome(t *testing.T) {
	r := newYieldRun(5 * time.Second)
	stored, first := r.until(r.stored)
	if _, copies := r.until(func() bool { return r.now.Sub(r.began) > stored*14/10 }); copies > first+0.25 {
		t.Errorf("a lot had %.2f copies when all were stored, and %.2f while other slices could still be waiting", first, copies)
	}
	if settled, copies := r.until(r.settled); settled > stored*22/10 || copies != item.Copies {
		t.Errorf("stored after %v, and settled after %v with %.2f copies", stored, settled, copies)
	}
	if r.longestGap > longestYield+2*r.takes {
		t.Errorf("a peer had no write for %v", r.longestGap)
	}
	if slices.ContainsFunc(r.listing, func(p *peer) bool { return !p.prompt() }) {
		t.Error("a peer was blamed for the wait")
	}
}

func TestLastCopiesCeaseToYield(t *testing.T) {
	for name, change := range map[string]func(*yieldRun){
		"once hosts have time":        func(r *yieldRun) { r.takes = 3 * time.Second / 2 },
		"once blocks need the memory": func(r *yieldRun) { r.press(backfill, true) },
	} {
		r := newYieldRun(5 * time.Second)
		stored, _ := r.until(r.stored)
		change(r)
		if settled, _ := r.until(r.settled); settled-stored > r.takes*(3*2000/10/item.Copies/offersPerPeer+8) {
			t.Errorf("%s, they took %v", name, settled-stored)
		}
	}
}
