package history

import (
	"encoding/binary"
	"fmt"
	"math/bits"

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

// VerifyAll checks, with a as the pin, that headers which share one checkpoint are of the pin's history. The proof
// of one of them decides for all, since each header commits to those before it.
//
// [Anchor.VerifyPortable] takes a header past the pin on the attesters' word. This does not: unless
// one of the proofs shows the pin's last peak, the error is [*Unlinked].
func (a Anchor) VerifyAll(headers []Proven) error {
	if len(headers) == 0 {
		return fmt.Errorf("%w: it has no header", ErrInvalid)
	}
	witness, tied := TieToPin(headers, a.Size())
	p, err := a.VerifyPortable(witness.Portable())
	if err == nil && !tied {
		return &Unlinked{a.cp, p, true}
	}
	return err
}

// TieToPin picks, among headers of one checkpoint, the one whose proof ties them all to a pin of some size: the newest if
// the pin covers that, or else one that shows the pin's last peak. If there is none, it returns the newest, and false.
func TieToPin(headers []Proven, pin uint64) (newest Proven, tied bool) {
	for _, p := range headers {
		if _, shown := p.lookup(peakOver(pin-1, pin)); shown {
			return p, true
		} else if p.number >= newest.number {
			newest = p
		}
	}
	return newest, len(headers) > 0 && newest.number < pin
}
