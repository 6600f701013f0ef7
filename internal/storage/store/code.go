package store

import (
	"errors"

	"github.com/larchain/tracewell/internal/proof/item"
)

// Contract code is never collected, since a bundle that is out of sight may need it. All shards
// share a pool of it. Once that is full, new code goes in a table of its bundle's shard, and is dropped with that.

// poolShare is the part of the capacity, and so the most room, that code can keep from items for good.
const poolShare = 16

// findBlob returns what look finds in the pool, or else in a shard's own code.
func findBlob[T any](s *Store, shard item.Shard, hash item.BlobHash, look func(*table) (T, error)) (T, error) {
	v, err := look(s.lookIn(blobTable(hash)))
	if errors.Is(err, ErrNotFound) {
		return look(s.lookIn(tableOf(codeKind, shard)))
	}
	return v, err
}

// blobEntry asks only the indexes for a blob, so it may find another with the same id.
func (s *Store) blobEntry(shard item.Shard, hash item.BlobHash) (entry, error) {
	return s.findEntry(shard, hash, func(t *table) (entry, error) {
		return t.search(hash, func(entry) (bool, error) { return true, nil })
	})
}

func (s *Store) blobHead(shard item.Shard, hash item.BlobHash) (entry, error) {
	return s.findEntry(shard, hash, func(t *table) (entry, error) { return t.find(hash) })
}

// findEntry gives only the size of a blob that is in memory.
func (s *Store) findEntry(shard item.Shard, hash item.BlobHash, look func(*table) (entry, error)) (entry, error) {
	e, err := findBlob(s, shard, hash, look)
	if packed, ok := s.standIn(hash, err); ok {
		return entry{size: bodyStart + len(packed)}, nil
	}
	return e, err
}

func (s *Store) blobBody(shard item.Shard, hash item.BlobHash, take func(size int) []byte) ([]byte, error) {
	body, err := findBlob(s, shard, hash, func(t *table) ([]byte, error) { return t.get(hash, take) })
	if packed, ok := s.standIn(hash, err); ok {
		return append(take(len(packed))[:0], packed...), nil
	}
	return body, err
}

// Blob returns a blob of any stored item, or [ErrNotFound].
func (s *Store) Blob(hash item.BlobHash) (item.PackedBlob, error) {
	return view(s, func() (item.PackedBlob, error) {
		packed, err := s.blobBody(item.Shard(s.lastCode.Load()), hash, new(reading).take)
		if !errors.Is(err, ErrNotFound) {
			return item.PackedBlob{Hash: hash, Packed: packed}, err
		}
		for g := range s.tableMetasOf(codeKind) {
			if packed, err = s.lookIn(g.id).get(hash, new(reading).take); !errors.Is(err, ErrNotFound) {
				s.lastCode.Store(uint32(g.id.shard()))
				break
			}
		}
		return item.PackedBlob{Hash: hash, Packed: packed}, err
	})
}

// lacksBlob reports whether neither b nor the store has a sound copy of a blob that a shard can use.
func (s *Store) lacksBlob(b *batch, shard item.Shard, hash item.BlobHash) (bool, error) {
	if lacking, err := s.lacks(b, frameName{blobTable(hash), hash}); !lacking {
		return false, err
	}
	return s.lacks(b, frameName{tableOf(codeKind, shard), hash})
}

// homeOfBlob returns the table for a new blob of a shard, and counts it against the pool if it goes there.
func (s *Store) homeOfBlob(b *batch, shard item.Shard, hash item.BlobHash, size int) tableID {
	if s.byKind[blobKind].Bytes+b.pooled+int64(size) > s.quota.Usable()/poolShare && !s.isWaitedFor(hash, shard) {
		return tableOf(codeKind, shard)
	}
	b.pooled += int64(size)
	return blobTable(hash)
}

// isWaitedFor reports whether a bundle of any other shard is set aside for a blob.
func (s *Store) isWaitedFor(hash item.BlobHash, but item.Shard) bool {
	for _, t := range s.troubled {
		for _, o := range t.omitted {
			if o.missing != nil && *o.missing == hash && t.id.shard() != but {
				return true
			}
		}
	}
	return false
}
