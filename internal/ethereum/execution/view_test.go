package execution_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/api/abi"
	"github.com/larchain/tracewell/internal/api/view"
	. "github.com/larchain/tracewell/internal/ethereum/ethereumtest" //nolint:revive // its words are these tests'
)

func TestTheReadableViewExplainsWhatGethRan(t *testing.T) {
	names := view.Names{ABI: abi.NewDictionary()}
	for _, number := range []uint64{1, Osaka, Amsterdam} {
		b, all := whole(tour(), number), ""
		for i, x := range b.Executions {
			tx := Must(view.Explain(t.Context(), x, names))
			if tx.Hash != b.TxHashes[i] || tx.Root.GasUsed != x.Receipt.GasUsed || len(tx.Changes) == 0 {
				t.Errorf("%d:%d is shown as %+v", number, i, tx)
			}
			all += string(Must(json.Marshal(tx))) + string(Must(json.Marshal(Must(view.Steps(t.Context(), x, "0", 0)))))
		}
		for text, want := range map[string]bool{`"SELFDESTRUCT"`: true, `"BLOCKHASH"`: true, `"codeSize":22`: true, "missingPrecompile": false} {
			if strings.Contains(all, text) != want {
				t.Errorf("block %d shows %s: %v", number, text, !want)
			}
		}
	}
}
