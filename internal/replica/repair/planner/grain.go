package planner

import (
	"cmp"
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/placement"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
)

// A planner treats each group of 2^grain shards as one shard, so that its work
// grows with the network's peers and blocks, and not with the fixed number of
// shards. Each peer chooses its own grain, and is answered in it. Two peers
// that estimate the network differently may differ by a bit or two, which costs
// only a few more copies.

// maxJoined is by how many bits a nudge's grain may exceed this peer's, and
// still have it take the rest of a group that it partly owns.
const maxJoined item.Grain = 2

// Grain returns the grain for the next plan, given the chain's length in
// blocks. Groups get smaller as the network and its data grow.
func (p *Planner) Grain(blocks uint64) item.Grain {
	peers := p.Overlay.Size()
	blocks = min(blocks, p.storedBlocks)
	grain := holdings.GrainFor(p.Config.Sharding, peers, blocks)
	// During a release the grain stays, or the shard being dropped could be
	// taken again as part of another group.
	releasing := p.retirement.release != nil || slices.ContainsFunc(p.shards, func(s *shard) bool { return s.release != nil })
	// The estimate of the network's size may waver, so groups are merged again
	// only once it has halved.
	if releasing || p.round > 0 && grain > p.grain && holdings.GrainFor(p.Config.Sharding, 2*peers, blocks) <= p.grain {
		return p.grain
	}
	return grain
}

// estimateBlocks extrapolates how many blocks the network holds from the shards
// that this peer owns, for choosing the grain. The chain's length will not do,
// since a new network has only its end. The estimate never falls, since
// splitting groups forgets the empty shards.
func (p *Planner) estimateBlocks() {
	var bundles, owned uint64
	for _, s := range p.shards {
		if s.state.Owns() {
			bundles, owned = bundles+uint64(s.bundles), owned+1
		}
	}
	p.storedBlocks = max(p.storedBlocks, bundles*uint64(p.Sharding.Count())/max(owned, item.Copies))
}

// regroup switches to a new grain. It stops the running syncs and proofs, and
// gives each new group that has items the strongest custody state of the old
// groups that it overlaps. Audit records stay. Summaries are in the old grain,
// and are fetched again.
func (p *Planner) regroup(grain item.Grain) {
	before, old := p.grain, p.shards
	p.grain, p.Sharding, p.shards = grain, p.Config.Sharding.At(grain), nil
	for _, j := range p.syncs {
		if !j.stopped {
			p.stopSync(j)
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
				p.shard(id).state = was.state // the same custody, under a new number
			}
		}
	}
	for _, q := range p.partners {
		q.summary, q.expected = nil, nil
	}
	p.mirrors.chosen, p.mirrors.lookedAt = nil, 0
}

// Regroup translates the shards of a nudge from the sender's grain into this
// planner's.
//
// A nudger with larger groups counts only the peers that have all of a group.
// If its parts had different owners, it would never find eight. So if this peer
// is chosen for one part, Regroup has it take the others too.
func (p *Planner) Regroup(now Time, n holdings.Nudge) (shards []item.Shard) {
	for _, group := range n.Shards {
		first := len(shards)
		for id := range n.Grain.Overlaps(group, p.grain) {
			if len(shards) == maxConsidered {
				return shards
			}
			shards = append(shards, id)
		}
		if parts := shards[first:]; n.Grain > p.grain && n.Grain-p.grain <= maxJoined && slices.ContainsFunc(parts, p.isChosen) {
			for _, id := range parts {
				s := p.shard(id)
				s.joinedUntil, s.consideredUntil = now.Add(recordLife), now.Add(lease)
			}
		}
	}
	return slices.Compact(shards)
}

// isChosen reports whether this peer owns a shard with the duty
// [placement.Chosen], and not merely for lying in its core.
func (p *Planner) isChosen(id item.Shard) bool {
	s, _ := p.find(id)
	return s != nil && s.state.Owns() && s.duty == placement.Chosen
}

// ShardAt is [Snapshot.Shard] for a group of any grain. A group that spans
// several of the snapshot's shards has the fewest copies of any, and is surplus
// unless all have the same state.
func (n *Snapshot) ShardAt(grain item.Grain, id item.Shard) ShardStatus {
	first, last := grain.Bounds(id, n.Grain)
	i, _ := slices.BinarySearchFunc(n.Shards, first, func(s ShardStatus, id item.Shard) int { return cmp.Compare(s.Shard, id) })
	if i == len(n.Shards) || n.Shards[i].Shard > last {
		return ShardStatus{Shard: id, State: custody.Surplus, LikelyCopies: item.Copies}
	}
	all := n.Shards[i]
	for _, s := range n.Shards[i+1:] {
		if s.Shard > last {
			break
		}
		if s.State != all.State {
			all.State = custody.Surplus
		}
		all.LikelyCopies, all.Followed, all.Behind = min(all.LikelyCopies, s.LikelyCopies), all.Followed && s.Followed, all.Behind || s.Behind
	}
	all.Shard = id
	return all
}

// appendOwned appends the groups, at an asker's grain, that this peer owns, so
// that its summary claims them even while they are empty. Groups smaller than
// this peer's own are mostly empty for good, so those are included only while
// it has items to pull.
func (n *Snapshot) appendOwned(claimed []item.Shard, grain item.Grain) []item.Shard {
	for _, s := range n.Shards {
		if s.State == custody.Owned && (grain >= n.Grain || s.Behind) {
			claimed = slices.AppendSeq(claimed, n.Grain.Overlaps(s.Shard, grain))
		}
	}
	return claimed
}
