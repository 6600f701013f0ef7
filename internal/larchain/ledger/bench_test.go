package ledger

import (
	"testing"

	"github.com/larchain/tracewell/internal/larchain"
)

// BenchmarkJump reaches block 2,000,000 and its state tree. Run it with -cpu 1 for a small machine.
func BenchmarkJump(b *testing.B) {
	for b.Loop() {
		l := start(b, Config{Seed: 1})
		if err := l.Skip(b.Context(), 2_000_000); err != nil {
			b.Fatal(err)
		}
		state := l.State()
		state.Tree()
		b.ReportMetric(float64(len(state.values)), "keys")
	}
}

// BenchmarkBlock gives the cost of getting past one block in each of three ways.
func BenchmarkBlock(b *testing.B) {
	genesis := start(b, Config{Seed: 1})
	state := genesis.State()
	b.Run("model", func(b *testing.B) {
		if err := genesis.Clone().Skip(b.Context(), uint64(b.N)); err != nil {
			b.Fatal(err)
		}
	})
	b.Run("encode", func(b *testing.B) {
		for l := genesis.Clone(); b.Loop(); {
			l.Next()
		}
	})
	b.Run("execute", func(b *testing.B) {
		for l, executed := genesis.Clone(), newState(state); b.Loop(); {
			txs := l.Next()
			block, _ := Execute(larchain.DefaultChainID, l.Number(), executed, txs)
			executed.commit(block.Writes, block.Deployed)
		}
	})
}
