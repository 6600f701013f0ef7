package evidence

import (
	"context"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// keysOfSearch returns the keys that the first writer of format 2 proved for an estimate: all that
// were read in its search for gas with which the call succeeds. Its files must stay valid, so these steps are fixed.
func (c StateClaim) keysOfSearch(ctx context.Context, blocks query.Backend, ample *vm.Execution) (keys []larchain.Key, err error) {
	used := ample.Receipt.GasUsed
	short, enough, gas := used-1, ample.Tx.Gas, ample.Tx.Gas
	for step := uint64(1); ; step = max(2*step, used/64) {
		call := *c.Question.Call
		call.Gas = new(larchain.Quantity(gas))
		answer, err := query.Prove(ctx, claimed{blocks, c}, query.Question{Block: c.Question.Block, Call: &call})
		if err != nil {
			return nil, err
		}
		if keys = append(keys, answer.Keys...); answer.Invalid == nil && answer.Execution.Err == nil {
			enough = gas
		} else {
			short = gas
		}
		if enough-short <= enough/64+1 {
			return keys, nil
		}
		gas = min((short+enough)/2, short+step)
	}
}
