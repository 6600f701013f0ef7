//go:build open

package gateway_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/larchain/vm/vmtest"
)

func TestARecordOfTheGasLeftBehindAFixedLimitNeedsLittleGas(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		outer, inner := larchain.Address{0xa1}, larchain.Address{0xa2}
		answer := ask(t, p.full, fmt.Sprintf(`eth_estimateGas {"to":"%v"},"0x3",{"%[1]v":{"code":"%v"},"%v":{"code":"%v"}}`,
			outer, larchain.Bytes(vmtest.Asm(0, 0, 0, 0, 0, inner, 5_000_000, vm.CALL)), inner, larchain.Bytes(vmtest.Asm(vm.GAS, 0, vm.SSTORE))))
		var estimate larchain.Quantity
		if must(t, json.Unmarshal([]byte(answer.String()), &estimate)); estimate > 50_000 {
			t.Errorf("the estimate is %d", estimate)
		}
	})
}
