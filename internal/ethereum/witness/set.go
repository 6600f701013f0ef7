// Package witness carries what a block reads: trie nodes, ancestors' headers and code.
//
// Each is the preimage of a Keccak hash that a header leads to. So a witness can lack something, or have
// too much, but nothing in it can be false.
package witness

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A Set is one part's preimages, by their Keccak hashes. Nodes are RLP lists: trie nodes and headers.
type Set struct{ Nodes, Code map[common.Hash][]byte }

func newSet() Set { return Set{map[common.Hash][]byte{}, map[common.Hash][]byte{}} }

// Encode returns a set's one encoding, which does not depend on the order of geth's reads.
//
// Code travels as blobs, in order of SHA-256. The data is their count as a uvarint, those hashes, and then the
// nodes in order of Keccak hash. Code that is too long for a blob stands among the nodes, as an RLP string.
func (s Set) Encode() (p item.Part) {
	inline := maps.Clone(s.Nodes)
	for hash, code := range s.Code {
		if len(code) <= item.MaxBlobSize {
			p.Blobs = append(p.Blobs, item.NewBlob(code))
		} else {
			inline[hash], _ = rlp.EncodeToBytes(code) // bytes always have an encoding
		}
	}
	slices.SortFunc(p.Blobs, func(a, b item.Blob) int { return common.Hash(a.Hash()).Cmp(common.Hash(b.Hash())) })
	p.Data = binary.AppendUvarint(nil, uint64(len(p.Blobs)))
	for _, blob := range p.Blobs {
		p.Data = append(p.Data, common.Hash(blob.Hash()).Bytes()...)
	}
	for _, hash := range slices.SortedFunc(maps.Keys(inline), common.Hash.Cmp) {
		p.Data = append(p.Data, inline[hash]...)
	}
	return p
}

// Decode is the inverse of [Set.Encode]. The set shares the part's memory.
//
// Ethereum proves no SHA-256, so an [item.WrongBlobError] rests on the sender's own list. That still
// tells a sender's lie from a blob that the receiver took from its cache by a colliding short name.
func Decode(p item.Part) (Set, error) {
	s, r := newSet(), codec.NewReader(p.Data)
	if r.Uvarint() != uint64(len(p.Blobs)) {
		r.Fail("another number of blobs")
	}
	var order ascending
	for i, blob := range p.Blobs {
		want := item.BlobHash(r.Hash())
		switch {
		case r.Err() != nil:
			return Set{}, r.Err()
		case want != blob.Hash():
			return Set{}, &item.WrongBlobError{Index: i, Want: want}
		case !order.next(want[:]) || len(blob.Bytes()) > item.MaxBlobSize:
			return Set{}, errors.New("a blob is out of order, or too long")
		}
		s.Code[blob.Note(func() any { return crypto.Keccak256Hash(blob.Bytes()) }).(common.Hash)] = blob.Bytes()
	}
	if r.Err() != nil {
		return Set{}, r.Err()
	}
	return s, s.decodeInline(r.Rest())
}

func (s Set) decodeInline(all []byte) error {
	var order ascending
	for data := all; len(data) > 0; {
		kind, content, rest, err := rlp.Split(data)
		if err != nil {
			return err
		}
		preimage, into := slices.Clip(data[:len(data)-len(rest)]), s.Nodes
		switch {
		case kind != rlp.List && len(content) <= item.MaxBlobSize:
			return errors.New("code that fits a blob is not one")
		case kind != rlp.List:
			preimage, into = slices.Clip(content), s.Code
		// Only the root of a trie with one node can be this short: any other lies within its parent. So few bytes cannot make many entries.
		case len(preimage) < common.HashLength && len(preimage) < len(all):
			return errors.New("a node is too short to have a hash")
		}
		hash := crypto.Keccak256Hash(preimage)
		if !order.next(hash[:]) {
			return errors.New("nodes are out of order")
		}
		into[hash], data = preimage, rest
	}
	return nil
}

// ascending checks that hashes come in strict order.
type ascending struct{ last common.Hash }

func (a *ascending) next(hash []byte) bool {
	rises := bytes.Compare(a.last[:], hash) < 0
	a.last = common.Hash(hash)
	return rises
}
