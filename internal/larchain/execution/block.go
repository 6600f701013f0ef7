package execution

import (
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/larchain/bundle"
)

// BlockOf returns a verified block in the form that every chain has.
func BlockOf(b bundle.Block) chain.Block {
	out := chain.Block{Header: b.Header().Plain(), TxHashes: b.TxHashes(), Stored: len(b.TxHashes()), Parts: b.Parts()}
	if out.Header.Number > 0 {
		out.Parent = b.Parent().Plain()
	}
	out.Executions = make([]*chain.Execution, len(b.Executions()))
	for i, x := range b.Executions() {
		if x != nil {
			out.Executions[i] = x.Plain(out.Header.Hash)
		}
	}
	return out
}
