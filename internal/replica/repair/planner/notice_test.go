package planner

import (
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
)

func TestWhatAPeerReportsOfItsCopies(t *testing.T) {
	type report struct{ fewest, unchecked, scarce int }
	// Each holder was last polled early in a backfill, and has been given much since.
	outdated := func(c scene) {
		c.local.Filling, c.loading = true, true
		c.unevenly()
	}
	table[report]{
		"all have the same":       {asItIs, report{8, 0, 0}},
		"the others have little":  {func(c scene) { c.others(func(t *candidate) { t.claims(0, 20) }) }, report{1, 0, 1}},
		"they had, in a backfill": {outdated, report{5, 1, 0}},
		"and only three pass audits": {func(c scene) {
			outdated(c)
			for _, t := range c.s.candidates[3:] {
				fail(t)
			}
		}, report{4, 1, 0}},
		"and two have died": {func(c scene) {
			outdated(c)
			c.lose(2, time.Minute)
			c.s.places = c.s.places[:5]
		}, report{1, 0, 1}},
	}.check(t, func(c scene) report {
		c.announce(false)
		n := c.ready.Notice.Counts
		c.ready.Wake = c.now.Add(longestPause) // to announce is more than a question
		return report{n.FewestCopies, n.Unchecked, n.Scarce}
	})
}

func TestByWhichCountAMirrorServesPulls(t *testing.T) {
	table[int]{
		"it has seen no loss":         {asItIs, item.Copies},
		"a source has just died":      {func(c scene) { c.s.noteLoss(c.ago(noticeTime)) }, item.Quorum - 1},
		"on full cores":               {func(c scene) { c.s.noteLoss(c.ago(noticeTime)); c.onFullCores() }, item.Copies},
		"that was a minute ago":       {func(c scene) { c.s.noteLoss(c.ago(lease)) }, item.Copies},
		"it has counted all the rest": {func(c scene) { c.s.noteLoss(c.ago(noticeTime)); c.s.followed = false }, item.Copies},
	}.from(func(c scene) { c.s.followed = true }).check(t, func(c scene) int { return c.copiesForPulls(c.s) })
}
