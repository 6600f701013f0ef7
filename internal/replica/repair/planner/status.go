package planner

import (
	"math/bits"
	"slices"

	"github.com/larchain/tracewell/internal/replica/repair/custody"
)

// A status tells partners when to ask for a summary again.
//
// They see it only in pongs, and a summary may be made between two of those. So it depends on all
// that went before: if it came back with the holdings, a summary of a passing state would stand for good.
type status struct{ digest, value uint64 }

func (s *status) follow(digest uint64) uint64 {
	if digest != s.digest {
		s.digest, s.value = digest, stir(s.value, digest)
	}
	return s.value
}

func stir(sum, word uint64) uint64 { return bits.RotateLeft64((sum^word)*0x9e3779b97f4a7c15, 29) }

// digest sums up all that a summary is made from, but for the tallies while any shard is filling.
func (p *Planner) digest(n *Notice) (digest uint64) {
	mix := func(words ...uint64) {
		for _, w := range words {
			digest = stir(digest, w)
		}
	}
	newer, filling := false, slices.ContainsFunc(p.local.Held, func(h Holding) bool { return h.Filling })
	for _, s := range p.shards {
		if h := s.held; s.state.Owns() || h.All.Count() > 0 {
			mix(uint64(s.id), bit(s.state.Owns()), bit(s.state == custody.Mirror))
			if !filling { // or every pong would have its hearer plan and poll
				mix(h.Settled[0].Digest, h.Settled[1].Digest)
			}
			newer = newer || !h.All.Same(h.Settled)
		}
	}
	for _, id := range n.Suspects {
		mix(uint64(id))
	}
	for _, q := range p.partners {
		if q.watched == p.round && p.doubts(q) {
			mix(^uint64(q.ID))
		}
	}
	mix(uint64(n.Spare), bit(newer), bit(filling))
	return digest
}
