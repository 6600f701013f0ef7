//go:build open

package lookup_test

import (
	"testing"

	"github.com/larchain/tracewell/internal/lab/indexsim"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/proof/item"
)

// While a read asks each such block, enough of them outlast any deadline.
func TestAKeyBehindFullRowsCostsFewerCallsThanBlocks(t *testing.T) {
	const blocks = 600
	w := withFullRows(blocks)
	n := &indexsim.Network{Chain: w.Chain, Lost: func(key item.Key) bool { return key.Kind == item.Tile }}
	if err := w.compare(n.Client().At(blocks-1), blocks-1, larchain.AccountKey(untouched)); err != nil || n.Cost().Calls > blocks/2 {
		t.Errorf("%v, after %+v", err, n.Cost())
	}
}
