package calltree

import (
	"reflect"
	"testing"

	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/larchain/vm/vmtest"
)

func TestPagesOfAnySizeGiveTheSameFrames(t *testing.T) {
	noTick := func(int, int) error { return nil }
	for seed := range uint64(60) {
		before, txs := vmtest.Random(seed)
		block := vm.NewBlock(vm.Env{}, before)
		for _, tx := range txs {
			x, err := block.Apply(tx)
			if err != nil {
				t.Fatal(err)
			}
			var want []*Frame
			for _, limit := range []int{maxTreeSize, 1, 700, 2000} {
				var got []*Frame
				for more := true; more && len(got) < 20; {
					p := &page{first: len(got), limit: limit}
					if err := p.fill(x.Plain(chain.Hash{}), noTick); err != nil || p.size > limit && len(p.frames) > 1 {
						t.Fatalf("seed %d: a page of %d frames and %d bytes: %v", seed, len(p.frames), p.size, err)
					}
					got, more = append(got, p.frames...), p.full
				}
				if got = got[:min(len(got), 20)]; want == nil {
					want = got
				} else if !reflect.DeepEqual(got, want) {
					t.Fatalf("seed %d: pages of %d bytes give other frames", seed, limit)
				}
			}
		}
	}
}
