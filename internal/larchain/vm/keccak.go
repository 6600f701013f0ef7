package vm

import (
	"encoding/binary"
	"hash"
	"io"
	"math/bits"

	"golang.org/x/crypto/sha3"

	"github.com/larchain/tracewell/internal/larchain"
)

// Keccak returns the hash that the KECCAK256 opcode gives.
func Keccak(data []byte) larchain.Hash {
	h := newHasher()
	return *h.sum(data)
}

// A hasher computes Keccak hashes without allocating.
type hasher struct {
	sponge sponge
	out    larchain.Hash
}

type sponge interface {
	hash.Hash
	io.Reader // unlike Sum, Read does not copy the state
}

func newHasher() hasher { return hasher{sponge: sha3.NewLegacyKeccak256().(sponge)} }

func (h *hasher) sum(data []byte) *larchain.Hash {
	h.sponge.Reset()
	h.sponge.Write(data)
	_, _ = h.sponge.Read(h.out[:]) // a sponge never runs dry
	return &h.out
}

// A slotHasher remembers recent hashes of two words. That is how Solidity finds
// a mapping's slot, and it does so anew for each read and each write.
type slotHasher struct {
	hasher
	recent [256]struct {
		known bool
		data  [64]byte
		sum   larchain.Hash
	}
}

// sum returns a hash that is valid until the next call.
func (h *slotHasher) sum(data []byte) *larchain.Hash {
	if len(data) != 64 {
		return h.hasher.sum(data)
	}
	const golden = 0x9e3779b97f4a7c15
	key, mapping := binary.BigEndian.Uint64(data[24:]), binary.BigEndian.Uint64(data[56:])
	e := &h.recent[(key*golden+mapping)*golden>>56]
	if !e.known || e.data != [64]byte(data) {
		e.known, e.data, e.sum = true, [64]byte(data), *h.hasher.sum(data)
	}
	return &e.sum
}

// CreateAddress returns where CREATE, or a transaction with no recipient, puts
// a contract: as in Ethereum, the hash of the RLP list of creator and nonce.
func CreateAddress(creator larchain.Address, nonce uint64) larchain.Address {
	const rlpString, rlpList = 0x80, 0xc0
	b := append([]byte{rlpList, rlpString + byte(len(creator))}, creator[:]...)
	digits := binary.BigEndian.AppendUint64(nil, nonce)[bits.LeadingZeros64(nonce)/8:]
	if nonce == 0 || nonce >= rlpString {
		b = append(b, rlpString+byte(len(digits)))
	}
	b = append(b, digits...)
	b[0] += byte(len(b) - 1)
	return addressOfHash(b)
}

// Create2Address returns where CREATE2 puts a contract.
func Create2Address(creator larchain.Address, salt larchain.Hash, initCode []byte) larchain.Address {
	code := Keccak(initCode)
	return addressOfHash(append(append(append([]byte{0xff}, creator[:]...), salt[:]...), code[:]...))
}

func addressOfHash(data []byte) larchain.Address {
	h := Keccak(data)
	return larchain.Address(h[12:])
}
