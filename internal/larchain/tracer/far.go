package tracer

import (
	"maps"
	"slices"

	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// isFar reports whether geth's tracers pass over the data of a step that is paid for: they do if it
// ends over 1 MiB past memory. They see only 64 bits of its offset, which can have more if its size is 0.
func isFar(s *vm.Step, offset, size *uint256.Int) bool {
	return offset.Uint64()+size.Uint64() > uint64(len(s.Memory))+1<<20
}

// withoutFarCreations drops the accounts that only a CREATE2 of far code touched, since geth's prestateTracer misses them.
func withoutFarCreations(w *writer, x *vm.Execution, accounts []touched) []touched {
	// Far code is all zeros or nothing, so it deploys none. Few transactions have such an account, and need this run.
	suspects := map[larchain.Address]bool{}
	for _, a := range accounts {
		if a.CodeAfter == nil && a.Address != x.Tx.From && (a.After.Nonce == 1 || a.Before == a.After) {
			suspects[a.Address] = true
		}
	}
	if x.Calls == 1 || len(suspects) == 0 {
		return accounts
	}
	created, far := map[larchain.Address]bool{}, false
	err := x.Rerun(vm.Hooks{
		Tick: w.tick,
		Enter: func(c *vm.Call) error {
			if far {
				created[c.To] = true
			} else {
				delete(suspects, c.To)
			}
			return nil
		},
		Step: func(s *vm.Step) error {
			top, paid := len(s.Stack)-1, s.Err == nil
			far = paid && s.Op == vm.CREATE2 && isFar(s, &s.Stack[top-1], &s.Stack[top-2])
			if paid && (readsCode(s.Op) || s.Op == vm.BALANCE) {
				delete(suspects, s.Stack[top].Bytes20())
			}
			return nil
		},
	})
	if w.fail(err) != nil {
		return nil
	}
	maps.DeleteFunc(created, func(a larchain.Address, _ bool) bool { return !suspects[a] })
	return slices.DeleteFunc(accounts, func(a touched) bool { return created[a.Address] })
}
