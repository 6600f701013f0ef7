package planner

import (
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/audit"
)

func TestWhoIsTakenToBeRestarting(t *testing.T) {
	table[bool]{
		"it answers":                     {asItIs, false},
		"it is hidden":                   {func(c scene) { c.t.hidden = true }, true},
		"it misses polls":                {func(c scene) { c.t.misses = missesToFail }, true},
		"it misses audits and a poll":    {func(c scene) { fail(c.t); c.t.timeouts.since, c.t.misses = c.now, 1 }, true},
		"it misses only audits":          {func(c scene) { fail(c.t); c.t.timeouts.since = c.now }, false},
		"it lacks what it was asked for": {func(c scene) { fail(c.t); c.t.misses = 1 }, false},
	}.check(t, func(c scene) bool {
		c.t.owned, c.t.presentAt = true, c.now
		return c.isAway(c.t)
	})
}

// One that loses its place and then falls silent is not awaited, so it would be replaced in the middle of a restart.
func TestOneStrikeCostsNoPlaceBeforeThisPeerMayReplaceIt(t *testing.T) {
	strike := func(c scene) { c.t.record = audit.Record{}.Fail() }
	restart := func(c scene) { c.settledAt = c.now.Add(time.Second) }
	table[bool]{
		"this peer has just restarted": {func(c scene) { restart(c); strike(c) }, true},
		"it has settled":               {strike, false},
		"there are two strikes":        {func(c scene) { restart(c); fail(c.t) }, false},
	}.check(t, func(c scene) bool {
		c.s.likely = item.Quorum - 1
		return c.judgePlace(c.s, c.t, &walker{})
	})
}
