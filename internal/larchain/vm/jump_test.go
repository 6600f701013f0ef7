package vm

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/larchain"
)

// checkTargets compares the local search with the definition, asking in a random order.
func checkTargets(t *testing.T, code []byte, seed uint64) {
	want := make([]bool, len(code)+40)
	for pc := 0; pc < len(code); pc++ {
		want[pc] = Op(code[pc]) == JUMPDEST
		if n := int(code[pc]) - int(PUSH0); 1 <= n && n <= 32 {
			pc += n
		}
	}
	shared := NewCode(larchain.Hash{}, code)
	for _, pc := range rand.New(rand.NewPCG(seed, 0)).Perm(len(want)) {
		to := uint256.NewInt(uint64(pc))
		if NewCode(larchain.Hash{}, code).isTarget(to) != want[pc] || shared.isTarget(to) != want[pc] {
			t.Fatalf("code %x: byte %d should be a target: %v", code, pc, want[pc])
		}
		if to[1] = 1; shared.isTarget(to) || shared.targets.has(to) {
			t.Fatalf("code %x: 2^64 + %d is a target", code, pc)
		}
	}
}

func TestJumpTargets(t *testing.T) {
	for seed := range uint64(400) {
		r := rand.New(rand.NewPCG(seed, 1))
		code := bytes.Repeat([]byte{byte(JUMPDEST)}, r.IntN(700))
		for range len(code) >> r.IntN(6) {
			code[r.IntN(len(code))] = byte(PUSH0) + byte(r.IntN(35)) + 128*byte(r.IntN(8)/7)
		}
		checkTargets(t, code, seed)
	}
}

// The code is changed under the search, so a second one would show.
func TestAWrongJumpIsLookedIntoOnce(t *testing.T) {
	for _, run := range []int{101, 421} { // a start of an instruction is nearby, or is not
		code := slices.Concat(make([]byte, 100), bytes.Repeat([]byte{byte(PUSH1)}, run), []byte{byte(JUMPDEST)})
		c, to := NewCode(larchain.Hash{}, code), uint256.NewInt(uint64(len(code)-1))
		first := c.isTarget(to)
		if clear(code[:len(code)-1]); first || c.isTarget(to) {
			t.Errorf("after %d bytes of PUSH1 an operand was a target (%v), or was searched for again", run, first)
		}
	}
}

func FuzzJumpTargets(f *testing.F) {
	f.Add(bytes.Repeat([]byte{byte(PUSH32), byte(JUMPDEST), byte(JUMPDEST), byte(PUSH2)}, 150), uint64(0))
	f.Fuzz(checkTargets)
}
