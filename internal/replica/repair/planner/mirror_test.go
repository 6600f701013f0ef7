package planner

import (
	"testing"

	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
)

// The peer stood in for an owner, and has a receipt for bundle 200 alone. Eight owners have 201 bundles.
func TestACountedCopyBecomesAMirrorOnlyIfEveryOwnerIsKnownToHaveIt(t *testing.T) {
	table[custody.State]{
		"all have it":  {asItIs, custody.Mirror},
		"one lacks it": {func(c scene) { c.t.claims(0, 200) }, custody.Counted},
		"one that a bridge is filling has more bundles, and does not say which": {
			func(c scene) { c.t.claims(0, 200); c.t.claim.Positions = holdings.Positions{} }, custody.Counted,
		},
		"it is above the horizon, so no claim shows it": {
			func(c scene) { c.s.held.Settled, c.s.held.Positions = holdings.Contents{}, holdings.Positions{} }, custody.Counted,
		},
	}.from(func(c scene) {
		c.add(0)
		c.others(func(t *candidate) { t.claims(0, 201) })
		c.s.held.All, c.s.held.Positions = run(200, 201)
		c.s.state, c.s.held.Settled, c.s.redundant = custody.Counted, c.s.held.All, true
	}).check(t, func(c scene) custody.State {
		c.wantMirror(c.s)
		return c.s.state
	})
}
