package planner

import "testing"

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
