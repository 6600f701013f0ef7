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
	var w proofWindow
	for _, row := range []struct {
		proofs int
		took   time.Duration
		want   int
	}{{0, 0, 4}, {3, time.Second, 7}, {100, time.Second, 32}, {1, 3 * time.Second, 18}, {5, time.Minute, 4}} {
		for range row.proofs {
			w = w.after(row.took)
		}
		if w.size() != row.want {
			t.Errorf("after %+v, %d", row, w.size())
		}
	}
}

func TestWhoLosesASlotForFailingProofs(t *testing.T) {
	failing := func(holders int, since time.Duration) func(scene) {
		return func(c scene) {
			for i, t := range c.s.candidates {
				if t.proofHistory = (&proofHistory{proved: c.s.held.All}); i < holders {
					t.proofHistory = &proofHistory{failingSince: c.ago(since)}
				}
			}
		}
	}
	table[bool]{
		"one, for a patience": {failing(1, normalTimeout), true},
		"one, for less":       {failing(1, normalTimeout/2), false},
		"three of seven":      {failing(3, normalTimeout), true},
		"four of seven":       {failing(4, time.Hour), false},
	}.check(t, func(c scene) bool { return c.failsAlone(c.s, c.t) })
}

func TestWhenAHolderThatTurnsClientsAwayPasses(t *testing.T) {
	table[bool]{
		"it has never served one": {asItIs, false},
		"it has just done so":     {func(c scene) { c.t.servedAt = c.ago(time.Second) }, true},
		"it did long ago":         {func(c scene) { c.t.servedAt = c.ago(proofLife) }, false},
	}.check(t, func(c scene) bool { return c.passesProof(c.t.partner, Shed) })
}

func TestWhichSourceIsChosen(t *testing.T) {
	// Partners 1 and 2 have a bundle more. The second is slower.
	ahead := func(change func(first, second *candidate)) func(scene) {
		return func(c scene) {
			first, second := c.s.candidates[0], c.s.candidates[1]
			first.claims(0, 201)
			second.claims(0, 201)
			second.speed = assumedSpeed / 2
			change(first, second)
		}
	}
	const never = Start + Time(2*time.Hour)
	table[int]{
		"none has more":                {asItIs, 0},
		"the faster":                   {ahead(func(_, _ *candidate) {}), 1},
		"unless it has failed to send": {ahead(func(first, _ *candidate) { first.failedSyncs = 1 }), 2},
		"or fails audits":              {ahead(func(first, _ *candidate) { fail(first) }), 2},
		"or rests":                     {ahead(func(first, _ *candidate) { first.nextSync = never }), 2},
		"no salvage while it rests":    {ahead(func(first, second *candidate) { first.nextSync = never; fail(second) }), 0},
		"one, if both fail audits":     {ahead(func(first, second *candidate) { fail(first); fail(second) }), 1},
	}.check(t, func(c scene) int {
		if source := c.chooseSource(c.s); source != nil {
			return int(source.ID)
		}
		return 0
	})
}

func TestWhoKeepsASlot(t *testing.T) {
	empty := func(since time.Duration) func(scene) {
		return func(c scene) { c.t.claim, c.t.nudges, c.t.waitingSince = nil, 1, c.ago(since) }
	}
	table[bool]{
		"a whole owner":             {asItIs, true},
		"one that fails audits":     {func(c scene) { fail(c.t) }, false},
		"one that fails proofs":     {func(c scene) { c.t.proofHistory = &proofHistory{barredUntil: c.now.Add(time.Second)} }, false},
		"a recruit":                 {empty(time.Second), true},
		"one that has done nothing": {empty(normalTimeout), false},
		"one with no room":          {func(c scene) { c.t.claim, c.t.summary.Spare = nil, 0 }, false},
	}.check(t, func(c scene) bool { return c.qualifyForSlot(c.s, c.t, &walker{}) })
}
