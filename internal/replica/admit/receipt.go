package admit

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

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
	// Tree signs the root of a Merkle tree of them, so the receipt can be cut down to some, and still be checked.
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

// newReceipt returns a whole receipt, without a signer.
func newReceipt(form Form, keys []item.Key) Receipt {
	if form == Tree {
		return Receipt{Keys: keys, leaves: len(keys)}
	}
	return Receipt{Keys: keys}
}

// statement returns what the peer signs, or nil if the receipt's parts do not fit together.
func (r Receipt) statement(chainID uint64, root func() (hash, bool)) []byte {
	if r.leaves == 0 {
		return fmt.Appendf(nil, "tracewell receipt 1\n%d\n%x\n", chainID, sha256.Sum256(appendKeys(nil, r.Keys)))
	}
	if root, ok := root(); ok {
		return fmt.Appendf(nil, "tracewell receipt 2\n%d\n%d\n%x\n", chainID, r.leaves, root)
	}
	return nil
}

// Valid reports whether the holder signed for the receipt's keys, on this chain.
func (r Receipt) Valid(chainID uint64) bool { return r.signs(chainID, r.root) }

func (r Receipt) signs(chainID uint64, root func() (hash, bool)) bool {
	text := r.statement(chainID, root)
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
	root := climb(known, r.leaves, parentHash, func(int, int) (h hash) {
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

// A Cutter makes receipts for some of the keys of a whole one. It is not changed by use.
type Cutter struct {
	whole Receipt
	tree  tree
	// byKey has the places of the keys, in the keys' order.
	byKey []uint16
}

// CutterBytes is about the memory that a [Cutter] takes for each key.
const CutterBytes = len(item.Key{}.Name) + 1 + 2*sha256.Size>>prunedLevels + 2

// Cutter prepares a [Tree] receipt that is whole to be cut many times.
func (r Receipt) Cutter() *Cutter {
	c := &Cutter{r, newTree(r.Keys), make([]uint16, len(r.Keys))}
	for i := range c.byKey {
		c.byKey[i] = uint16(i)
	}
	slices.SortFunc(c.byKey, func(a, b uint16) int { return c.compare(a, r.Keys[b]) })
	return c
}

func (c *Cutter) compare(place uint16, key item.Key) int {
	at := &c.whole.Keys[place]
	return cmp.Or(bytes.Compare(at.Name[:], key.Name[:]), cmp.Compare(at.Kind, key.Kind))
}

func (c *Cutter) root() (hash, bool) { return c.tree.root(), true }

// Cut returns the receipt for those of the keys that the whole one has.
func (c *Cutter) Cut(keys []item.Key) Receipt {
	r := c.whole
	r.Keys, r.places = nil, make([]int, 0, len(keys))
	for _, key := range keys {
		if i, ok := slices.BinarySearchFunc(c.byKey, key, c.compare); ok {
			r.places = append(r.places, int(c.byKey[i]))
		}
	}
	slices.Sort(r.places)
	r.places = slices.Compact(r.places)
	known := make([]node, len(r.places))
	for i, place := range r.places {
		r.Keys, known[i].place = append(r.Keys, c.whole.Keys[place]), place
	}
	unneeded := func(hash, hash) hash { return hash{} }
	climb(known, r.leaves, unneeded, func(level, place int) hash {
		r.siblings = append(r.siblings, c.tree.at(level, place))
		return hash{}
	})
	return r
}
