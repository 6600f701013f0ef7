package bridge

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/proof/item"
)

func TestEachLossOfLocatorsIsMadeGoodWithinOnePassOfItsDiscovery(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		chain := blockset.Of(blockset.Through(1, rapid.Uint64Range(1, 10*maxStretch).Draw(t, "blocks")))
		pass, q := int(chain.Len()/maxStretch)+2, newRescans()
		began, read := map[item.Shard]int{}, map[item.Shard]blockset.Set{}
		for step := range 40 {
			if shard := item.Shard(step); rapid.IntRange(0, 3).Draw(t, "loss") == 0 {
				began[shard] = step
				q.add(rescan{shards: []item.Shard{shard}, unread: chain})
			}
			blocks, served := q.next()
			for _, r := range served {
				read[r.shards[0]] = read[r.shards[0]].Union(blocks)
			}
			for shard, at := range began {
				if len(read[shard]) == 0 || step+1-at >= pass && !read[shard].Covers(chain) {
					t.Fatalf("%d stretches after its loss, shard %d has had blocks %v of %v", step+1-at, shard, read[shard], chain)
				}
			}
		}
	})
}
