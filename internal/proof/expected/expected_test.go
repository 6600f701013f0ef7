package expected

import (
	"testing"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
)

func TestTheListsHaveEachItemOnceInTheShardOfItsKey(t *testing.T) {
	longtest.Skip(t)
	for _, sharding := range []item.Sharding{1, 3, 8, 16} {
		for _, blocks := range []blockset.Range{{}, {To: 1}, {To: 63}, {To: 64}, {To: 3000}, {From: 65_000, To: 66_000}, {From: 17_999_000, To: 18_000_000}} {
			due := map[item.Key]uint64{}
			for block := range blockset.Of(blocks).Values() {
				for key := range index.KeysOf(block) {
					due[key] = block
				}
				if due[item.BundleKey(block)] = block; block%history.EpochSize == history.EpochSize-1 {
					due[item.EpochKey(block/history.EpochSize)] = block
				}
			}
			delete(due, item.BundleKey(0))
			for shard := range item.Shard(sharding.Count()) {
				for _, kind := range []item.Kind{item.Bundle, item.Locator, item.Page, item.Tile, item.Epoch} {
					l := List{kind, sharding, shard}
					position := l.Of(blocks).From
					for block, key := range l.Items(blockset.Of(l.Of(blocks))) {
						want, ok := due[key]
						found := blockset.Of(blockset.One(position))
						if l.Of(blockset.One(block)).Len() < 100 || position%100 == 0 { // each search goes through the block
							found = l.Find(blockset.Of(blockset.One(block)), map[item.Key]bool{key: true})
						}
						if !ok || block != want || sharding.Of(key) != shard || found.Span() != blockset.One(position) {
							t.Fatalf("%+v has %v of block %d at %d, and finds it at %v", l, key, block, position, found)
						}
						delete(due, key)
						position++
					}
				}
			}
			if len(due) > 0 {
				t.Errorf("%d bits, blocks %v: %d items are in no list", sharding, blocks, len(due))
			}
		}
	}
}
