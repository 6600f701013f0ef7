package store

import (
	"errors"

	"github.com/larchain/tracewell/internal/proof/item"
)

// Blobs are never garbage-collected, since a bundle in a file that is missing
// for now may need them. All shards share one pool of blobs. Once the pool is
// full, a new blob goes in a code table of its bundle's shard, and is dropped
// with that shard.

// The pool may take 1/poolShare of the capacity, which bounds the room that
// unused code can take for good.
const poolShare = 16

// findBlob calls look on the pool's tables for a hash and then, if the blob is
// not there, on the shard's own code tables.
func findBlob[T any](s *Store, shard item.Shard, hash item.BlobHash, look func(*table) (T, error)) (T, error) {
	v, err := findIn(s, blobScope(hash), look)
	if errors.Is(err, ErrNotFound) {
		return findIn(s, scopeOf(codeKind, shard), look)
	}
	return v, err
}

// blobEntry looks a blob up in the indexes alone. That saves a read of the data
// file, but may find another blob with the same 64-bit id.
func (s *Store) blobEntry(shard item.Shard, hash item.BlobHash) (entry, error) {
	return findBlob(s, shard, hash, func(t *table) (entry, error) {
		return t.search(hash, func(entry) (bool, error) { return true, nil })
	})
}

// hasBlob is [Store.blobEntry] for a caller that needs no entry.
func (s *Store) hasBlob(shard item.Shard, hash item.BlobHash) (bool, error) {
	_, err := s.blobEntry(shard, hash)
	if errors.Is(err, ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// blobHead finds a blob's entry, and reads the frame's head to confirm the
// whole hash.
func (s *Store) blobHead(shard item.Shard, hash item.BlobHash) (entry, error) {
	return findBlob(s, shard, hash, func(t *table) (entry, error) { return t.find(hash) })
}

// blobBody reads and checks a packed blob, into memory from alloc.
func (s *Store) blobBody(shard item.Shard, hash item.BlobHash, alloc func(size int) []byte) ([]byte, error) {
	return findBlob(s, shard, hash, func(t *table) ([]byte, error) { return t.get(hash, alloc) })
}

// Blob returns a blob of any stored item, or [ErrNotFound].
func (s *Store) Blob(hash item.BlobHash) (item.PackedBlob, error) {
	return readOptimistic(s, func() (item.PackedBlob, error) {
		packed, err := s.blobBody(item.Shard(s.lastCode.Load()), hash, new(itemReader).alloc)
		if !errors.Is(err, ErrNotFound) {
			return item.PackedBlob{Hash: hash, Packed: packed}, err
		}
		for _, t := range s.tablesFor(codeKind, allShards) {
			if packed, err = t.get(hash, new(itemReader).alloc); !errors.Is(err, ErrNotFound) {
				s.lastCode.Store(uint32(t.id.shard()))
				break
			}
		}
		return item.PackedBlob{Hash: hash, Packed: packed}, err
	})
}

// lacksBlob reports whether a blob must be written: neither the batch nor the
// store has an intact copy, in the pool or in the shard's code table.
func (s *Store) lacksBlob(b *batch, shard item.Shard, hash item.BlobHash) (bool, error) {
	if lacking, err := s.lacks(b, frameName{blobScope(hash), hash}); !lacking {
		return false, err
	}
	return s.lacks(b, frameName{scopeOf(codeKind, shard), hash})
}

// scopeForBlob chooses where a new blob goes: in the pool while that has room,
// and otherwise in the shard's code table. A blob that another shard lacks
// always goes in the pool, where that shard can find it. Bytes for the pool are
// added to b.pooled.
func (s *Store) scopeForBlob(b *batch, shard item.Shard, hash item.BlobHash, size int) scope {
	if s.totals().byKind[blobKind].Bytes+b.pooled+int64(size) > s.quota.Usable()/poolShare && !s.neededByOtherShard(hash, shard) {
		return scopeOf(codeKind, shard)
	}
	b.pooled += int64(size)
	return blobScope(hash)
}

// neededByOtherShard reports whether a bundle outside the shard but is unlisted
// because this blob is missing.
func (s *Store) neededByOtherShard(hash item.BlobHash, but item.Shard) bool {
	for _, t := range s.tablesWithProblems() {
		for _, o := range t.unlisted {
			if o.missingBlob != nil && *o.missingBlob == hash && t.id.shardOf(o.entry) != but {
				return true
			}
		}
	}
	return false
}
