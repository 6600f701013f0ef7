package bridge

import (
	"time"

	"github.com/larchain/tracewell/internal/admit"
	"github.com/larchain/tracewell/internal/audit"
)

// longestLull lets a spot check that gets no answer run out.
var longestLull = audit.Allowance(0) + 2*time.Second

// A lull holds back a backfill's small second offers while first ones are open.
// Each of those may show up a liar, whose lots then go to its neighbours. By
// waiting, a neighbour gets the lots of all such peers in one offer.
type lull struct {
	firsts  int // open offers to peers that have yet to pass or fail
	began   time.Time
	waiting []*peer
}

// holds reports whether a peer must wait for [lull.release].
func (l *lull) holds(p *peer) bool {
	if l.firsts == 0 || p.lulled || !p.vetted && p.open[backfill] == 0 {
		return false
	}
	size := 0
	for _, t := range p.queues[backfill] {
		if size += t.size; size >= admit.BatchBytes/2 {
			return false
		}
	}
	if len(l.waiting) == 0 {
		l.began = time.Now()
	}
	p.lulled, l.waiting = true, append(l.waiting, p)
	return true
}

// release returns the peers that have waited, once the lull is over.
func (l *lull) release() (peers []*peer) {
	if l.firsts == 0 || time.Since(l.began) >= longestLull {
		peers, l.waiting = l.waiting, nil
	}
	return peers
}
