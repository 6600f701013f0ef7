package tracer

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/larchain/vm/vmtest"
)

func TestParitysListHasParitysNameForEachFailure(t *testing.T) {
	const static = "Mutable Call In Static Context"
	viewed := func(code []byte) [][]byte {
		return [][]byte{asm(0, 0, 0, 0, vmtest.Address(2), vm.GAS, vm.STATICCALL), code}
	}
	created := func(init []byte) [][]byte { return [][]byte{asm(vmtest.Store(init), len(init), 0, 0, vm.CREATE)} }
	create2 := asm(0, 0, 0, 0, vm.CREATE2)
	for name, c := range map[string]struct {
		codes [][]byte
		want  string
	}{
		"a store in a static call":    {viewed(asm(1, 0, vm.SSTORE)), static},
		"a payment in a static call":  {viewed(vmtest.Call(vmtest.Address(3), 1)), static},
		"a log in a static call":      {viewed(asm(0, 0, vm.LOG0)), static},
		"a creation in a static call": {viewed(asm(0, 0, 0, vm.CREATE)), static},
		"code that is too long":       {created(asm(larchain.MaxCodeSize+1, 0, vm.RETURN)), "Out of gas"},
		"init code that is too long":  {[][]byte{asm(larchain.MaxInitCodeSize+1, 0, 0, vm.CREATE)}, "Out of gas"},
		"code that starts with 0xef":  {created(vmtest.Deployer([]byte{0xef})), "Invalid code"},
		"an address that is taken":    {[][]byte{asm(create2, create2)}, "Out of gas"},
		"a revert":                    {viewed(asm(0, 0, vm.REVERT)), "Reverted"},
		"a bad jump":                  {viewed(asm(1, vm.JUMP)), "Bad jump destination"},
		"an empty stack":              {viewed(asm(vm.POP)), "Stack underflow"},
	} {
		var text bytes.Buffer
		if err := WriteParity(t.Context(), &text, []*chain.Execution{execute(t, c.codes...).Plain(chain.Hash{})}); err != nil {
			t.Fatal(err)
		}
		var frames []struct{ Error string }
		if err := json.Unmarshal(text.Bytes(), &frames); err != nil || frames[len(frames)-1].Error != c.want {
			t.Errorf("%s: got %v and %v, want %q", name, frames, err, c.want)
		}
	}
}
