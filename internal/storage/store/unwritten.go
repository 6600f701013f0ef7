package store

import (
	"cmp"
	"errors"
	"maps"

	"github.com/larchain/tracewell/internal/proof/item"
)

// maxUnwritten bounds the lost code that is kept in memory, while the disk will not take it.
const maxUnwritten = 2 << 20

// unwrittenCode is never changed once it is published.
type unwrittenCode map[item.BlobHash]unwrittenBlob

type unwrittenBlob struct {
	item.Blob
	packed []byte
	shard  item.Shard
}

// standIn returns a blob from memory, if a look for it on the disk has given [ErrNotFound].
func (s *Store) standIn(hash item.BlobHash, err error) ([]byte, bool) {
	code := s.unwritten.Load()
	if code == nil || !errors.Is(err, ErrNotFound) {
		return nil, false
	}
	blob, ok := (*code)[hash]
	return blob.packed, ok
}

// keepUnwritten reports whether the blobs fit in memory.
func (s *Store) keepUnwritten(shard item.Shard, blobs []item.Blob) bool {
	code, size := maps.Clone(*cmp.Or(s.unwritten.Load(), &unwrittenCode{})), 0
	for _, blob := range blobs {
		code[blob.Hash()] = unwrittenBlob{blob, blob.Pack().Packed, shard}
	}
	for _, blob := range code {
		size += len(blob.Bytes()) + len(blob.packed) + bodyStart
	}
	if size > maxUnwritten {
		return false
	}
	s.unwritten.Store(&code)
	s.newBlobs = true
	return true
}

// writeUnwritten is for a disk that works again.
func (s *Store) writeUnwritten() error {
	code := s.unwritten.Load()
	if code == nil {
		return nil
	}
	for _, blob := range *code {
		if err := s.putCode(blob.shard, []item.Blob{blob.Blob}); err != nil {
			return err
		}
	}
	s.unwritten.Store(nil)
	s.loseCode() // A blob may have gone to one shard's own code, and be needed by others.
	return nil
}
