package history

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/larchain/tracewell/internal/base/codec"
)

// A header's proof shows every node to the left of it. So an earlier header needs only its path up to one of
// those nodes, which is its ancestry proof. That depends on the two blocks alone, and on no checkpoint.

func ancestryHeight(block, later uint64) int { return bits.Len64(block^later) - 1 }

// AncestrySize returns the bytes of the proof that a block comes before a later one.
func AncestrySize(block, later uint64) int { return ancestryHeight(block, later) * tlog.HashSize }

// appendPath appends a block's lowest siblings. It reports false if lookup lacks one.
func appendPath(b []byte, block uint64, height int, lookup func(node) (tlog.Hash, bool)) ([]byte, bool) {
	for i := range height {
		h, ok := lookup(sibling(block, i))
		if !ok {
			return nil, false
		}
		b = append(b, h[:]...)
	}
	return b, true
}

// ProveAncestry returns the proof that a held item's header comes before a later block, for [Proven.VerifyAncestry]. It fails as [Log.Prove] does.
func (l *Log) ProveAncestry(block uint64, stub Stub, later uint64) ([]byte, error) {
	p, err := l.check(l.state.Load(), block, stub, true)
	if err != nil {
		return nil, err
	}
	return p.proveAncestry(later)
}

func (p placed) proveAncestry(later uint64) ([]byte, error) {
	proof, ok := appendPath(nil, p.number, ancestryHeight(p.number, later), p.lookup)
	if !ok || later <= p.number {
		return nil, fmt.Errorf("%w: the path from block %d to block %d is not here", ErrBehind, p.number, later)
	}
	return proof, nil
}

// ProveAncestry is [Log.ProveAncestry] for a header from an [Anchor] that covers the later block.
func (p Proven) ProveAncestry(later uint64) ([]byte, error) {
	return placed{p, p.under, p.lookup}.proveAncestry(later)
}

// VerifyAncestry checks that an earlier block of p's own history has a hash. Its error is [ErrInvalid].
func (p Proven) VerifyAncestry(block uint64, hash [32]byte, proof []byte) error {
	if p.under == nil || block >= p.number {
		return fmt.Errorf("%w: block %d does not follow block %d", ErrInvalid, p.number, block)
	}
	r, path := codec.NewReader(proof), make([]tlog.Hash, ancestryHeight(block, p.number))
	for i := range path {
		path[i] = r.Hash()
	}
	if want, ok := p.lookup(sibling(p.number, len(path))); !ok || r.Finish() != nil || climb(block, hash, path) != want {
		return fmt.Errorf("%w: the history of block %d has another block %d", ErrInvalid, p.number, block)
	}
	return nil
}

// ProvePath returns a header's path to one of a's peaks, for [Anchor.VerifyPath]. It reports
// false if the header was proved under a checkpoint that is too old to show that path.
func (a Anchor) ProvePath(p Proven) ([]byte, bool) {
	if p.under == nil || p.number >= a.Size() {
		return nil, false
	}
	proof := append(binary.AppendUvarint(nil, p.number), p.hash[:]...)
	return appendPath(proof, p.number, peakOver(p.number, a.Size()).height, p.lookup)
}

// VerifyAll is [Anchor.VerifyPortable] for headers that share one checkpoint. If their proofs are not [TiedToPin], or stop short
// of the pin, the newest goes to link, or is [*Unlinked] if that is nil. So no header past the pin is taken on signatures alone.
func (a Anchor) VerifyAll(headers []Proven, link func(*Unlinked) (Proven, error)) error {
	if len(headers) == 0 {
		return fmt.Errorf("%w: it has no header", ErrInvalid)
	}
	newest, err := a.VerifyPortable(slices.MaxFunc(headers, byNumber).Portable())
	if err == nil && newest.number >= a.Size() {
		if i := slices.IndexFunc(headers, showsPin(a.Size())); i >= 0 {
			return a.cp.agrees(headers[i].lookup)
		}
		err = &Unlinked{a.cp, newest, true}
	}
	short, ok := errors.AsType[*Unlinked](err)
	if !ok || link == nil {
		return err
	}
	if newest, err = link(short); err != nil {
		return err
	}
	// A link may prove no more of the checkpoint than that one header.
	for _, p := range headers {
		if p.number < newest.number {
			proof, err := p.ProveAncestry(newest.number)
			if err != nil || newest.VerifyAncestry(p.number, p.hash, proof) != nil {
				return short.forked(leaf(p.number))
			}
		}
	}
	return nil
}

// TiedToPin reports whether headers of one checkpoint can be checked against a pin of some
// size: either the pin covers them all, or the proof of one shows its last peak, and so all of them.
func TiedToPin(headers []Proven, pin uint64) bool {
	return len(headers) > 0 && (slices.MaxFunc(headers, byNumber).number < pin || slices.ContainsFunc(headers, showsPin(pin)))
}

func byNumber(a, b Proven) int { return cmp.Compare(a.number, b.number) }

func showsPin(size uint64) func(Proven) bool {
	return func(p Proven) bool {
		_, shown := p.lookup(peakOver(size-1, size))
		return shown
	}
}
