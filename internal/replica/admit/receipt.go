package admit

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A Form is the version of a receipt.
type Form byte

const (
	// Flat signs one hash of all the keys.
	Flat Form = 1
	// Tree signs the root of a Merkle tree of them, and may be cut down to some. No peer signs one: they are only read from older bridges' folders.
	Tree Form = 2
)

// A Receipt is a peer's signed word that it has verified some items and
// written them durably.
type Receipt struct {
	// Holder is where the peer answered. The signature does not cover its address.
	Holder    transport.Contact
	Signer    transport.PublicKey
	Keys      []item.Key
	Signature [ed25519.SignatureSize]byte

	// leaves counts the tree's keys. It is zero in a [Flat] receipt.
	leaves int
	// places are those of Keys among the leaves, rising. If it is nil, Keys are all of them.
	places []int
	// siblings are the hashes that Keys do not give, from the leaves up and from left to right.
	siblings []hash
}

func appendKeys(b []byte, keys []item.Key) []byte {
	for _, key := range keys {
		b = wire.AppendKey(b, key)
	}
	return b
}

// statement returns what the peer signs, or nil if the receipt's parts do not fit together.
func (r Receipt) statement(chainID uint64) []byte {
	if r.leaves == 0 {
		return fmt.Appendf(nil, "tracewell receipt 1\n%d\n%x\n", chainID, sha256.Sum256(appendKeys(nil, r.Keys)))
	}
	if root, ok := r.root(); ok {
		return fmt.Appendf(nil, "tracewell receipt 2\n%d\n%d\n%x\n", chainID, r.leaves, root)
	}
	return nil
}

// Valid reports whether the holder signed for the receipt's keys, on this chain.
func (r Receipt) Valid(chainID uint64) bool {
	text := r.statement(chainID)
	return text != nil && r.Holder.ID == r.Signer.ID() && ed25519.Verify(r.Signer[:], text, r.Signature[:])
}

func (r Receipt) place(i int) int {
	if r.places == nil {
		return i
	}
	return r.places[i]
}

func (r Receipt) root() (hash, bool) {
	if len(r.Keys) == 0 || r.places != nil && len(r.places) != len(r.Keys) {
		return hash{}, false
	}
	known := make([]node, len(r.Keys))
	for i, key := range r.Keys {
		known[i] = node{r.place(i), leafHash(key)}
	}
	used := 0
	root := climb(known, r.leaves, func() (h hash) {
		if used++; used <= len(r.siblings) {
			h = r.siblings[used-1]
		}
		return h
	})
	return root, used == len(r.siblings) && r.place(len(r.Keys)-1) < r.leaves
}

// Append appends the receipt, for [DecodeReceipt].
func (r Receipt) Append(b []byte) []byte {
	b = wire.AppendContacts(b, []transport.Contact{r.Holder})
	b = append(append(b, r.Signer[:]...), r.Signature[:]...)
	b = appendKeys(binary.AppendUvarint(b, uint64(len(r.Keys))), r.Keys)
	if r.leaves > 0 {
		b = binary.AppendUvarint(b, uint64(r.leaves))
	}
	for i, next := 0, 0; i < len(r.Keys) && len(r.Keys) < r.leaves; i++ {
		b, next = binary.AppendUvarint(b, uint64(r.place(i)-next)), r.place(i)+1
	}
	for _, h := range r.siblings {
		b = append(b, h[:]...)
	}
	return b
}

// DecodeReceipt reads a receipt, without checking its signature.
func DecodeReceipt(b []byte, form Form) (Receipt, error) {
	in := codec.NewReader(b)
	var r Receipt
	if holder := wire.ReadContacts(in, nil); len(holder) == 1 {
		r.Holder = holder[0]
	} else {
		in.Fail("not one holder")
	}
	in.Fill(r.Signer[:])
	in.Fill(r.Signature[:])
	for range in.Int(MaxKeys) {
		r.Keys = append(r.Keys, wire.ReadKey(in))
	}
	switch form {
	case Flat:
	case Tree:
		if r.leaves = in.Int(MaxKeys); r.leaves < max(len(r.Keys), 1) {
			in.Fail("too few leaves")
		}
		for i, next := 0, 0; i < len(r.Keys) && len(r.Keys) < r.leaves; i++ {
			r.places = append(r.places, next+in.Int(MaxKeys))
			next = r.places[i] + 1
		}
		for in.Len() > 0 {
			r.siblings = append(r.siblings, in.Hash())
		}
	default:
		in.Fail("unknown version")
	}
	return r, in.Finish()
}
