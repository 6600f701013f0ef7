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

func (n *news) add(more news) {
	n.fresh, n.changed, n.same = n.fresh+more.fresh, n.changed+more.changed, n.same+more.same
}

// A cadence decides how much of its table a member copies, and how often. It does no I/O.
//
// While the table changes much, as at the start or after a partition, each round copies
// all of it, and rounds follow quickly. Otherwise each copies a few slices.
type cadence struct {
	// whole says that the round copies every slice.
	whole bool
	// wait is the mean time between rounds.
	wait time.Duration
	// staleHints says that many of the table's hints seem to be out of date.
	staleHints bool

	// The rest is of the last round. before is the table's length when it began.
	before  int
	brought news
	// postponed says that it left out the far slices, since they are still growing.
	postponed bool
}

// copied notes a round. Of one that took only a few slices, brought counts just those that were largely news.
func (c *cadence) copied(before int, brought news, postponed bool) {
	c.before, c.brought, c.postponed = before, brought, postponed
	if c.whole {
		c.staleHints = brought.changed > before/8 || before >= largeTable && brought.changed > before/32
	} else {
		c.staleHints = c.staleHints || brought.changed > 0
	}
}

// next settles the coming round, given the table's length now, and how many peers pings have added since the
// last. afford is called if only hints speak for a whole copy, and reports whether the member can afford one.
func (c *cadence) next(length, joined int, afford func(length int) bool) {
	unknown := c.brought.fresh > c.before/8 || !c.whole && c.brought.fresh > 0
	changing := unknown || joined > homeSize/4 || length > c.before+c.before/8 || c.staleHints && afford(c.before)
	if changing && !c.whole {
		c.wait = 4 * firstRound
	}
	if c.wait = min(2*c.wait, round); c.postponed {
		c.wait = min(c.wait, round/4)
	}
	// A small table is copied whole until the rounds have slowed down, and a large one until that brings next to nothing.
	filling := c.wait < round
	if c.before >= largeTable {
		filling = c.postponed || c.brought.fresh > c.before/256
	}
	c.whole = changing || c.whole && filling || length == 0
}
