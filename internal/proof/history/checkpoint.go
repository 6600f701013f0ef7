package history

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/larchain/tracewell/internal/base/codec"
)

// maxAttesters keeps a root file under 4 KB.
const maxAttesters = 16

// A checkpoint is a history's size and peaks, with the attesters' signatures.
type checkpoint struct {
	size       uint64
	peaks      []tlog.Hash // one for each of peaks(size)
	signers    uint16      // bit i is set if attester i has signed
	signatures []byte      // in the order of the attesters
}

// root folds the peaks into the RFC 6962 tree hash.
func (c *checkpoint) root() tlog.Hash {
	h := c.peaks[len(c.peaks)-1]
	for i := len(c.peaks) - 2; i >= 0; i-- {
		h = tlog.NodeHash(c.peaks[i], h)
	}
	return h
}

// text returns what attesters sign: the body of a C2SP checkpoint.
func (c *checkpoint) text(chainID uint64) []byte {
	return fmt.Appendf(nil, "tracewell/chain/%d\n%d\n%v\n", chainID, c.size, c.root())
}

// peak returns the hash of n, if it is one of the peaks.
func (c *checkpoint) peak(n node) (tlog.Hash, bool) {
	if n.end() > c.size || peakOver(n.start(), c.size) != n {
		return tlog.Hash{}, false
	}
	return c.peaks[bits.OnesCount64(n.start())], true
}

// agrees checks the peaks against those nodes of another history that lookup knows.
func (c *checkpoint) agrees(lookup func(node) (tlog.Hash, bool)) error {
	for i, n := range peaks(c.size) {
		if h, ok := lookup(n); ok && h != c.peaks[i] {
			return twoVersions(n)
		}
	}
	return nil
}

func twoVersions(n node) error {
	return fmt.Errorf("%w: the attesters signed two versions of blocks %d to %d", ErrConflict, n.start(), n.end()-1)
}

// A policy says whose signatures advance a history.
type policy struct {
	chainID   uint64
	attesters []ed25519.PublicKey
	quorum    int
	// unsignedID is [Proven.UnsignedID].
	unsignedID bool
}

// MinQuorum returns the smallest number that is over two thirds of n.
func MinQuorum(n int) int { return 2*n/3 + 1 }

// check requires a quorum of signatures, and that none of them is wrong.
func (p *policy) check(c *checkpoint) error {
	return p.checkText(c.text(p.chainID), c.signers, c.signatures)
}

// CheckQuorum checks signatures on other text than a checkpoint's, by the same rule.
// Bit i of signers stands for attester i, and the signatures are in that order.
func (a Anchor) CheckQuorum(text []byte, signers uint16, signatures []byte) error {
	if len(signatures) != bits.OnesCount16(signers)*ed25519.SignatureSize {
		return fmt.Errorf("%w: not one signature for each signer", ErrInvalid)
	}
	return a.policy.checkText(text, signers, signatures)
}

func (p *policy) checkText(text []byte, signers uint16, rest []byte) error {
	if len(p.attesters) == 0 {
		return ErrBeyondPin
	}
	if bits.Len16(signers) > len(p.attesters) {
		return fmt.Errorf("%w: a signer is not an attester", ErrInvalid)
	}
	if n := bits.OnesCount16(signers); n < p.quorum {
		return fmt.Errorf("%w: %d attesters signed, and the quorum is %d", ErrInvalid, n, p.quorum)
	}
	for i, key := range p.attesters {
		if signers>>i&1 == 0 {
			continue
		}
		if !ed25519.Verify(key, text, rest[:ed25519.SignatureSize]) {
			return fmt.Errorf("%w: the signature of attester %d is wrong", ErrInvalid, i+1)
		}
		rest = rest[ed25519.SignatureSize:]
	}
	return nil
}

// The first byte of a proof gives its form and version.
const (
	formPath       = 1 // a header's path to a peak that the asker has
	formCheckpoint = 2 // a checkpoint, opened at the asker's size
	formBoth       = 3 // a checkpoint, opened there and at a header
)

// noBlock stands for the block of a proof that is about none.
const noBlock = ^uint64(0)

// An opening names the hashes that a proof gives in place of a checkpoint's
// peaks: the fewest that show one block's header and an older size's peaks.
// Only numbers fix that list, so a sender can add and omit nothing.
type opening struct {
	older uint64
	block uint64
}

func (o opening) splits(n node) bool {
	return n.height > 0 && (n.covers(o.block) || n.start() < o.older && o.older < n.end())
}

// encode writes the checkpoint, opened. at returns the hash of any node in the opening.
func (c *checkpoint) encode(o opening, header [32]byte, at func(node) tlog.Hash) []byte {
	b := []byte{formCheckpoint}
	if o.block != noBlock {
		b = binary.AppendUvarint([]byte{formBoth}, o.block)
	}
	b = binary.AppendUvarint(b, c.size)
	b = binary.AppendUvarint(b, uint64(c.signers))
	b = append(b, c.signatures...)
	var walk func(node)
	walk = func(n node) {
		switch {
		case o.splits(n):
			walk(n.left())
			walk(n.right())
		case n == leaf(o.block):
			b = append(b, header[:]...)
		default:
			h := at(n)
			b = append(b, h[:]...)
		}
	}
	for _, n := range peaks(c.size) {
		walk(n)
	}
	return b
}

// marshal writes the checkpoint with nothing opened.
func (c *checkpoint) marshal() []byte {
	return c.encode(opening{0, noBlock}, [32]byte{}, func(n node) tlog.Hash {
		h, _ := c.peak(n)
		return h
	})
}

// CheckpointSize returns 0 unless some bytes have the form that [Feed] gives a checkpoint. It checks no signature.
func CheckpointSize(b []byte) uint64 {
	if o, err := decode(b, formCheckpoint, 0); err == nil {
		return o.size
	}
	return 0
}

// opened is a decoded checkpoint whose signatures are not yet checked.
type opened struct {
	*checkpoint
	block  uint64
	header [32]byte
	nodes  map[node]tlog.Hash // all that the proof gives, and their ancestors
}

func (o *opened) lookup(n node) (tlog.Hash, bool) {
	h, ok := o.nodes[n]
	return h, ok
}

// consistentFrom returns the size at which a checkpoint is opened for an asker
// that knows an older one. The last, partial epoch of a much older checkpoint
// is left out, since no peer need still have its leaves.
func consistentFrom(known, size uint64) uint64 {
	if known < recentStart(size) {
		return known &^ (EpochSize - 1)
	}
	return known
}

// decode reads a proof of the given form, made for an asker of size known.
func decode(proof []byte, form byte, known uint64) (*opened, error) {
	r := codec.NewReader(proof)
	o := &opened{checkpoint: &checkpoint{}, block: noBlock, nodes: map[node]tlog.Hash{}}
	if r.Byte() != form {
		r.Fail("unknown form")
	}
	if form == formBoth {
		o.block = r.Uvarint()
	}
	o.size = r.Uvarint()
	if o.size == 0 || o.size > maxSize || o.size < known || form == formBoth && (o.block >= o.size || o.block < known) {
		r.Fail("size or block out of range")
	}
	o.signers = uint16(r.Int(1<<maxAttesters - 1))
	o.signatures = append([]byte(nil), r.Take(bits.OnesCount16(o.signers)*ed25519.SignatureSize)...)
	at := opening{consistentFrom(known, o.size), o.block}
	var walk func(node) tlog.Hash
	walk = func(n node) (h tlog.Hash) {
		switch {
		case at.splits(n):
			h = tlog.NodeHash(walk(n.left()), walk(n.right()))
		case n == leaf(o.block):
			o.header = r.Hash()
			h = leafHash(o.header)
		default:
			h = r.Hash()
		}
		o.nodes[n] = h
		return h
	}
	if r.Err() == nil {
		for _, n := range peaks(o.size) {
			o.peaks = append(o.peaks, walk(n))
		}
	}
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return o, nil
}

// proven returns the header that the proof opens.
func (o *opened) proven(under *policy) Proven {
	path := make([]tlog.Hash, peakOver(o.block, o.size).height)
	for height := range path {
		path[height] = o.nodes[sibling(o.block, height)]
	}
	return Proven{o.block, o.header, path, o.checkpoint, under.chainID, under.unsignedID}
}
