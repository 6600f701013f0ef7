package planner

import (
	"testing"

	"github.com/larchain/tracewell/internal/replica/repair/custody"
)

func TestAProofDoesNotWaitForANinthPlace(t *testing.T) {
	table[int]{
		"it is still copying":       {func(c scene) { c.add(200); c.add(100) }, 8},
		"it has more, but not ours": {func(c scene) { c.add(200); c.add(0).claims(50, 300) }, 8},
		"the eighth is copying too": {func(c scene) { c.add(100); c.add(100) }, 0},
	}.check(t, func(c scene) int {
		c.s.state, c.s.redundant = custody.Counted, c.redundant(c.s)
		return len(c.findWitnesses(c.s))
	})
}

func TestACopyThatMustGoKeepsNoPlaceForTheSilent(t *testing.T) {
	table[int]{
		"an owner":              {asItIs, 7},
		"one over its capacity": {func(c scene) { c.local.Free = -1 }, 7},
		"surplus over that":     {func(c scene) { c.local.Free, c.s.state = -1, custody.Yielded }, 8},
		"a retiring peer":       {func(c scene) { c.local.Retiring = true }, 8},
		"that, after a setback": {func(c scene) { c.local.Retiring, c.retirement.setBack = true, true }, 10},
	}.check(t, func(c scene) int {
		c.s.awaited = 1
		return c.hostsFor(c.s)
	})
}

func TestNewItemsDoNotKeepAPassForLostOnes(t *testing.T) {
	table[bool]{
		"it has gained":          {func(c scene) { c.t.claims(0, 300) }, true},
		"it has gained and lost": {func(c scene) { c.t.claims(50, 300) }, false},
	}.check(t, func(c scene) bool {
		c.t.proofRecord, c.t.polledAt = &proofRecord{shown: c.s.held.All, shownAt: c.ago(step)}, c.now
		c.reviewPasses(c.s)
		return c.t.hasPass()
	})
}

func TestARetirementDoesNotWaitAgainForAHolderThatItCouldDoWithout(t *testing.T) {
	for away, want := range map[bool]custody.Obstacle{false: custody.Copying, true: 0} {
		c := newScene()
		c.add(200)
		c.add(200)
		c.local.Retiring, c.s.state, c.s.near.edge = true, custody.Counted, 100
		c.others(func(t *candidate) { t.proofRecord = &proofRecord{shown: c.s.held.All, shownAt: c.now, summoned: true} })
		if places := c.s.places; away {
			c.t.liveness, c.s.places = silent, places[1:]
			c.planProofs()
			c.t.liveness, c.s.places = live, places
		}
		c.t.claims(0, 0)
		c.t.revoke()
		if c.planProofs(); c.s.obstacle != want {
			t.Errorf("a holder in the core is emptied (first away: %v), and the obstacle is %d, want %d", away, c.s.obstacle, want)
		}
	}
}
