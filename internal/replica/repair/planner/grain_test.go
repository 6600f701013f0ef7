package planner

import (
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
)

// A peer whose line is down sees its table shrink, and regroups. So may one in whose backfill holders have just died.
func TestRegroupingInABackfillKeepsTheUrgencyOfALoss(t *testing.T) {
	// regrouped has hosts fall silent. Then four hosts that a bridge has given a little are all that the new group knows.
	regrouped := func(hosts int, ago time.Duration) func(scene) {
		return func(c scene) {
			c.inABackfill()
			c.unevenly()
			c.lose(hosts, ago)
			c.weigh(c.s)
			c.Config.Sharding, c.local.Held = 4, []Holding{c.s.held}
			c.regroup(1)
			*c.s, c.shards[0] = *c.shards[0], c.s
			c.hold(199)
			for range item.Quorum - 1 {
				c.add(1)
			}
			c.unevenly()
		}
	}
	table[int]{
		"nobody is silent":     {regrouped(0, 0), item.Quorum},
		"one has died":         {regrouped(1, time.Minute), item.Quorum - 1},
		"all have":             {regrouped(7, time.Minute), lastCopies},
		"all have just fallen": {regrouped(7, time.Second), lastCopies},
	}.check(t, func(c scene) int { return c.fewestCopies(c.s) })
}
