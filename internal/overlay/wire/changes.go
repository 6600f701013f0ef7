package wire

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// maxDigestBits bounds a [Changes] at 256 digests.
const maxDigestBits = 8

// A Changes asks for a slice, less the parts that the caller has already. The
// slice is cut into as many equal parts as there are digests, which is a power of two.
type Changes struct {
	Slice
	// Salt is drawn for each request, so that a change which one digest misses shows in the next.
	Salt    uint32
	Digests []uint16
}

// ChangesSince returns the request of a caller that has some entries, which lie in a slice. A part has two to four of them.
func ChangesSince(s Slice, held []hint.Entry, salt uint32) Changes {
	c := Changes{Slice: s, Salt: salt, Digests: make([]uint16, 1<<min(bits.Len(uint(len(held)/4)), maxDigestBits))}
	c.Digests = c.digestsOf(held)
	return c
}

func (c Changes) partOf(id transport.ID) int {
	return int(uint64(id) << c.Bits >> (64 - bits.TrailingZeros(uint(len(c.Digests)))))
}

func (c Changes) digestsOf(entries []hint.Entry) []uint16 {
	digests := make([]uint16, len(c.Digests))
	salted := fnv1a(fnvOffset, binary.BigEndian.AppendUint32(nil, c.Salt))
	for i := range entries {
		var room [hint.Size + 8 + 1 + 16 + 2]byte
		sum := fnv1a(salted, appendContact(entries[i].Append(room[:0]), entries[i].Contact))
		digests[c.partOf(entries[i].ID)] += uint16(sum>>16 ^ sum)
	}
	return digests
}

const fnvOffset, fnvPrime = 2166136261, 16777619

// fnv1a goes on with a hash. Package fnv cannot start from a salted state, and takes twice as long for so few bytes.
func fnv1a(hash uint32, b []byte) uint32 {
	for _, c := range b {
		hash = (hash ^ uint32(c)) * fnvPrime
	}
	return hash
}

// Encode returns the request.
func (c Changes) Encode() []byte {
	b := c.Slice.Encode()
	b[0] = byte(TypeChanges)
	b = append(binary.BigEndian.AppendUint32(b, c.Salt), byte(bits.TrailingZeros(uint(len(c.Digests)))))
	for _, digest := range c.Digests {
		b = binary.BigEndian.AppendUint16(b, digest)
	}
	return b
}

// DecodeChanges reads a request.
func DecodeChanges(body []byte) (Changes, error) {
	r := OpenRequest(body, TypeChanges)
	c := Changes{Slice: SliceOf(r.Uint64(), r.Int(64)), Salt: r.Uint32(), Digests: make([]uint16, 1<<r.Int(maxDigestBits))}
	for i := range c.Digests {
		c.Digests[i] = r.Uint16()
	}
	return c, r.Finish()
}

// Reply returns the reply of a peer that has some entries, which lie in the slice. It overwrites them.
func (c Changes) Reply(entries []hint.Entry) []byte {
	own, differ := c.digestsOf(entries), make([]byte, (len(c.Digests)+7)/8)
	for i := range own {
		if own[i] != c.Digests[i] {
			differ[i/8] |= 1 << (i % 8)
		}
	}
	return AppendEntries(differ, slices.DeleteFunc(entries, func(e hint.Entry) bool { return !c.marks(differ, e.ID) }))
}

// Apply returns all that the answering peer says of the slice, given the entries of which the request was made.
func (c Changes) Apply(reply []byte, held []hint.Entry) ([]hint.Entry, error) {
	r := codec.NewReader(reply)
	differ := r.Take((len(c.Digests) + 7) / 8)
	sent := ReadEntries(r, nil)
	if err := r.Finish(); err != nil {
		return nil, err
	}
	entries := make([]hint.Entry, 0, len(held)+len(sent))
	for _, e := range held {
		for ; len(sent) > 0 && sent[0].ID < e.ID; sent = sent[1:] { // so two lists that are in order give one
			entries = append(entries, sent[0])
		}
		if !c.marks(differ, e.ID) {
			entries = append(entries, e)
		}
	}
	return append(entries, sent...), nil
}

func (c Changes) marks(parts []byte, id transport.ID) bool {
	i := c.partOf(id)
	return parts[i/8]>>(i%8)&1 != 0
}
