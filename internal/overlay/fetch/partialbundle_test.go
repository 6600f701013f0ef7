package fetch

import (
	"testing"

	"github.com/larchain/tracewell/internal/proof/item"
)

func TestOnlyTheLatestPartialBundlesAreKept(t *testing.T) {
	var rs partialBundles
	for block := range uint64(10) {
		rs.put(partialBundle{key: item.BundleKey(block), size: item.MaxSize / 3})
	}
	for block := range uint64(10) {
		if r, ok := rs.take(item.BundleKey(block)); ok != (block >= 7) || ok && r.key.Block() != block {
			t.Errorf("for block %d: %+v, %t", block, r, ok)
		}
	}
}
