package bundle_test

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/larchain/vm/vmtest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/proof/smt"
)

// feedLate checks a block up to a part of which the first tick finds that the time is up.
func feedLate(t *testing.T, header larchain.Header, before []item.Part, part item.Part) error {
	t.Helper()
	var late error
	check, err := bundle.Verifier{Halt: func() error { return late }}.Open(item.BundleKey(header.Number), proven(header), before[0])
	for i := 1; err == nil && i < len(before); i++ {
		err = check.Feed(before[i])
	}
	if err != nil {
		t.Fatal(err)
	}
	late = context.DeadlineExceeded
	return check.Feed(part)
}

func changed(part item.Part, at int) item.Part {
	part.Data = bytes.Clone(part.Data)
	part.Data[at] ^= 1
	return part
}

func TestADeadlineInsideACheckHidesNoLie(t *testing.T) {
	for i, part := range tour.Bundle.Parts[1:] {
		before := tour.Bundle.Parts[:1+i]
		if err := feedLate(t, tour.Header, before, part); err != nil && !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("the true part %d gives %v", 1+i, err)
		}
		for at := 0; at < len(part.Data); at += 7 {
			if err := feedLate(t, tour.Header, before, changed(part, at)); !errors.Is(err, item.ErrInvalid) {
				t.Fatalf("part %d, with byte %d of %d changed, gives %v", 1+i, at, len(part.Data), err)
			}
		}
	}
}

// spinning returns a block whose one transaction reads its sender's account, and then loops until its gas ends.
func spinning(t *testing.T) (larchain.Header, []item.Part) {
	t.Helper()
	sender, state := larchain.Address{1}, vm.NewMemoryState()
	funds := larchain.Write{Key: larchain.AccountKey(sender), Value: larchain.Account{Balance: *uint256.NewInt(1000)}.Value()}
	state.Put(funds.Key, funds.Value)
	tree := smt.Tree{}.Update(bundle.TreeWrites([]larchain.Write{funds}))
	tx := &larchain.Transaction{From: sender, Gas: 5_000_000, Input: vmtest.Asm(vm.JUMPDEST, 0, vm.JUMP)}
	run := vm.NewBlock(vm.Env{Number: 1}, state)
	x, err := run.Apply(tx)
	if err != nil {
		t.Fatal(err)
	}
	parent := larchain.Header{Rules: larchain.Rules, StateRoot: tree.Root()}
	h := larchain.Header{
		Rules: larchain.Rules, Number: 1, TxCount: 1, TxRoot: tx.Hash(), ReceiptRoot: x.Receipt.Hash(), GasUsed: x.Receipt.GasUsed,
		ParentHash: parent.Hash(), StateRoot: tree.Update(bundle.TreeWrites(run.Writes())).Root(),
	}
	it, err := bundle.Build(larchain.DefaultChainID, parent, &larchain.Block{Header: h, Transactions: []*larchain.Transaction{tx}}, tree, state.Code)
	if err != nil {
		t.Fatal(err)
	}
	return h, it.Parts
}

// A false value could itself be why the run is so long.
func TestALongRunIsHaltedWithAVerdictOnWhatItHasRead(t *testing.T) {
	header, parts := spinning(t)
	if err := feedLate(t, header, parts[:1], parts[1]); !errors.Is(err, context.DeadlineExceeded) || errors.Is(err, item.ErrInvalid) {
		t.Errorf("the true part gives %v", err)
	}
	for at := range parts[1].Data {
		if err := feedLate(t, header, parts[:1], changed(parts[1], at)); !errors.Is(err, item.ErrInvalid) {
			t.Errorf("with byte %d of %d changed, it gives %v", at, len(parts[1].Data), err)
		}
	}
}
