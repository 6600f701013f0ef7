package store

import (
	"errors"

	"github.com/larchain/tracewell/internal/item"
)

func (s *Store) tableFor(key item.Key) *table {
	if key.Kind != item.Bundle && key.Kind != item.Locator {
		return &table{folder: &s.folder} // empty
	}
	return s.table(tableOf(key.Kind, s.config.Sharding.Of(key)))
}

// Get returns an item whose checksums, and those of its blobs, have just
// passed. If there is none, the error is [ErrNotFound].
func (s *Store) Get(key item.Key) (*item.Record, error) {
	return view(s, func() (*item.Record, error) {
		t := s.tableFor(key)
		e, body, err := t.get(key.Name)
		if err != nil {
			return nil, err
		}
		record, blobs, err := parseItem(key, e.block, body)
		if err != nil {
			return nil, t.blame(err, e)
		}
		for i, blob := range blobs {
			if _, blobs[i].Packed, err = s.table(blobTable(blob.Hash)).get(blob.Hash); err != nil {
				return nil, t.blameBlob(err, e, blob.Hash)
			}
		}
		return record, nil
	})
}

// blameBlob turns a blob that was not found into the damage of the item that needs it.
func (t *table) blameBlob(err error, e entry, blob item.BlobHash) error {
	if errors.Is(err, ErrNotFound) {
		return &damage{location: location{t.id, e}, missing: &blob}
	}
	return err
}

// Has reports whether an item is listed. It does not read the item's body, so
// a later Get may still find it damaged.
func (s *Store) Has(key item.Key) bool {
	_, err := vouch(s, func() (entry, error) { return s.tableFor(key).find(key.Name) })
	return err == nil
}

// Blob returns a blob of any stored item, or [ErrNotFound].
func (s *Store) Blob(hash item.BlobHash) (item.PackedBlob, error) {
	return view(s, func() (item.PackedBlob, error) {
		_, packed, err := s.table(blobTable(hash)).get(hash)
		return item.PackedBlob{Hash: hash, Packed: packed}, err
	})
}

func (s *Store) eachBundle(visit func(*table, entry) error) error {
	for _, t := range s.allTables() {
		if t.id.kind() != item.Bundle {
			continue
		}
		entries, err := t.entries(All)
		if err != nil {
			return err
		}
		for _, e := range entries {
			if err := visit(t, e); err != nil {
				return err
			}
		}
	}
	return nil
}
