package history

import (
	"fmt"

	"golang.org/x/mod/sumdb/tlog"
)

// Proven is a header's number and hash, proved against a trusted checkpoint.
// Other packages can only make the zero value, whose hash no header has.
type Proven struct {
	number     uint64
	hash       [32]byte
	path       []tlog.Hash // lowest first; up to a peak of under, if that is set
	under      *checkpoint
	chainID    uint64
	unsignedID bool
}

// ChainID returns the chain that the checkpoint is trusted for. A header need not name its chain, and its block may read the ID.
func (p Proven) ChainID() uint64 { return p.chainID }

// UnsignedID reports whether the root file had no attesters. Nothing then ties its chain ID to the pin, unless the chain's leaves do.
func (p Proven) UnsignedID() bool { return p.unsignedID }

// Number returns the block's number.
func (p Proven) Number() uint64 { return p.number }

// Hash returns the header's hash.
func (p Proven) Hash() [32]byte { return p.hash }

// Stub returns what a holder must keep to prove the header again.
func (p Proven) Stub() Stub {
	if len(p.path) < epochHeight {
		return append(Stub(nil), p.hash[:]...)
	}
	s := append(make(Stub, 0, StubSize), p.hash[:]...)
	for _, h := range p.path[:epochHeight] {
		s = append(s, h[:]...)
	}
	return s
}

// Portable returns a proof for [Anchor.VerifyPortable], which does not depend
// on the verifier's size. It is nil unless p came from an [Anchor].
func (p Proven) Portable() []byte {
	if p.under == nil {
		return nil
	}
	return p.under.encode(opening{0, p.number}, p.hash, func(n node) tlog.Hash {
		h, _ := p.lookup(n)
		return h
	})
}

// lookup returns the nodes that a header from an [Anchor] shows: that one's peaks, and those on and beside the path.
func (p Proven) lookup(n node) (tlog.Hash, bool) {
	switch h, ok := p.under.peak(n); {
	case ok:
		return h, true
	case n.height >= len(p.path):
	case n.covers(p.number):
		return climb(p.number, p.hash, p.path[:n.height]), true
	case n == sibling(p.number, n.height):
		return p.path[n.height], true
	}
	return tlog.Hash{}, false
}

// A Stub is what a holder keeps beside an item: the header's hash, and then its
// path to the root of its epoch. One made while that epoch was open is the hash
// alone, and a [Log] supplies the rest. All items of a block share one.
type Stub []byte

// StubSize is the length of a complete stub, and the most that any has.
const StubSize = (1 + epochHeight) * tlog.HashSize

// parse splits a stub. Nothing in the result is checked yet.
func (s Stub) parse(chainID, block uint64) (Proven, error) {
	if len(s) != tlog.HashSize && len(s) != StubSize {
		return Proven{}, fmt.Errorf("%w: a stub of %d bytes", ErrInvalid, len(s))
	}
	p := Proven{chainID: chainID, number: block, hash: [32]byte(s), path: make([]tlog.Hash, len(s)/tlog.HashSize-1)}
	for i := range p.path {
		p.path[i] = tlog.Hash(s[(i+1)*tlog.HashSize:])
	}
	return p, nil
}
