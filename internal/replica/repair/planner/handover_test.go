package planner

import (
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/replica/repair/custody"
)

func TestWhichCopiesMustGo(t *testing.T) {
	table[bool]{
		"an owned one":                 {asItIs, false},
		"surplus on a full disk":       {func(c scene) { c.s.state, c.local.Free = custody.Yielded, 0 }, false},
		"surplus over the capacity":    {func(c scene) { c.s.state, c.local.Free = custody.Yielded, -1 }, true},
		"an owned one over it":         {func(c scene) { c.local.Free = -1 }, false},
		"any, if the peer is retiring": {func(c scene) { c.local.Retiring = true }, true},
	}.check(t, func(c scene) bool { return c.mustGo(c.s) })
}

func TestHowManyProofsRunAtOnce(t *testing.T) {
	var b burst
	for _, row := range []struct {
		proofs int
		quick  bool
		want   int
	}{{0, true, 4}, {3, true, 7}, {100, true, 32}, {1, false, 18}, {5, false, 4}} {
		for range row.proofs {
			b = b.after(row.quick)
		}
		if b.size() != row.want {
			t.Errorf("after %+v, %d", row, b.size())
		}
	}
}

func TestWhoLosesAPlaceForFailingProofs(t *testing.T) {
	failing := func(holders int, since time.Duration) func(scene) {
		return func(c scene) {
			for i, t := range c.s.candidates {
				if t.proofRecord = (&proofRecord{shown: c.s.held.All, shownAt: c.now}); i < holders {
					t.proofRecord = &proofRecord{failingSince: c.ago(since)}
				}
			}
		}
	}
	table[bool]{
		"one, for a timeout": {failing(1, usualTimeout), true},
		"one, for less":      {failing(1, usualTimeout/2), false},
		"three of seven":     {failing(3, usualTimeout), true},
		"four of seven":      {failing(4, time.Hour), false},
	}.check(t, func(c scene) bool {
		c.s.witnesses = c.s.candidates
		c.barIfAlone(c.s, c.t, usualTimeout)
		return c.bars(c.t)
	})
}

func TestWhoKeepsAPlace(t *testing.T) {
	empty := func(since time.Duration) func(scene) {
		return func(c scene) { c.t.claim, c.t.nudges, c.t.waitingSince = nil, 1, c.ago(since) }
	}
	table[bool]{
		"a whole owner":             {asItIs, true},
		"one that fails audits":     {func(c scene) { fail(c.t) }, false},
		"one that fails proofs":     {func(c scene) { c.t.proofRecord = &proofRecord{barredUntil: c.now.Add(time.Second)} }, false},
		"a recruit":                 {empty(time.Second), true},
		"one that has done nothing": {empty(usualTimeout), false},
		"which may be as busy":      {func(c scene) { empty(usualTimeout)(c); c.spare.halvings, c.local.Filling = maxHalvings, true }, true},
		"one with no room":          {func(c scene) { c.t.claim, c.t.summary.Spare = nil, 0 }, false},
	}.check(t, func(c scene) bool {
		wake := c.ready.Wake
		defer func() { c.ready.Wake = wake }()
		return c.judgePlace(c.s, c.t, &walker{})
	})
}
