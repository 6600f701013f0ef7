package bundle

import (
	"bytes"
	"fmt"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/proof/smt"
)

// Build returns a block's bundle. It runs the block on the state that its
// parent left, with code looked up by hash. Block 0 has the zero parent, and
// needs no state.
func Build(chainID uint64, parent larchain.Header, b *larchain.Block, before smt.Tree, code func(larchain.Hash) (*vm.Code, error)) (item.Item, error) {
	number, count := b.Header.Number, len(b.Transactions)
	if count > 0 && before.Root() != parent.StateRoot {
		return item.Item{}, fmt.Errorf("building bundle %d: the state is not the parent's", number)
	}
	h := head{chainID, false, b.Header, parent, make([]larchain.Hash, count), make([]larchain.Hash, count)}
	parts := make([]item.Part, 1+count)
	state := &recorder{tape: before.NewRecorder(), code: code}
	defer state.tape.Release()
	block := vm.NewBlock(vm.Env{ChainID: chainID, Number: number, Time: b.Header.Time}, state)
	defer block.Release()
	var body []byte
	for i, tx := range b.Transactions {
		receipt, err := block.Pass(tx)
		if err != nil {
			return item.Item{}, fmt.Errorf("building bundle %d: transaction %d: %w", number, i, err)
		}
		h.txHashes[i], h.receiptHashes[i] = tx.Hash(), receipt
		body = appendBody(body[:0], tx)
		parts[1+i] = item.Part{Data: bytes.Join([][]byte{body, state.tape.Cut()}, nil), Blobs: state.blobs}
		state.blobs = nil
	}
	if err := h.check(); err != nil {
		return item.Item{}, fmt.Errorf("building bundle %d: %w", number, err)
	}
	parts[0].Data = h.encode()
	return item.Item{Key: item.BundleKey(number), Block: number, Parts: parts}, nil
}

// A recorder is the state as the builder reads it. It notes what each read will
// take from the bundle.
type recorder struct {
	tape  *smt.Recorder
	code  func(larchain.Hash) (*vm.Code, error)
	blobs []item.Blob
}

func (r *recorder) Value(key larchain.Key) ([]byte, error) {
	return r.tape.Get(smt.Path(key.Path())), nil
}

func (r *recorder) Code(hash larchain.Hash) (*vm.Code, error) {
	code, err := r.code(hash)
	if err != nil {
		return nil, err
	}
	r.blobs = append(r.blobs, item.NewBlob(code.Bytes()))
	return code, nil
}

// TreeWrites returns writes to the state as writes to its tree.
func TreeWrites(writes []larchain.Write) []smt.Write {
	out := make([]smt.Write, len(writes))
	for i, w := range writes {
		out[i] = smt.Write{Path: smt.Path(w.Key.Path()), Value: w.Value}
	}
	return out
}

// A Size says what the bytes of a bundle are, its code aside.
type Size struct{ Head, Transactions, Tape int }

// Measure returns the size of a bundle that was built or verified.
func Measure(it item.Item) Size {
	size := Size{Head: len(it.Parts[0].Data)}
	for _, p := range it.Parts[1:] {
		r := codec.NewReader(p.Data)
		new(body).read(r)
		size.Transactions += len(p.Data) - r.Len()
		size.Tape += r.Len()
	}
	return size
}
