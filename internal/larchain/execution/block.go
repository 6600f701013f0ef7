package execution

import (
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/bundle"
)

// BlockOf returns a verified block in the form that every chain has.
func BlockOf(b bundle.Block) chain.Block {
	out := chain.Block{Header: HeaderOf(b.Header()), TxHashes: b.TxHashes(), Stored: len(b.TxHashes()), Parts: b.Parts()}
	if out.Header.Number > 0 {
		out.Parent = HeaderOf(b.Parent())
	}
	out.Executions = make([]*chain.Execution, len(b.Executions()))
	for i, x := range b.Executions() {
		if x != nil {
			out.Executions[i] = x.Plain(out.Header.Hash)
		}
	}
	return out
}

// HeaderOf returns a header in the form that every chain has.
func HeaderOf(h larchain.Header) chain.Header {
	hash := h.Hash()
	return chain.Header{Number: h.Number, Time: h.Time, GasUsed: h.GasUsed, Hash: hash, Leaf: hash, ParentHash: h.ParentHash, StateRoot: h.StateRoot}
}
