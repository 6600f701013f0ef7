package bundle

import (
	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/proof/item"
)

// PartsAfter implements [item.Indexer].
func (Verifier) PartsAfter(block uint64, locator []byte) int {
	if len(locator) == 0 {
		return item.MaxParts
	}
	r := codec.NewReader(locator)
	return r.Int(readSummary(r, block).TxCount-1) + 2
}
