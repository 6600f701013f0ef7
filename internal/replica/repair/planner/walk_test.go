package planner

import (
	"math"
	"testing"

	"github.com/larchain/tracewell/internal/replica/holdings"
)

// Eight nearer recruits wait for the same slow line, and seem whole with the little that they have.
func TestAPeerThatALastCopyIsComingToIsNotDisplaced(t *testing.T) {
	receives := func(j Sync) func(scene) {
		return func(c scene) {
			contents, _ := run(0, 900)
			j.Claim, j.received = holdings.Claim{Contents: contents}, 1
			c.t.sync = &j
		}
	}
	table[bool]{
		"nothing is coming":                  {asItIs, true},
		"a plentiful copy is":                {receives(Sync{Copies: 7}), true},
		"a last copy is":                     {receives(Sync{Copies: 1}), false},
		"its busy holder has asked for that": {func(c scene) { c.t.claims(0, 201); c.t.refusals, c.t.nudgedUsAt = 2, c.now }, false},
		"a salvage is":                       {receives(Sync{Copies: 7, salvage: true}), false},
	}.check(t, func(c scene) bool {
		wake := c.ready.Wake
		c.add(200)
		c.weigh(c.s)
		c.Self.ID, c.ready.Wake = math.MaxUint64, wake
		return c.displaced(c.s, math.MaxUint64)
	})
}
