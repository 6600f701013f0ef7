package vm

import (
	"encoding/binary"
	"hash"
	"io"
	"math/bits"

	"github.com/holiman/uint256"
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
	// tags spare a look at an entry that is for other words. None that is in use is zero.
	tags   [256]uint8
	recent [256]struct{ key, mapping, sum uint256.Int }
}

// sumTo sets z to the hash of data.
func (h *slotHasher) sumTo(z *uint256.Int, data []byte) {
	if len(data) != 64 {
		z.SetBytes32(h.sum(data)[:])
		return
	}
	var key, mapping uint256.Int
	key.SetBytes32(data)
	mapping.SetBytes32(data[32:])
	const golden = 0x9e3779b97f4a7c15
	mixed := (key[0]*golden + mapping[0]) * golden
	i, tag := mixed>>56, uint8(mixed>>48)|1
	e := &h.recent[i]
	if h.tags[i] != tag || !e.key.Eq(&key) || !e.mapping.Eq(&mapping) {
		h.tags[i] = tag
		move(&e.key, &key)
		move(&e.mapping, &mapping)
		e.sum.SetBytes32(h.sum(data)[:])
	}
	move(z, &e.sum)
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
