package bridge

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
)

// maxArrivals is over half an hour of checkpoints. Later blocks then count as part of the last.
const maxArrivals = 4096

// Arrivals say since when the blocks have waited that became final while the bridge ran. Those that it found at its start are a backfill, which may take days.
type arrivals struct {
	// next is the block after the newest final one, or zero until a source has answered.
	next    uint64
	waiting []arrival // oldest first
}

type arrival struct {
	blocks blockset.Range
	at     time.Time
}

// update takes each new progress.
func (a *arrivals) update(cfg *Config, p *Progress, now time.Time) {
	if a.next > 0 && p.Final >= a.next {
		fresh := blockset.Through(max(a.next, cfg.From), min(p.Final, cmp.Or(cfg.To, math.MaxUint64)))
		if a.next = p.Final + 1; len(a.waiting) == maxArrivals {
			a.waiting[maxArrivals-1].blocks.To = fresh.To
		} else {
			a.waiting = append(a.waiting, arrival{fresh, now})
		}
	}
	a.waiting = slices.DeleteFunc(a.waiting, func(w arrival) bool { return p.Placed.Covers(blockset.Of(w.blocks)) })
}

func (a *arrivals) longestWait() time.Duration {
	if len(a.waiting) == 0 {
		return 0
	}
	return time.Since(a.waiting[0].at)
}
