package judge

import (
	"fmt"
	"time"

	"github.com/larchain/tracewell/test/system/plan"
	"github.com/larchain/tracewell/test/system/record"
)

func (h history) stored(visit func(record.Event, record.Stored)) int {
	return each(h.events, func(e record.Event) *record.Stored { return e.Stored }, visit)
}

// orphans are the blocks with an item whose every signer lies or is gone. Nothing is promised of those.
func (h history) orphans() map[uint64]bool {
	orphans := map[uint64]bool{}
	h.stored(func(_ record.Event, s record.Stored) {
		if s.Survivors == 0 {
			orphans[s.Block] = true
		}
	})
	return orphans
}

// receipts: each item of a stored block has five signers, on the bridge's disk after it lost power.
func (h history) receipts() Verdict {
	v := Verdict{Promise: "receipts"}
	blocks := h.stored(func(e record.Event, s record.Stored) {
		if s.Signers < 5 {
			v.breach(e, "block %d was counted as stored with %d receipts for an item", s.Block, s.Signers)
		}
	})
	v.require(blocks > 0, "nothing was stored")
	v.Figures = fmt.Sprintf("%d stored blocks, %d with no honest signer left", blocks, len(h.orphans()))
	return v
}

// retrievable: after the blackout, both questions about each stored block were answered.
func (h history) retrievable() Verdict {
	v := Verdict{Promise: "retrievable"}
	answered := map[uint64]int{}
	h.requests(func(_ record.Event, r record.Request) {
		if r.Sweep && r.Digest != "" {
			answered[r.Block]++
		}
	})
	h.stored(func(e record.Event, s record.Stored) {
		if s.Survivors > 0 && answered[s.Block] < 2 {
			v.breach(e, "block %d could not be traced both whole and by hash", s.Block)
		}
	})
	v.Figures = fmt.Sprintf("%d blocks traced after the blackout", len(answered))
	return v
}

// repaired: enough peers proved each stored block, each on its own, in time.
func (h history) repaired() Verdict {
	v := Verdict{Promise: "repaired"}
	blackouts := h.faultsOf(plan.Blackout)
	if len(blackouts) == 0 {
		v.require(false, "there was no blackout")
		return v
	}
	want, since := h.plan.Copies(), blackouts[0].To
	proved := map[uint64][]time.Duration{}
	each(h.events, func(e record.Event) *record.Held { return e.Held }, func(e record.Event, held record.Held) {
		for _, block := range held.Blocks {
			if after := e.To.Sub(since); after <= plan.RepairLimit {
				proved[block] = append(proved[block], after)
			}
		}
	})
	var longest time.Duration
	h.stored(func(e record.Event, s record.Stored) {
		if times := proved[s.Block]; len(times) >= want {
			longest = max(longest, times[want-1])
		} else if s.Survivors > 0 {
			v.breach(e, "block %d has %d copies after %v", s.Block, len(times), plan.RepairLimit)
		}
	})
	v.Figures = fmt.Sprintf("%d copies wanted of each block; the last was shown after %.0f s", want, longest.Seconds())
	return v
}

// resources: no folder passes its capacity, and no honest peer 60 MB of memory. A network that was meant to be
// short of room must have been so.
func (h history) resources() Verdict {
	const memoryLimit = 60_000_000
	v := Verdict{Promise: "resources"}
	var fullest float64
	var resident int64
	honest, filled := 0, 0
	each(h.events, func(e record.Event) *record.Usage { return e.Usage }, func(e record.Event, u record.Usage) {
		peer := h.plan.Peers[e.Host]
		if peer.Behaviour != plan.Honest {
			return
		}
		fullest, resident = max(fullest, float64(u.Folder)/float64(peer.Capacity)), max(resident, u.Resident)
		honest++
		if u.Items >= peer.Capacity*4/5 {
			filled++
		}
		if u.Folder > peer.Capacity {
			v.breach(e, "the folder held %d bytes of %d", u.Folder, peer.Capacity)
		}
		if u.Resident > memoryLimit {
			v.breach(e, "the peer had %.1f MB resident at %s", float64(u.Resident)/1e6, u.ResidentAt.UTC().Format(time.TimeOnly))
		}
	})
	v.require(fullest > 0 && resident > 0, "no peer was measured")
	v.require(h.plan.Mode.Offer == 0 || 4*filled >= honest, "under a quarter of the honest peers were short of room")
	v.Figures = fmt.Sprintf("at most %.0f%% of a capacity, and %d MB resident; items filled 80%% or more of %d in %d folders",
		100*fullest, resident/1e6, filled, honest)
	return v
}

// Recoveries judges the peers that lost power: each had all that it signed for. At least half of those losses must have
// come while a journal was being overwritten.
func Recoveries(events []record.Event) Verdict {
	v := Verdict{Promise: "durable"}
	reused, asked := 0, 0
	losses := each(events, func(e record.Event) *record.Recovery { return e.Recovery }, func(e record.Event, r record.Recovery) {
		asked += r.Asked
		if r.ReusedLap {
			reused++
		}
		if r.Missing != "" {
			v.breach(e, "%s", r.Missing)
		} else if r.Asked == 0 {
			v.breach(e, "a peer had signed for nothing")
		}
	})
	v.require(losses > 0 && 2*reused >= losses, "under half of the power losses fell in a reused lap")
	v.Figures = fmt.Sprintf("%d power losses, %d in a reused lap; %d reads of signed items, each from its signer alone", losses, reused, asked)
	return v
}
