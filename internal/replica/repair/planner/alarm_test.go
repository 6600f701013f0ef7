package planner

import (
	"testing"

	"github.com/larchain/tracewell/internal/replica/audit"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// Seven hosts have the same items, and all have passed audits. See journal/review-of-places.md.
func TestAnAlarmDoesNotTieARecruitToTheSlowestHolder(t *testing.T) {
	table[bool]{
		"with no alarm": {asItIs, false},
		"with its own":  {func(c scene) { c.nudgedFor(c.t, holdings.GraveLoss); c.t.summaryAt = c.now }, false},
	}.from(func(c scene) {
		c.hold(0)
		c.others(func(t *candidate) { t.speed = usualSpeed })
		c.t.speed = 2 * audit.MinSpeed
	}).check(t, func(c scene) bool {
		c.startSyncs()
		return c.syncs[0].from == c.t
	})
}
