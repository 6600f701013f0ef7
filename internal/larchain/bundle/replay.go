package bundle

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/proof/smt"
)

// A replay runs a block's parts in order. It is also the state that the VM
// reads. The VM runs only proved code, but on values that are proved when the
// part ends, before anything comes of them. After an error it must be dropped.
type replay struct {
	head   *head
	block  *vm.Block
	tape   *smt.Reader
	blobs  []item.Blob // of the part being run
	used   int         // of those blobs
	passed body        // for the transactions whose executions are not kept
	turn   chain.Turn  // is for the part being run
}

func newReplay(h *head) *replay {
	r := &replay{head: h, tape: smt.NewReader(h.parent.StateRoot)}
	r.block = vm.NewBlock(vm.Env{ChainID: h.chainID, UnsignedID: h.unsignedID, Number: h.header.Number, Time: h.header.Time}, r)
	return r
}

// release ends the replay, and lets another use its memory.
func (r *replay) release() {
	r.block.Release()
	r.tape.Release()
}

// run runs the part of transaction index, which must use all of its tape and blobs.
// It returns the execution only if that is to be kept.
func (r *replay) run(index int, part item.Part, keep bool) (*vm.Execution, error) {
	defer r.turn.End()
	data := codec.NewReader(part.Data)
	memory := &r.passed
	if keep {
		memory = new(body)
	}
	tx := memory.read(data)
	if err := data.Err(); err != nil {
		return nil, err
	}
	if tx.Hash() != r.head.txHashes[index] {
		return nil, errors.New("the body has another hash")
	}
	r.tape.Load(data.Rest())
	r.blobs, r.used = part.Blobs, 0
	x, receipt, err := r.apply(tx, keep)
	if errors.Is(err, vm.ErrUnsignedID) { // false values may have led there, and that is still a lie
		return nil, cmp.Or(r.tape.Prove(), error(unsupported{err}))
	} else if err != nil { // or have made the run so long that it was halted
		return nil, cmp.Or(r.tape.Prove(), err)
	}
	if err := r.tape.Finish(); err != nil {
		return nil, err
	}
	if r.used < len(r.blobs) {
		return nil, fmt.Errorf("%d blobs came, and only %d are needed", len(r.blobs), r.used)
	}
	if receipt != r.head.receiptHashes[index] {
		return nil, errors.New("replay gives another receipt")
	}
	return x, nil
}

// unsupported is an [item.ErrUnsupported] in words of its own.
type unsupported struct{ error }

func (unsupported) Is(target error) bool { return target == item.ErrUnsupported }

func (r *replay) apply(tx *larchain.Transaction, keep bool) (x *vm.Execution, receipt larchain.Hash, err error) {
	if !keep {
		receipt, err = r.block.Pass(tx)
	} else if x, err = r.block.Apply(tx); err == nil {
		receipt = x.Receipt.Hash()
	}
	return x, receipt, err
}

// finish checks the block's outcome, once every part has run.
func (r *replay) finish(v Verifier) error {
	if r.block.GasUsed() != r.head.header.GasUsed {
		return errors.New("replay uses another amount of gas")
	}
	if v.forHolder {
		return nil
	}
	root, err := r.tape.Root(TreeWrites(r.block.Writes()))
	if err == nil && root != r.head.header.StateRoot {
		return errors.New("replay gives another state root")
	}
	return err
}

func (r *replay) Value(key larchain.Key) ([]byte, error) { return r.tape.Get(smt.Path(key.Path())) }

func (r *replay) Code(hash larchain.Hash) (*vm.Code, error) {
	if err := r.tape.Prove(); err != nil {
		return nil, err
	}
	if r.used == len(r.blobs) {
		return nil, fmt.Errorf("code %v is missing", hash)
	}
	blob := r.blobs[r.used]
	if want := item.BlobHash(hash); blob.Hash() != want {
		return nil, &item.WrongBlobError{Index: r.used, Want: want}
	}
	r.used++
	return blob.Note(func() any { return vm.NewCode(hash, blob.Bytes()) }).(*vm.Code), nil
}
