package chainindex

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/proof/smt"
)

func prefixOf(t index.Tile) smt.Prefix {
	p := smt.Prefix{Depth: index.TileBits}
	binary.BigEndian.PutUint16(p.Path[:], uint16(t)<<(16-index.TileBits))
	return p
}

// CodeOf returns the hash of the code that a value of the state names, or zero.
// A slot's value names none, since it is too short to pass for an account with code.
func CodeOf(value []byte) larchain.Hash {
	account, err := larchain.ParseAccount(value)
	if err != nil {
		return larchain.Hash{}
	}
	return account.CodeHash
}

// codesIn returns the distinct codes that a subtree's accounts name, in the order of their paths.
func codesIn(s *smt.Subtree) (hashes []larchain.Hash) {
	seen := map[larchain.Hash]bool{{}: true}
	for _, leaf := range s.Leaves() {
		if hash := CodeOf(leaf.Value); !seen[hash] {
			hashes, seen[hash] = append(hashes, hash), true
		}
	}
	return hashes
}

// BuildTile returns one tile of the state at block 0, with code looked up by hash.
func BuildTile(t index.Tile, genesis larchain.Header, state smt.Tree, code func(larchain.Hash) (*vm.Code, error)) (item.Item, error) {
	if genesis.Number != 0 || genesis.StateRoot != state.Root() {
		return item.Item{}, fmt.Errorf("building tile %d: the state is not block 0's", t)
	}
	subtree := state.Subtree(prefixOf(t))
	parts := []item.Part{{Data: subtree.Append(bundle.AppendHeader(nil, genesis))}}
	for _, hash := range codesIn(subtree) {
		c, err := code(hash)
		if err != nil {
			return item.Item{}, fmt.Errorf("building tile %d: %w", t, err)
		}
		parts[0].Blobs = append(parts[0].Blobs, item.NewBlob(c.Bytes()))
	}
	if size := item.Size(parts); size > item.MaxSize {
		return item.Item{}, fmt.Errorf("block 0's state is too large to index: tile %d has %d bytes, and the limit is %d", t, size, item.MaxSize)
	}
	return item.Item{Key: t.Key(), Parts: parts}, nil
}

// A Tile is a part of the state at block 0, with its code. It is safe for concurrent use.
type Tile struct {
	*smt.Subtree
	header larchain.Header
	codes  map[larchain.Hash]item.Blob
	size   int
}

// OpenTile reads a tile that was verified before, and shares the part's memory.
func OpenTile(t index.Tile, part item.Part) (*Tile, error) {
	r := codec.NewReader(part.Data)
	return readTile(r, t, bundle.StoredHeader(r), part.Blobs)
}

// readTile checks the rest of a tile against its header.
func readTile(r *codec.Reader, t index.Tile, header larchain.Header, blobs []item.Blob) (*Tile, error) {
	size := 3*r.Len() + item.Size([]item.Part{{Blobs: blobs}})
	tile := &Tile{smt.ReadSubtree(r, prefixOf(t)), header, map[larchain.Hash]item.Blob{}, size}
	if err := r.Finish(); err != nil {
		return nil, invalid(err)
	}
	if header.Number != 0 || tile.Root() != header.StateRoot {
		return nil, invalid(errors.New("the tile is not of block 0's state"))
	}
	hashes := codesIn(tile.Subtree)
	if len(blobs) != len(hashes) {
		return nil, invalid(fmt.Errorf("%d blobs came, and %d are needed", len(blobs), len(hashes)))
	}
	for i, hash := range hashes {
		if want := item.BlobHash(hash); blobs[i].Hash() != want {
			return nil, &item.WrongBlobError{Index: i, Want: want}
		}
		tile.codes[hash] = blobs[i]
	}
	return tile, nil
}

// Size implements [Source].
func (t *Tile) Size() int { return t.size }

// Header returns block 0's header.
func (t *Tile) Header() larchain.Header { return t.header }

// Code returns the code of one of the tile's accounts.
func (t *Tile) Code(hash larchain.Hash) (item.Blob, bool) {
	blob, ok := t.codes[hash]
	return blob, ok
}
