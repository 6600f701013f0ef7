package follower

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/ethdb/pebble"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/larchain/tracewell/internal/ethereum/bundle"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A shelf keeps every part of each final block after block 0, in a Pebble database, which checks what it reads.
// A block's record is written after its parts, and Pebble keeps writes in order, so a block that has a record is whole.
type shelf struct{ db *pebble.Database }

// The first byte of a key. The rest is the block's number, and then the part's index.
const (
	recordKey = 'b'
	partKey   = 'p'
)

// bareHead is the index of the bundle's only part, for a block whose body is too large for it.
const bareHead = math.MaxUint32

const (
	versionKey   = "version"
	shelfVersion = "1"
)

// A record is a block's entry on the shelf, in RLP.
type record struct {
	Seal  bundle.Seal
	Hash  common.Hash
	Parts uint32
}

type storedPart struct {
	Data  []byte
	Blobs [][]byte
	// More says that further blobs follow, under the part's key and their first's index. Pebble cannot hold a value of gigabytes.
	More bool `rlp:"optional"`
}

func keyOfBlobs(block uint64, index uint32, first int) []byte {
	if first == 0 {
		return keyOfPart(block, index)
	}
	return binary.BigEndian.AppendUint64(keyOfPart(block, index), uint64(first))
}

func keyOf(kind byte, block uint64) []byte { return binary.BigEndian.AppendUint64([]byte{kind}, block) }

func keyOfPart(block uint64, index uint32) []byte {
	return binary.BigEndian.AppendUint32(keyOf(partKey, block), index)
}

func openShelf(path string) (shelf, error) {
	db, err := pebble.New(path, databaseCacheMB, databaseFiles, "", false)
	if err != nil {
		return shelf{}, err
	}
	version := []byte(shelfVersion)
	has, err := db.Has([]byte(versionKey))
	if has {
		version, err = db.Get([]byte(versionKey))
	} else if err == nil {
		err = db.Put([]byte(versionKey), version)
	}
	if err == nil && string(version) != shelfVersion {
		err = fmt.Errorf("it has version %.10q, and this program reads version %s", version, shelfVersion)
	}
	if err != nil {
		return shelf{}, errors.Join(err, db.Close())
	}
	return shelf{db}, nil
}

// put stores a block. It is durable after sync.
func (s shelf) put(b bundle.Sealed, hash common.Hash) (err error) {
	batch, block := s.db.NewBatch(), b.Bundle.Block
	defer batch.Close()
	add := func(key []byte, value any) {
		encoded, _ := rlp.EncodeToBytes(value) // each field has an encoding
		if err = errors.Join(err, batch.Put(key, encoded)); batch.ValueSize() > ethdb.IdealBatchSize {
			err = errors.Join(err, batch.Write())
			batch.Reset()
		}
	}
	for i, part := range b.Whole {
		stored, first, size := storedPart{Data: part.Data}, 0, 0
		for j, blob := range part.Blobs {
			if size > item.MaxSize {
				stored.More = true
				add(keyOfBlobs(block, uint32(i), first), stored)
				stored, first, size = storedPart{}, j, 0
			}
			stored.Blobs, size = append(stored.Blobs, blob.Bytes()), size+len(blob.Bytes())
		}
		add(keyOfBlobs(block, uint32(i), first), stored)
	}
	if b.Seal.Kept == 0 {
		add(keyOfPart(block, bareHead), storedPart{Data: b.Bundle.Parts[0].Data})
	}
	if err != nil {
		return err
	}
	add(keyOf(recordKey, block), record{b.Seal, hash, uint32(len(b.Whole))})
	return errors.Join(err, batch.Write())
}

// dropLast removes the newest block, durably. The next put replaces its parts.
func (s shelf) dropLast(block uint64) error {
	return errors.Join(s.db.Delete(keyOf(recordKey, block)), s.sync())
}

func (s shelf) sync() error { return s.db.SyncKeyValue() }

func (s shelf) read(key []byte, block uint64, into any) error {
	encoded, err := s.db.Get(key)
	if err == nil {
		err = rlp.DecodeBytes(encoded, into)
	}
	if err != nil {
		return fmt.Errorf("reading block %d from the follower's folder: %w", block, err)
	}
	return nil
}

func (s shelf) record(block uint64) (r record, err error) {
	err = s.read(keyOf(recordKey, block), block, &r)
	return r, err
}

// leaves returns those of all the blocks, from block 1 on.
func (s shelf) leaves() (leaves [][32]byte, err error) {
	records := s.db.NewIterator([]byte{recordKey}, nil)
	defer records.Release()
	for records.Next() {
		var r record
		if rlp.DecodeBytes(records.Value(), &r) != nil || len(leaves) > 0 && r.Seal.Parent != leaves[len(leaves)-1] {
			return nil, fmt.Errorf("block %d is damaged", len(leaves)+1)
		}
		leaves = append(leaves, r.Seal.Leaf(r.Hash))
	}
	return leaves, records.Error()
}

func (s shelf) part(block uint64, index uint32) (part item.Part, err error) {
	for more := true; more && err == nil; {
		var stored storedPart
		if err = s.read(keyOfBlobs(block, index, len(part.Blobs)), block, &stored); part.Blobs == nil {
			part.Data = stored.Data
		}
		for _, blob := range stored.Blobs {
			part.Blobs = append(part.Blobs, item.NewBlob(blob))
		}
		more = stored.More && len(stored.Blobs) > 0
	}
	return part, err
}

// parts yields a block's first parts.
func (s shelf) parts(ctx context.Context, block uint64, count uint32) iter.Seq2[item.Part, error] {
	return func(yield func(item.Part, error) bool) {
		for i := range count {
			part, err := s.part(block, i)
			if err = errors.Join(err, ctx.Err()); !yield(part, err) || err != nil {
				return
			}
		}
	}
}

// bundle returns what peers store of a block.
func (s shelf) bundle(ctx context.Context, block uint64) (item.Item, error) {
	it := item.Item{Key: item.BundleKey(block), Block: block}
	r, err := s.record(block)
	if err != nil {
		return it, err
	}
	if r.Seal.Kept == 0 {
		head, err := s.part(block, bareHead)
		it.Parts = []item.Part{head}
		return it, err
	}
	for part, err := range s.parts(ctx, block, uint32(r.Seal.Kept)) {
		if err != nil {
			return it, err
		}
		it.Parts = append(it.Parts, part)
	}
	return it, nil
}

// head returns the whole of a block.
func (s shelf) head(block uint64) (*bundle.Head, error) {
	part, err := s.part(block, 0)
	if err != nil {
		return nil, err
	}
	return bundle.DecodeOwnHead(part)
}
