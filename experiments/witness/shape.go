package main

import (
	"context"
	"io"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/larchain/tracer"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/proof/smt"
)

func reportShape(samples []sample, code codeSet) {
	var blocks, traces, cpu table
	for i := range samples {
		s := &samples[i]
		size, w := bundle.Measure(s.bundle), witnessOf(s)
		m := w.multiproof()
		blocks.addKB("head", size.Head)
		blocks.addKB("transactions, as they are hashed", len((&larchain.Block{Header: s.header, Transactions: s.txs}).Append(nil))-len(s.header.Append(nil)))
		blocks.addKB("transactions, packed", size.Transactions)
		blocks.addKB("tape", size.Tape)
		blocks.addKB("multiproof", m.size())
		blocks.addKB("multiproof without paths", m.size()-m.suppliable)
		if i%8 == 0 && len(s.txHashes) > 0 {
			cpu.time("check the whole tape", w.read)
			cpu.time("check the whole multiproof", func() { check(m.verify(s.parent.StateRoot)) })
			cpu.time("verify the whole bundle", func() { replay(s, s.bundle.Parts) })
			middle := s.bundle.Parts[:2+len(s.txHashes)/2]
			cpu.time("verify to the middle", func() { replay(s, middle) })
			cpu.time("unpack code to the middle", func() {
				for _, blob := range blobsOf(middle) {
					must(item.Unpack(code[blob.Hash()].packed))
				}
			})
			x, calls := replay(s, middle).Executions()[len(middle)-2], must(tracer.New("callTracer", nil))
			cpu.time("trace the middle transaction", func() { check(calls.Write(context.Background(), io.Discard, s.header.Hash(), x)) })
		}
	}
	requests(samples, func(s *sample, prefix []item.Part) {
		traces.addKB("whole, no code", dataSize(s.bundle.Parts))
		traces.addKB("prefix, no code", dataSize(prefix))
		traces.addKB("whole, with code", dataSize(s.bundle.Parts)+code.packedSize(s.bundle.Parts))
		traces.addKB("prefix, with code", dataSize(prefix)+code.packedSize(prefix))
	})
	blocks.print("KB in a block")
	traces.print("KB for a trace")
	cpu.print("ms of one core")
}

func dataSize(parts []item.Part) (n int) {
	for _, p := range parts {
		n += len(p.Data)
	}
	return n
}

func replay(s *sample, parts []item.Part) bundle.Block {
	c := must(bundle.Verifier{}.Open(s.bundle.Key, s.proven, parts[0]))
	for _, p := range parts[1:] {
		check(c.Feed(p))
	}
	b, _ := bundle.Replayed(c)
	return b
}

// A witness is a block's tape, and the touches that read it.
type witness struct {
	root    smt.Hash
	tape    []byte
	touches []smt.Path
}

func witnessOf(s *sample) witness {
	w := witness{root: s.parent.StateRoot}
	state := &tapeState{tape: smt.NewReader(w.root)}
	block := vm.NewBlock(vm.Env{Number: s.header.Number, Time: s.header.Time}, state)
	for i, p := range s.bundle.Parts[1:] {
		body := bundle.Measure(item.Item{Parts: []item.Part{{}, p}}).Transactions
		tx, stretch := s.txs[i], p.Data[body:]
		w.tape = append(w.tape, stretch...)
		state.tape.Load(stretch)
		state.blobs = p.Blobs
		must(block.Apply(tx))
	}
	for _, key := range block.Reads() {
		w.touches = append(w.touches, smt.Path(key.Path()))
	}
	return w
}

// A tapeState is the state in an honest bundle. Replaying on it gives the order of touches.
type tapeState struct {
	tape  *smt.Reader
	blobs []item.Blob
}

func (s *tapeState) Value(key larchain.Key) ([]byte, error) { return s.tape.Get(smt.Path(key.Path())) }

func (s *tapeState) Code(hash larchain.Hash) (*vm.Code, error) {
	next := s.blobs[0]
	s.blobs = s.blobs[1:]
	return vm.NewCode(hash, next.Bytes()), nil
}

func (w witness) read() {
	r := smt.NewReader(w.root)
	r.Load(w.tape)
	for _, path := range w.touches {
		must(r.Get(path))
	}
	check(r.Finish())
}

func (w witness) multiproof() (m multiproof) {
	if len(w.touches) == 0 {
		return m
	}
	root, tape := &node{kind: inner}, codec.NewReader(w.tape)
	for _, path := range w.touches {
		root.open(path, tape)
	}
	check(tape.Finish())
	m.write(root)
	return m
}
