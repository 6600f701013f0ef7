package planner

import "github.com/larchain/tracewell/internal/replica/holdings"

// A lastWhole is the last plan in which a copy was whole, and what it had then.
//
// A growing shard leaves each holder that the bridge has passed over without its newest items, until
// the next sync. Where different holders lack different ones, few copies are whole although every item
// has its eight. So the count that is reported is of the items that holders have had time to get.
type lastWhole struct {
	wholeIn uint64
	had     holdings.Contents
	// catchUpBy is when it stops counting, if it is not whole again.
	catchUpBy Time
}

// keepsUp reports whether a copy is whole, or lately was and has lost nothing since.
func (p *Planner) keepsUp(l *lastWhole, whole bool, has holdings.Contents) bool {
	if whole {
		l.wholeIn, l.had = p.round, has
	} else if l.wholeIn != 0 && l.wholeIn == p.round-1 {
		l.catchUpBy = p.now.Add(usualPatience)
	}
	return whole || !has.Fewer(l.had) && p.wakeAt(l.catchUpBy)
}
