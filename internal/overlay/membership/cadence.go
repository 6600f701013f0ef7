package membership

import "time"

const (
	// firstRound, about one long round trip, is the shortest wait between two rounds of copying. It doubles with each, up to a [round].
	firstRound = 250 * time.Millisecond
	// A table of largeTable contacts takes 18 KB, which is worth some care not to copy again and again.
	largeTable = 1024
)

// news counts what a copy has brought: unknown peers, and known ones whose hints have
// changed or have not. The table's length would not tell, since true contacts may
// take the place of a liar's false ones.
type news struct{ fresh, changed, same int }

// surprising reports whether so many peers were unknown that the rest of the table probably lacks many too.
func (n news) surprising() bool { return n.fresh > (n.same+n.changed)/2+4 }

// worthMore reports whether a copy brought enough to take the next slice before its turn.
func (n news) worthMore() bool { return n.fresh+n.changed > n.same/8 }

// A cadence decides how much of its table a member copies, and how often. It does no I/O.
//
// While many peers are unknown, as at the start or after a partition, each round copies
// all of it, and rounds follow quickly. Otherwise each copies a few slices.
type cadence struct {
	// whole says that the round copies every slice.
	whole bool
	// wait is the mean time between rounds.
	wait time.Duration
	// growing says that the table is far from full. It follows from lengths alone, so strangers cannot keep it set for long.
	growing bool

	// The rest is of the last round. before is the table's length when it began, and fresh the peers that it brought.
	before, fresh int
	// postponed says that it left out the far slices, since they are still growing.
	postponed bool
}

// copied notes a round. Of one that took only a few slices, fresh counts just those that were surprising.
func (c *cadence) copied(before, fresh int, postponed bool) {
	c.before, c.fresh, c.postponed = before, fresh, postponed
}

// next settles the coming round, given the table's length now, and how many peers pings have added since the last.
func (c *cadence) next(length, joined int) {
	unknown := c.fresh > c.before/8 || !c.whole && c.fresh > 0
	grown := length > c.before+c.before/8
	changing := unknown || joined > homeSize/4 || grown
	if changing && !c.whole {
		c.wait = 4 * firstRound
	}
	c.wait = min(2*c.wait, round)
	// A small table is copied whole until the rounds have slowed down, and a large one until that brings next to nothing.
	filling := c.postponed || c.wait < round
	if c.before >= largeTable {
		filling = c.postponed || c.fresh > c.before/256
	}
	c.whole, c.growing = changing || c.whole && filling || length == 0, grown || c.postponed
	// A late peer is passed on once in each round, and a large table's rounds cost only what they bring.
	if c.postponed || c.whole && c.before >= largeTable && length > c.before+c.before/256 {
		c.wait = min(c.wait, round/4)
	}
}
