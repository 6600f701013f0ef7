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
		c.t.testimony, c.t.polledAt = &testimony{shown: c.s.held.All, shownAt: c.ago(step)}, c.now
		c.reviewPasses(c.s)
		return c.t.hasPass()
	})
}
