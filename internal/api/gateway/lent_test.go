package gateway_test

import (
	"context"
	"fmt"
	"iter"
	"runtime"
	"slices"
	"testing"
	"weak"

	"github.com/larchain/tracewell/internal/api/gateway"
	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// A lender gives each execution of a search some code of its own, and counts what is still in memory at the search's end.
type lender struct {
	query.Backend
	lent, kept int
}

func (l *lender) Search(ctx context.Context, s query.Search) iter.Seq2[query.Found, error] {
	return func(yield func(query.Found, error) bool) {
		var codes []weak.Pointer[byte]
		for found, err := range l.Backend.Search(ctx, s) {
			found.Matches = slices.Clone(found.Matches)
			for i, m := range found.Matches {
				x, runner, code := *m.Execution, *vm.Of(m.Execution), make([]byte, 1<<10)
				x.Accounts = []chain.AccountAccess{{Before: chain.Account{Code: code}}}
				runner.Tx = &larchain.Transaction{Input: code}
				x.Runner, found.Matches[i].Execution, codes = &runner, &x, append(codes, weak.Make(&code[0]))
			}
			if !yield(found, err) {
				return
			}
		}
		runtime.GC()
		l.lent, l.kept = len(codes), len(slices.DeleteFunc(codes, func(p weak.Pointer[byte]) bool { return p.Value() == nil }))
	}
}

func TestAPageOfOtterscanKeepsNoCode(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		var busiest larchain.Address
		histories := p.scannedHistories(t)
		for who, txs := range histories {
			if len(txs) > len(histories[busiest]) {
				busiest = who
			}
		}
		l := &lender{Backend: p.Archive}
		answer := ask(t, gateway.New(gateway.Config{Backend: l}), fmt.Sprintf(`ots_searchTransactionsBefore "%v",0,1000`, busiest))
		if answer.Result == nil || l.lent < 8 || l.kept > 0 {
			t.Errorf("of %d executions, %d stay in memory; the answer is %.200s", l.lent, l.kept, answer.Result)
		}
	})
}
