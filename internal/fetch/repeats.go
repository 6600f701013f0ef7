package fetch

import (
	"math/rand/v2"
	"sync/atomic"
)

// repeats is a search's budget for sending probes again. Losses silence a few
// probes, which are all repeated. A queue silences most, and repeats would lengthen it.
type repeats struct{ probes, answers atomic.Int64 }

// allow lets about two probes go again in each wait, and two more for each
// answer. It draws lots, so that dead peers cannot take every turn.
func (b *repeats) allow() bool { return rand.Int64N(max(b.probes.Load(), 1)) < 2*(1+b.answers.Load()) }
