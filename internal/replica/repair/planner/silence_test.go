package planner

import (
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
)

// silence has so many more owners fall silent, a while ago.
func (c scene) silence(owners int, ago time.Duration) {
	for _, t := range c.s.candidates {
		if t.liveness == live && owners > 0 {
			owners--
			t.liveness, t.since, t.owned, t.claim = silent, c.ago(ago), true, nil
		}
	}
}

func TestTheSmallSideOfAPartitionWaits(t *testing.T) {
	table[int]{
		"two copies":              {func(c scene) { c.silence(6, 5*time.Second) }, 2},
		"two, for a long time":    {func(c scene) { c.silence(6, 30*time.Second) }, 5},
		"three, for a long time":  {func(c scene) { c.silence(5, 30*time.Second) }, 5},
		"three, for a patience":   {func(c scene) { c.silence(5, normalTimeout) }, 8},
		"two, after an old death": {func(c scene) { c.silence(1, 40*time.Second); c.silence(5, 5*time.Second) }, 2},
	}.check(t, func(c scene) int {
		defer func(wake Time) { c.ready.Wake = wake }(c.ready.Wake)
		c.partition = partitionTest{sample: make([]transport.Contact, sampleSize), drawnAt: c.ago(step), last: &pingRound{at: c.now}, missing: 20, worst: 20}
		return c.wantedCopies(c.s)
	})
}

func TestOnlyANudgeAfterASilenceIsAboutIt(t *testing.T) {
	nudged := func(ago, silentFor time.Duration) func(scene) {
		return func(c scene) {
			c.silence(1, silentFor)
			c.s.recruitedAt = c.ago(ago)
		}
	}
	table[bool]{
		"before":                {nudged(20*time.Second, 10*time.Second), true},
		"after":                 {nudged(5*time.Second, 10*time.Second), false},
		"before a long silence": {nudged(55*time.Second, 50*time.Second), false},
	}.check(t, func(c scene) bool { return c.displacesWhileSilent(c.s, c.t) })
}

func TestACrowdedPeerHasOneTurnInACycle(t *testing.T) {
	for _, seed := range []uint64{0, 12345678901, 1 << 63} {
		c, turn := newScene(), time.Duration(0)
		c.Seed, c.local.CPUContended = seed, true
		for range turnCycle / time.Second {
			if c.now = c.now.Add(time.Second); c.mayStartLowPriority() {
				turn += time.Second
			}
		}
		if c.now = c.nextTurn(); turn != pingCycle || !c.mayStartLowPriority() {
			t.Errorf("seed %d: a turn of %v; at leisure at its start: %v", seed, turn, c.mayStartLowPriority())
		}
	}
}
