package planner

import (
	"math/bits"

	"github.com/larchain/tracewell/internal/replica/repair/custody"
)

// A status is the value in this peer's pongs, which tells partners when to poll
// again. It packs three counters. The high one counts changes that may call for
// repair, the middle one changes to mirrors, and the low one all others. The
// lower two matter only to a partner that is waiting for such a change.
//
// It is not a hash of the holdings. A poll may fall between two pongs, and if
// the value could return to an earlier one, the summary of a passing state
// would be believed for good.
type status struct {
	value uint64
	// mirrors, claims and verdicts are the [Planner.digests] of the last plan.
	mirrors, claims, verdicts uint64
	// shrunk says that the peer has since lost items, given up a shard, or gained room.
	shrunk bool
	spare  int64
}

const mirrorBit, urgentBit = 16, 32

// isUrgentChange reports whether a partner's status has changed in a way that
// may call for repair, such as lost items or new room, and not only by growth.
func isUrgentChange(was, is uint64) bool { return was>>urgentBit != is>>urgentBit }

// isDurableChange reports whether a partner's status has changed for any reason
// other than its mirrors.
func isDurableChange(was, is uint64) bool {
	return isUrgentChange(was, is) || (was^is)%(1<<mirrorBit) != 0
}

// advance compares the digests with the last plan's, increments the counter for
// the most serious change, and returns the new status value.
func (s *status) advance(mirrors, claims, verdicts uint64) uint64 {
	switch {
	case s.shrunk || verdicts != s.verdicts:
		s.value += 1 << urgentBit
	case claims != s.claims:
		s.value++
	case mirrors != s.mirrors:
		s.value += 1 << mirrorBit
	}
	s.mirrors, s.claims, s.verdicts, s.shrunk = mirrors, claims, verdicts, false
	return s.value
}

// noteSpare records the advertised spare room. A gain is an urgent change,
// since partners may have shards that wait for room.
func (s *status) noteSpare(spare int64) { s.shrunk, s.spare = s.shrunk || spare > s.spare, spare }

// mixHash folds words into a running hash, which is quick and not
// cryptographic.
func mixHash(sum uint64, words ...uint64) uint64 {
	for _, word := range words {
		sum = bits.RotateLeft64((sum^word)*0x9e3779b97f4a7c15, 29)
	}
	return sum
}

// digests hashes all that this peer's summary is made from, in three parts, so
// that [status.advance] can tell what kind of change there has been. It leaves
// out the tallies while the peer is being backfilled.
func (p *Planner) digests(n *Snapshot) (mirrors, claims, verdicts uint64) {
	newer := false
	for _, s := range p.shards {
		if h := &s.held; s.state.Owns() || h.All.Count() > 0 {
			sum := &claims
			if s.state == custody.Mirror {
				sum = &mirrors
			}
			*sum = mixHash(*sum, uint64(s.id)+1, bit(s.state.Owns()))
			for _, tally := range h.BelowHorizon {
				if !p.local.Backfilling { // In a backfill, every pong would cause a plan and a poll.
					*sum = mixHash(*sum, tally.Digest)
				}
			}
			newer = newer || !h.All.Same(h.BelowHorizon)
		}
	}
	for _, id := range n.Suspects {
		verdicts = mixHash(verdicts, uint64(id))
	}
	for _, q := range p.partners {
		if q.watchedIn == p.round && p.distrusts(q) {
			claims = mixHash(claims, ^uint64(q.ID))
		}
	}
	return mirrors, mixHash(claims, uint64(n.Spare), bit(newer)), mixHash(verdicts, bit(p.local.Backfilling))
}
