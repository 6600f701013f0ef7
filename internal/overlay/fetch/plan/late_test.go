package plan_test

import (
	"slices"
	"testing"
	"time"
)

// Full cores make most peers seconds late, and leave a few on time. No peer says that it is busy, and a client that
// seldom asks remembers no overload. Every further call then takes from the cores that the holders are waiting for.
func TestHoldersThatAreOnlyLateDoNotMultiplyASearch(t *testing.T) {
	const searches, usualCalls = 50, 10
	calls, refused := 0, 0
	for seed := range uint64(searches) {
		w := newWorld(seed)
		w.region(w.add(12, serves), w.add(4, denies))
		w.beyond, w.exists = w.add(128, denies), true
		for _, n := range w.members[:8] {
			n.Owner = true
		}
		for _, group := range [][]*node{w.guides, w.keepers, w.members, w.beyond} {
			for _, n := range group {
				if n.does == serves {
					n.rtt += time.Duration(2000+w.random.IntN(3000)) * time.Millisecond
				} else if w.random.IntN(4) > 0 {
					n.rtt += time.Duration(w.random.IntN(5000)) * time.Millisecond
				}
			}
		}
		if got, _ := w.fetch(); !got {
			refused++
		}
		calls += len(w.log)
	}
	t.Logf("%d calls a search, and %d of %d refused", calls/searches, refused, searches)
	if calls/searches > 4*usualCalls {
		t.Errorf("a search makes over four times its usual %d calls", usualCalls)
	}
}

// The repair of a loss can fill the holders of one shard, and no others.
func TestALateRegionSendsNoSearchToAllBeyondIt(t *testing.T) {
	const searches = 50
	calls := 0
	for seed := range uint64(searches) {
		w := newWorld(seed)
		w.region(w.add(12, serves), w.add(4, denies))
		w.beyond, w.exists, w.deadline = w.add(128, denies), true, 10*time.Second
		for i, n := range w.members {
			n.Owner, n.speed, n.rtt = i < 8, 20_000, n.rtt+time.Duration(300+w.random.IntN(2000))*time.Millisecond
		}
		if got, _ := w.fetch(); !got {
			t.Errorf("seed %d: refused", seed)
		}
		calls += len(w.log)
	}
	if t.Logf("%d calls a search", calls/searches); calls/searches > 80 {
		t.Fail()
	}
}

const late = 300 * time.Millisecond

func lastCopyBeyond(w *world) {
	w.region(w.add(16, dead))
	w.beyond = w.add(128, denies)
	w.beyond[32].does = serves
}

// findsAmong wants each search of a world to succeed within a gateway's timeout.
func findsAmong(t *testing.T, set func(*world)) {
	for seed := range uint64(12) {
		w := newWorld(seed)
		w.exists, w.deadline = true, 7500*time.Millisecond
		set(w)
		for _, n := range w.members[:8] {
			n.Owner = true
		}
		if got, _ := w.fetch(); !got {
			t.Errorf("seed %d: refused after %d calls", seed, len(w.log))
		}
	}
}

// Each of these looks like an overload at first.
func TestLateLiarsHideNoCopy(t *testing.T) {
	for name, set := range map[string]func(*world){
		"among the dead": func(w *world) {
			lastCopyBeyond(w)
			for _, n := range slices.Concat(w.guides, w.keepers, w.beyond) {
				if draw := w.random.IntN(10); n.does == denies && draw < 4 {
					n.does = dead
				} else if n.does == denies && draw < 6 {
					n.rtt += late << w.random.IntN(3)
				}
			}
		},
		"with invented pointers": func(w *world) {
			lastCopyBeyond(w)
			w.keepers[0].pointers, w.keepers[0].rtt = w.add(48, dead), w.keepers[0].rtt+late
		},
		"beside a silent crowd": func(w *world) {
			w.region(w.add(100, dead), w.add(2, serves))
			for _, n := range w.keepers {
				n.rtt += late
			}
		},
		"as owners that stall": func(w *world) {
			lastCopyBeyond(w)
			for _, n := range w.members[:2] {
				n.does, n.rtt = stalls, n.rtt+late
			}
		},
		"as owners that are unsure": func(w *world) {
			lastCopyBeyond(w)
			for _, n := range w.members[:2] {
				n.does, n.rtt, n.unsure = denies, n.rtt+late, true
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			findsAmong(t, set)
		})
	}
}

// Its own processor explains the silence, and every call would add to that.
func TestAnAskerThatIsBehindAndHearsNothingAsksFew(t *testing.T) {
	for seed := range uint64(seeds) {
		w := newWorld(seed)
		w.region(w.add(16, dead))
		for _, n := range w.nodes {
			n.does = dead
		}
		w.line.Backlog = 150 * time.Millisecond
		if w.fetch(); len(w.log) > 16 {
			t.Errorf("seed %d: %d calls", seed, len(w.log))
		}
	}
}

func TestTheRotationBeginsOnceTheAskerHasCaughtUp(t *testing.T) {
	for seed := range uint64(seeds) {
		w := newWorld(seed)
		w.region(w.add(16, dead))
		for _, n := range w.nodes {
			n.does = dead
		}
		w.members[15].does, w.exists, w.now, w.line.Backlog = serves, true, epoch, 150*time.Millisecond
		w.after(2*time.Second, func() { w.line.Backlog = 0 })
		if got, took := w.fetch(); !got || took > 5*time.Second {
			t.Errorf("seed %d: got it: %t, after %v", seed, got, took)
		}
	}
}
