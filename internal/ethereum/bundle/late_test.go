package bundle_test

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/ethereum/bundle"
	. "github.com/larchain/tracewell/internal/ethereum/ethereumtest" //nolint:revive // its words are these tests'
	"github.com/larchain/tracewell/internal/proof/item"
)

func TestADeadlineInsideACheckHidesNoLie(t *testing.T) {
	n := tour()
	feedLate := func(index int, part item.Part) error {
		var late error
		check := open(bundle.Verifier{Rules: n.Rules, Options: chain.Options{Halt: func() error { return late }}}, n, Prague, index)
		late = context.DeadlineExceeded
		return check.Feed(part)
	}
	whole := 0
	for i, part := range n.Blocks[Prague].Bundle.Parts[1:] {
		err := feedLate(1+i, part)
		if errors.Is(err, context.DeadlineExceeded) { // a long run is still halted
			continue
		} else if whole++; err != nil {
			t.Fatalf("the true part %d gives %v", 1+i, err)
		}
		for _, at := range []int{0, len(part.Data) / 2, len(part.Data) - 1} {
			lie := item.Part{Data: bytes.Clone(part.Data), Blobs: part.Blobs}
			lie.Data[at] ^= 1
			if err := feedLate(1+i, lie); !errors.Is(err, item.ErrInvalid) {
				t.Errorf("part %d, with byte %d of %d changed, gives %v", 1+i, at, len(part.Data), err)
			}
		}
	}
	if parts := len(n.Blocks[Prague].Bundle.Parts) - 1; 2*whole < parts {
		t.Errorf("only %d of %d checks came to their ends", whole, parts)
	}
}
