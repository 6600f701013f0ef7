//go:build open

package bundle_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/core/vm"
)

// geth's journal keeps every write. See journal/bugs/transient-slots-filled-peers.md.
func TestRewritesOfOneSlotTakeUnderAByteForEachGas(t *testing.T) {
	if held := heldPerGas(vm.DUP1, vm.PUSH0, vm.SSTORE, vm.PUSH0, vm.PUSH0, vm.SSTORE); held > 1 {
		t.Errorf("they take %.2f", held)
	}
}
