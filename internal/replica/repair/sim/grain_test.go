package sim

import (
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/repair/planner"
)

// fineSharding is that of a grained network. Only the shards at the points of the world's
// have items, so a group has one of the world's shards at most, under another name at each grain.
const fineSharding item.Sharding = 16

func (o *options) sharding() item.Sharding {
	if o.grained {
		return fineSharding
	}
	return o.shardBits
}

// group returns a planner's name for one of the world's shards.
func (o *options) group(shard item.Shard, grain item.Grain) item.Shard {
	return item.Shard(o.shardBits.Point(shard) >> (64 - o.sharding().At(grain)))
}

// shardIn undoes group.
func (o *options) shardIn(group item.Shard, grain item.Grain) item.Shard {
	return group >> (o.sharding().At(grain) - o.shardBits)
}

func (j *job) shard(group item.Shard) item.Shard { return j.n.w.shardIn(group, j.grain) }

// grain returns that of a node's next plan.
func (n *node) grain() item.Grain {
	if !n.w.grained {
		return 0
	}
	return n.planner.Grain(horizon)
}

func (n *node) standing(shard item.Shard) planner.Standing {
	return n.notice.Standing(n.w.group(shard, n.notice.Grain))
}
