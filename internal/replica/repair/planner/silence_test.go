package planner

import (
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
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
		c.s.likely, c.s.atRisk, c.s.urgency = item.Quorum-1, true, lost
		return c.judgePlace(c.s, c.t, &walker{})
	})
}

func TestHowManyCopiesASilenceCallsFor(t *testing.T) {
	silence := func(owners int, ago time.Duration, missing int) func(scene) {
		return func(c scene) {
			c.lose(owners, ago)
			c.others(func(t *candidate) { t.owned = true })
			c.partition = partitionTest{
				sample: make([]transport.Contact, sampleSize), drawnAt: c.ago(step), last: &pingRound{at: c.now},
				silentSince: c.ago(ago), missing: missing, worst: missing,
			}
		}
	}
	table[int]{
		"one host is silent":                    {silence(1, time.Second, 0), 7},
		"for a timeout":                         {silence(1, usualTimeout, 0), 8},
		"six are, and all others answer":        {silence(6, time.Second, 0), 8},
		"three quarters answer":                 {silence(6, time.Second, 8), 5},
		"those, and three copies are left":      {silence(5, time.Second, 8), 3},
		"half answer, and one copy is left":     {silence(7, time.Second, 15), 2},
		"a third answer":                        {silence(7, time.Second, 20), 1},
		"that has outlasted a short partition":  {silence(7, partitionWait, 20), 5},
		"and so on the larger side":             {silence(7, partitionWait, 15), 6},
		"but not at the least share":            {func(c scene) { silence(7, partitionWait, 15)(c); c.spare.halvings = maxHalvings }, 5},
		"hardly any answer, and it has gone on": {silence(7, usualTimeout, 30), 5},
	}.check(t, func(c scene) int {
		defer func(wake Time) { c.ready.Wake = wake }(c.ready.Wake)
		return c.want(c.s)
	})
}
