package gateway_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"regexp"
	"sort"
	"testing"

	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/larchain/vm/vmtest"
)

func TestWithItsEstimateACallDoesWhatItDoesWithAmpleGas(t *testing.T) {
	longtest.Skip(t)
	withPair(t, func(t *testing.T, p pair) {
		outer, inner, asm := larchain.Address{0xa1}, larchain.Address{0xa2}, vmtest.Asm
		try := asm(0, 0, 0, 0, 0, inner, vm.GAS, vm.CALL)
		store, hash := asm(1, 0, vm.SSTORE), asm(60_000, 0, vm.KECCAK256)
		work := bytes.Repeat(asm(hash, vm.POP), 300)
		figures := regexp.MustCompile(`"gas(Used)?":"\w+"`)
		for name, c := range map[string]struct {
			outer, inner []byte
		}{
			"a caught write":                                   {outer: try, inner: store},
			"a caught log":                                     {outer: try, inner: asm(4000, 0, vm.LOG0)},
			"a caught call that is pure":                       {outer: try, inner: hash},
			"a caught revert":                                  {outer: try, inner: asm(hash, 0, 0, vm.REVERT)},
			"a call that burns its gas":                        {outer: try, inner: asm(vm.INVALID)},
			"a write after such a call":                        {outer: asm(try, store), inner: asm(vm.INVALID)},
			"a read after a failure":                           {outer: asm(try, vm.SLOAD), inner: asm(store, hash, 400_000, vm.MLOAD)},
			"a test of the gas left":                           {outer: asm(100_000, vm.GAS, vm.GT, 1, vm.ADD, 0, vm.SSTORE)},
			"a record of the gas left":                         {outer: asm(vm.GAS, 0, vm.SSTORE)},
			"a rounded record":                                 {outer: asm(1000, vm.GAS, vm.DIV, 0, vm.MSTORE, 32, 0, vm.LOG0)},
			"a record after a call that burns its gas":         {outer: asm(try, vm.GAS, 0, 0, vm.LOG1), inner: asm(vm.INVALID)},
			"a record after an endless loop":                   {outer: asm(try, vm.GAS, 0, 0, vm.LOG1), inner: asm(vm.JUMPDEST, hash, vm.POP, 0, vm.JUMP)},
			"a slot named after the gas left":                  {outer: asm(1, vm.GAS, vm.SSTORE)},
			"a record less its remainder":                      {outer: asm(vm.GAS, 100, vm.DUP1+1, vm.MOD, vm.SWAP1, vm.SUB, 0, vm.SSTORE)},
			"a field of a slot named after the gas":            {outer: asm(vm.GAS, vm.DUP1, vm.SLOAD, 255, vm.NOT, vm.AND, 1, vm.OR, vm.SWAP1, vm.SSTORE)},
			"a record behind a low limit":                      {outer: asm(0, 0, 0, 0, 0, inner, 500, vm.CALL), inner: asm(vm.GAS, 0, 0, vm.MSTORE)},
			"two records, one behind a limit":                  {outer: asm(vm.GAS, 0, 0, vm.LOG1, 0, 0, 0, 0, 0, inner, 5_000_000, vm.CALL), inner: asm(vm.GAS, 0, 0, vm.LOG1)},
			"a record less another's remainder":                {outer: asm(100, vm.GAS, vm.MOD, vm.GAS, vm.SUB, 0, vm.SSTORE)},
			"a record less its low bits":                       {outer: asm(vm.GAS, vm.DUP1, 255, vm.AND, vm.SWAP1, vm.SUB, 0, vm.SSTORE)},
			"a record after much work":                         {outer: asm(work, vm.GAS, 0, 0, vm.LOG1)},
			"a record before a burnt call and work":            {outer: asm(vm.GAS, 0, 0, vm.LOG1, 0, 0, 0, 0, 0, inner, 2300, vm.CALL, work), inner: asm(0, 0, vm.MSTORE, store)},
			"a record, work, and a call with a computed limit": {outer: asm(vm.GAS, 0, 0, vm.LOG1, work, 0, 0, 0, 0, 0, inner, 64, vm.GAS, vm.DIV, vm.GAS, vm.SUB, vm.CALL)},
			"a load that the gas left chooses":                 {outer: asm(7, 1, vm.SSTORE, 20_000_000, vm.GAS, vm.DIV, vm.SLOAD, 0, 0, vm.LOG1)},
		} {
			overrides := fmt.Sprintf(`{"%v":{"code":"%v"},"%v":{"code":"%v"}}`, outer, larchain.Bytes(c.outer), inner, larchain.Bytes(c.inner))
			conduct := func(gas int) string {
				return figures.ReplaceAllString(ask(t, p.full, fmt.Sprintf(`debug_traceCall {"to":"%v","gas":"%#x"},"0x3",{"stateOverrides":%s,"tracer":"muxTracer",`+
					`"tracerConfig":{"callTracer":{"withLog":true},"prestateTracer":{"diffMode":true}}}`, outer, gas, overrides)).String(), "")
			}
			var estimate larchain.Quantity
			must(t, json.Unmarshal([]byte(p.same(t, fmt.Sprintf(`eth_estimateGas {"to":"%v"},"0x3",%s`, outer, overrides)).String()), &estimate))
			ample := conduct(larchain.MaxTransactionGas)
			least := sort.Search(larchain.MaxTransactionGas, func(gas int) bool { return conduct(gas) == ample })
			if got := conduct(int(estimate)); got != ample || int(estimate) > least+least/64 {
				t.Errorf("%s: the estimate is %d, and the least is %d. It gives\n%s, and ample gas\n%s", name, estimate, least, got, ample)
			}
		}
	})
}

// Each contract keeps a record of the gas left, or a choice by it, where other gas would give another.
func TestACallRecordsWithItsEstimateWhatItDoesWithAmpleGas(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		outer, inner, asm := larchain.Address{0xa1}, larchain.Address{0xa2}, vmtest.Asm
		show := asm(0, vm.MSTORE, 32, 0, vm.RETURN)
		table := asm(vm.GAS, 0, vm.MSTORE, vm.GAS, 128, vm.SHL, 32, vm.MSTORE, 32, 2, 20_000, vm.GAS, vm.DIV, vm.MOD, vm.MUL, vm.MLOAD)
		for _, word := range [][]byte{asm(vm.GAS), asm(1000, vm.GAS, vm.DIV), table} {
			for _, limit := range []any{vm.GAS, 5_000_000} {
				for less := range 64 { // an inner call gets 63 64ths, so for one limit in 64 it does not notice one gas less
					call := fmt.Sprintf(`"to":"%v"},"0x3",{"%[1]v":{"code":"%v"},"%v":{"code":"%v"}}`,
						outer, larchain.Bytes(asm(32, 0, 0, 0, 0, inner, limit, vm.CALL, 32, 0, vm.RETURN)), inner, larchain.Bytes(asm(word, show)))
					ample := fmt.Sprintf(`{"gas":"%#x",%s`, 10_000_000-less, call)
					estimate := ask(t, p.full, `eth_estimateGas `+ample)
					if got, want := ask(t, p.full, fmt.Sprintf(`eth_call {"gas":%v,%s`, estimate, call)), ask(t, p.full, `eth_call `+ample); got.String() != want.String() {
						t.Fatalf("%x: the estimate %v gives %v, and ample gas %v", word, estimate, got, want)
					}
				}
			}
		}
	})
}

func TestAnEstimateKeepsAChoiceByTheGasLeft(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		asm, random := vmtest.Asm, rand.New(rand.NewPCG(3, 4))
		choices := [][]byte{asm(vm.GAS, 0x3000, vm.AND), asm(1000, 1_000_000, vm.GAS, vm.DIV, vm.MOD)}
		for _, outcomes := range []int{3, 4, 10, 100, 256} {
			choices = append(choices, asm(outcomes, 20_000, vm.GAS, vm.DIV, vm.MOD))
		}
		choices = append(choices, asm(bytes.Repeat(asm(60_000, 0, vm.KECCAK256, vm.POP), 300), 2_000_000, vm.GAS, vm.DIV)) // after much work
		for range 20 {
			source := [][]byte{asm(1+random.IntN(50_000), vm.GAS, vm.DIV), asm(vm.GAS, 0, vm.MSTORE, 32, 0, vm.KECCAK256)}[random.IntN(2)]
			choices = append(choices, asm(2+random.IntN(60), source, vm.MOD, 1+random.IntN(1<<30), vm.MUL))
		}
		for _, choice := range choices {
			// The others pack it below a record.
			for _, word := range [][]byte{choice, asm(choice, vm.GAS, 128, vm.SHL, vm.OR), asm(choice, 8, vm.SHL, vm.GAS, 128, vm.SHL, vm.ADD)} {
				call := fmt.Sprintf(`"to":"%v"},"0x3",{"%[1]v":{"code":"%v"}}`, larchain.Address{0xa1}, larchain.Bytes(asm(word, 0, vm.MSTORE, 32, 0, vm.RETURN)))
				estimate := ask(t, p.full, `eth_estimateGas {`+call)
				if got, want := ask(t, p.full, fmt.Sprintf(`eth_call {"gas":%v,%s`, estimate, call)).String(), ask(t, p.full, `eth_call {`+call).String(); got != want {
					t.Errorf("%x: the estimate %v gives %v, and ample gas %v", word, estimate, got, want)
				}
			}
		}
	})
}

// Each contract loads the slot that the gas left names, and lets its word show. That slot is full where little gas is left.
func TestAnEstimateRestsOnNoGuessAtASlot(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		asm := vmtest.Asm
		load, fill, show := asm(20_000, vm.GAS, vm.DIV, vm.DUP1, vm.SLOAD), asm(1, vm.OR, vm.SWAP1, vm.SSTORE), asm(0, vm.MSTORE, 32, 0, vm.RETURN)
		for name, code := range map[string][]byte{
			"at once":                asm(load, show),
			"by a copy":              asm(load, vm.DUP1, vm.SWAP1+1, vm.SWAP1, fill, show),
			"by a second load":       asm(load, vm.DUP1+1, vm.SWAP1, fill, vm.SLOAD, show),
			"in a slot that is read": asm(load, 1, vm.OR, 999, vm.SSTORE, 999, vm.SLOAD, show),
		} {
			full := ""
			for slot := range 8 {
				full += fmt.Sprintf(`,"0x%064x":"0x%064x"`, slot, 6)
			}
			call := fmt.Sprintf(`"to":"%v"},"0x3",{"%[1]v":{"code":"%v","state":{%s}}}`, larchain.Address{0xa1}, larchain.Bytes(code), full[1:])
			estimate := ask(t, p.full, `eth_estimateGas {`+call)
			if got, want := ask(t, p.full, fmt.Sprintf(`eth_call {"gas":%v,%s`, estimate, call)), ask(t, p.full, `eth_call {`+call); got.String() != want.String() {
				t.Errorf("%s: the estimate %v gives %v, and ample gas %v", name, estimate, got, want)
			}
		}
	})
}

// Each contract returns how many of its tests of the gas left have passed, alone or packed beside a record.
func TestAnEstimatePassesTheSameTestsOfTheGasLeft(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		asm, random := vmtest.Asm, rand.New(rand.NewPCG(1, 2))
		for range 60 {
			code, highest := asm(0), 0
			for range 1 + random.IntN(3) {
				limit := 1000 << random.IntN(14)
				highest = max(highest, limit)
				code = asm(code, [][]byte{
					asm(limit, vm.GAS, vm.GT),
					asm(vm.GAS, limit, vm.SUB, 255, vm.SHR),
					asm(vm.GAS, limit, vm.SUB, 0, vm.BYTE, 1, vm.AND),
				}[random.IntN(3)], vm.ADD)
			}
			if random.IntN(2) == 0 {
				code, highest = asm(code, vm.GAS, 8, vm.SHL, vm.OR), larchain.MaxTransactionGas
			}
			call := fmt.Sprintf(`"to":"%v"},"0x3",{"%[1]v":{"code":"%v"}}`, larchain.Address{0xa1}, larchain.Bytes(asm(code, 0, vm.MSTORE, 32, 0, vm.RETURN)))
			outcome := func(gas larchain.Quantity) byte {
				var word larchain.Hash
				must(t, json.Unmarshal([]byte(ask(t, p.full, fmt.Sprintf(`eth_call {"gas":"%#x",%s`, uint64(gas), call)).String()), &word))
				return word[31]
			}
			var estimate larchain.Quantity
			must(t, json.Unmarshal([]byte(ask(t, p.full, `eth_estimateGas {`+call).String()), &estimate))
			if got, want := outcome(estimate), outcome(larchain.MaxTransactionGas); got != want || int(estimate) > (highest+23_000)*65/64 {
				t.Errorf("%x tests up to %d gas. Its estimate is %d, and gives %d, where ample gas gives %d", code, highest, estimate, got, want)
			}
		}
	})
}

// Each contract computes a choice by the gas left, and logs one word that is made of it and a record.
func TestAChoiceThatIsComputedIntoARecordIsKept(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		asm, to := vmtest.Asm, larchain.Address{0xa1}
		for _, choice := range [][]byte{asm(7, 20_000, vm.GAS, vm.DIV, vm.MOD), asm(vm.GAS, 0x3000, vm.AND), asm(vm.GAS, 100_000, vm.SUB, 255, vm.SHR)} {
			for name, mix := range map[string][]byte{
				"multiplied and added": asm(1<<40, vm.MUL, vm.GAS, vm.ADD),
				"added below":          asm(vm.GAS, 1_000_000, vm.MUL, vm.ADD),
				"subtracted":           asm(vm.GAS, 128, vm.SHL, vm.SUB),
				"flipped in":           asm(vm.GAS, 128, vm.SHL, vm.XOR),
				"as a factor":          asm(1, vm.ADD, vm.GAS, vm.MUL),
				"as a divisor":         asm(1, vm.ADD, vm.GAS, 128, vm.SHL, vm.DIV),
				"as a modulus":         asm(40, vm.SHL, 0, vm.NOT, vm.SUB, vm.GAS, vm.NOT, 0, vm.ADDMOD),
				"by way of storage":    asm(0, vm.TSTORE, vm.GAS, 128, vm.SHL, 0, vm.TLOAD, vm.ADD),
			} {
				call := func(rest ...any) string {
					return fmt.Sprintf(`"to":"%v"},"0x3",{"%[1]v":{"code":"%v"}}`, to, larchain.Bytes(asm(choice, asm(rest...))))
				}
				estimate, show := ask(t, p.full, `eth_estimateGas {`+call(mix, 0, 0, vm.LOG1)), call(0, vm.MSTORE, 32, 0, vm.RETURN)
				if got, want := ask(t, p.full, fmt.Sprintf(`eth_call {"gas":%v,%s`, estimate, show)), ask(t, p.full, `eth_call {`+show); got.String() != want.String() {
					t.Errorf("%x, %s: the estimate %v chooses %v, and ample gas %v", choice, name, estimate, got, want)
				}
			}
		}
	})
}
