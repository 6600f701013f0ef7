package planner

import (
	"math/bits"
	"time"

	"github.com/larchain/tracewell/internal/replica/repair/custody"
)

// A status tells partners when to ask for a summary again. It is three counters. The high one moves with news that may call for repair,
// the middle one with what mirrors gain or lose, and the low one with the rest. Those two matter only to a partner that is waiting for them.
//
// Partners see it only in pongs, and a summary may be made between two of those. So it never comes back
// with the holdings: a summary of a passing state would then stand for good.
type status struct {
	value uint64
	// mirrors, claims and verdicts are digests of what the last summary was made from.
	mirrors, claims, verdicts uint64
	// shrunk says that the peer has since lost items, given up a shard, or gained room.
	shrunk bool
	spare  int64
	// tallies is their digest, which stands until tallyAt.
	tallies uint64
	tallyAt Time
}

const mirrorBit, alarmBit = 16, 32

// isAlarming reports whether the change between two statuses is more than growth.
func isAlarming(was, is uint64) bool { return was>>alarmBit != is>>alarmBit }

// isRestart reports whether it is more than a run could count. Each begins at a random value.
func isRestart(was, is uint64) bool { return (is-was)>>alarmBit > 1<<16 }

// isDurable reports whether it goes beyond mirrors.
func isDurable(was, is uint64) bool { return isAlarming(was, is) || (was^is)%(1<<mirrorBit) != 0 }

func (s *status) follow(mirrors, claims, verdicts uint64) uint64 {
	switch {
	case s.shrunk || verdicts != s.verdicts:
		s.value += 1 << alarmBit
	case claims != s.claims:
		s.value++
	case mirrors != s.mirrors:
		s.value += 1 << mirrorBit
	}
	s.mirrors, s.claims, s.verdicts, s.shrunk = mirrors, claims, verdicts, false
	return s.value
}

func (s *status) noteSpare(spare int64) { s.shrunk, s.spare = s.shrunk || spare > s.spare, spare }

func mix(sum uint64, words ...uint64) uint64 {
	for _, word := range words {
		sum = bits.RotateLeft64((sum^word)*0x9e3779b97f4a7c15, 29)
	}
	return sum
}

// digests sum up all that a summary is made from. To tell of a backfill's writes is spare-time work, since each pong would have its hearer plan and poll.
func (p *Planner) digests(n *Notice, filling bool) (mirrors, claims, verdicts uint64) {
	newer, tallies := false, uint64(0)
	for _, s := range p.shards {
		if h := &s.held; s.state.Owns() || h.All.Count() > 0 {
			sum, tallySum := &claims, &tallies
			if s.state == custody.Mirror {
				sum, tallySum = &mirrors, &mirrors
			}
			*sum = mix(*sum, uint64(s.id)+1, bit(s.state.Owns()))
			for _, tally := range h.Settled {
				*tallySum = mix(*tallySum, tally.Digest)
			}
			newer = newer || !h.All.Same(h.Settled)
		}
	}
	if !p.local.Filling || !p.before(p.status.tallyAt) || p.Urgent() {
		stagger := time.Duration(mix(p.Seed, p.round) % uint64(p.fillingPause()/2+1))
		p.status.tallies, p.status.tallyAt = tallies, p.now.Add(p.fillingPause()-stagger)
	} else if tallies != p.status.tallies {
		p.wakeAt(p.status.tallyAt)
	}
	for _, id := range n.Suspects {
		verdicts = mix(verdicts, uint64(id))
	}
	for _, q := range p.partners {
		if q.watched == p.round && p.distrusts(q) {
			claims = mix(claims, ^uint64(q.ID))
		}
	}
	return mirrors, mix(claims, p.status.tallies, uint64(n.Spare), bit(newer)), mix(verdicts, bit(filling))
}
