package planner

import (
	"cmp"
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/placement"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
)

// A planner takes each group of its grain for one shard, so that its work follows the peers and the
// blocks that a network has. Each peer chooses its grain, and is answered in it. Two that
// count the network differently may differ by a bit or two, which costs only a few more copies.

// maxJoined is how much coarser a nudge may be, and still have a peer take the rest of a group that it partly owns.
const maxJoined item.Grain = 2

// Grain returns the one for the next plan, with a log of so many blocks.
func (p *Planner) Grain(blocks uint64) item.Grain {
	peers := p.Overlay.Size()
	blocks = min(blocks, p.storedBlocks)
	grain := holdings.GrainFor(p.Config.Sharding, peers, blocks)
	// What is being let go must not be taken again under another name.
	releasing := p.retirement.release != nil || slices.ContainsFunc(p.shards, func(s *shard) bool { return s.release != nil })
	// A size may waver, so groups are joined again only when it has halved.
	if releasing || p.round > 0 && grain > p.grain && holdings.GrainFor(p.Config.Sharding, 2*peers, blocks) <= p.grain {
		return p.grain
	}
	return grain
}

// estimateBlocks works out how many blocks the network has, from the shards that this peer owns. A new
// network has only the end of a long chain. The estimate never falls, since a split forgets the empty shards.
func (p *Planner) estimateBlocks() {
	var bundles, owned uint64
	for _, s := range p.shards {
		if s.state.Owns() {
			bundles, owned = bundles+uint64(s.bundles), owned+1
		}
	}
	p.storedBlocks = max(p.storedBlocks, bundles*uint64(p.Sharding.Count())/max(owned, item.Copies))
}

// regroup changes the grain. What is held keeps its state, and partners their records. The rest is learnt again.
func (p *Planner) regroup(grain item.Grain) {
	before, old := p.grain, p.shards
	p.grain, p.Sharding, p.shards = grain, p.Config.Sharding.At(grain), nil
	for _, j := range p.syncs {
		if !j.stopped {
			p.halt(j)
		}
	}
	for _, was := range old {
		if was.proof != nil {
			p.stopProof(was)
		}
		for id := range before.Overlaps(was.id, grain) {
			if p.local.Holding(id) == nil {
				continue
			}
			if s, _ := p.find(id); s == nil || s.state < was.state {
				s = p.shard(id)
				s.state, s.regrouped = was.state, true // the same custody, under another name
			}
			if was.atRisk || p.before(was.lossAt.Add(lossLife)) {
				s := p.shard(id)
				s.noteLoss(p.now)
				s.dead = max(s.dead, was.dead, item.Quorum*int(bit(was.low))) // the silent will not be known for its holders
			}
		}
	}
	for _, q := range p.partners {
		q.summary, q.expected = nil, nil
	}
	p.mirrors.chosen, p.mirrors.further, p.mirrors.lookedAt = nil, nil, 0
}

// namesFor returns this planner's names for the shards of a nudge.
//
// A coarser nudger counts only those who have all of its group. If the parts have different
// owners it would never find eight, so a peer that is chosen for one takes the others too.
func (p *Planner) namesFor(n holdings.Nudge) (shards []item.Shard) {
	for _, group := range n.Shards {
		first := len(shards)
		for id := range n.Grain.Overlaps(group, p.grain) {
			if len(shards) == maxInvited {
				return shards
			}
			shards = append(shards, id)
		}
		if parts := shards[first:]; n.Grain > p.grain && n.Grain-p.grain <= maxJoined && slices.ContainsFunc(parts, p.isChosen) {
			for _, id := range parts {
				s := p.shard(id)
				s.joinedUntil, s.consideredUntil = p.now.Add(recordLife), p.now.Add(lease)
			}
		}
	}
	return slices.Compact(shards)
}

func (p *Planner) isChosen(id item.Shard) bool {
	s, _ := p.find(id)
	return s != nil && s.state.Owns() && s.duty == placement.Chosen
}

// StandingAt is [Notice.Standing] for a group of any grain. One that spans several
// of the notice's has their state only if all agree, and is as badly off as the worst.
func (n *Notice) StandingAt(grain item.Grain, id item.Shard) Standing {
	first, last := grain.Bounds(id, n.Grain)
	i, _ := slices.BinarySearchFunc(n.Shards, first, func(s Standing, id item.Shard) int { return cmp.Compare(s.Shard, id) })
	if i == len(n.Shards) || n.Shards[i].Shard > last {
		return Standing{Shard: id, State: custody.Surplus, Likely: item.Copies}
	}
	all := n.Shards[i]
	for _, s := range n.Shards[i+1:] {
		if s.Shard > last {
			break
		}
		if s.State != all.State {
			all.State = custody.Surplus
		}
		all.Likely, all.Followed, all.Behind = min(all.Likely, s.Likely), all.Followed && s.Followed, all.Behind || s.Behind
	}
	all.Shard = id
	return all
}

// owned appends the groups of a grain that a summary claims even if they are empty. Those
// of a finer grain are mostly empty for good, so they are claimed only while items are awaited.
func (n *Notice) owned(claimed []item.Shard, grain item.Grain) []item.Shard {
	for _, s := range n.Shards {
		if s.State == custody.Owned && (grain >= n.Grain || s.Behind) {
			claimed = slices.AppendSeq(claimed, n.Grain.Overlaps(s.Shard, grain))
		}
	}
	return claimed
}
