package store

import (
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
)

// An unlistedReason says why a table does not list a range of its file. The
// values are stored in index files. Those below duplicate are items that the
// store cannot serve.
type unlistedReason uint8

const (
	// unreadableFrame is a known frame that the disk failed to read.
	unreadableFrame unlistedReason = iota
	// blobMissing is an intact bundle that needs a blob which the store lacks.
	blobMissing
	// duplicate is a frame whose item is listed elsewhere.
	duplicate
	// padding is the rest of a bad sector, which an append of version 4 or earlier stepped over.
	padding
	// unreadableGap is unreadable bytes that may hold any frames. It is never
	// stored in an index.
	unreadableGap
)

// An unlistedRange is a part of a data file that its table does not list,
// though it may be intact. Padding and gaps have only an offset and a size.
// Bytes that are neither listed nor in an unlistedRange have been read, and
// hold no intact frame.
type unlistedRange struct {
	entry
	reason unlistedReason
	// missingBlob is the blob that a bundle lacks. The index does not store it,
	// so after a restart it is nil until a rescan.
	missingBlob *item.BlobHash
	// inManifest says that the manifest names every item that a gap may hold.
	inManifest bool
}

// isUnreadable reports whether the disk failed to read the range, which may
// hold the only copy of an item.
func (o unlistedRange) isUnreadable() bool {
	return o.reason == unreadableFrame || o.reason == unreadableGap
}

// mayHideItems reports whether the range may hold items that the store cannot
// name.
func (o unlistedRange) mayHideItems() bool { return o.reason == unreadableGap && !o.inManifest }

// withUnlisted returns the table's next state, with one more unlisted range.
// Like [table.with], it may be called only on the published state.
func (t table) withUnlisted(o unlistedRange) *table {
	t.unlisted, t.indexStale = append(t.unlisted, o), true
	return &t
}

// publishAdded publishes a table that has gained the added entries. Their items
// stop counting as missing, in this table and in those that overlap it.
func (s *Store) publishAdded(t *table, added []entry) {
	tables := append(s.overlapping(t.id), t)
	for i, t := range tables {
		if t.hasProblems() && len(added) > 0 {
			tables[i] = t.withRestored(added)
		}
	}
	s.publish(tables...)
}

// withRestored returns the table's next state, after some items have been
// stored again. They are no longer missing, and their old unlisted frames
// become duplicates.
func (t table) withRestored(stored []entry) *table {
	blocks := make(map[uint64]uint64, len(stored))
	for _, e := range stored {
		blocks[e.id] = e.block
	}
	t.unlisted, t.missing = slices.Clone(t.unlisted), t.missing.Minus(t.positions(stored...))
	for i, o := range t.unlisted {
		if block, ok := blocks[o.id]; ok && block == o.block && o.reason < duplicate {
			t.unlisted[i] = unlistedRange{entry: o.entry, reason: duplicate}
		}
	}
	return &t
}

// unlistedForIndex returns the unlisted ranges that the index file stores: all
// but the gaps, which each rescan finds again.
func (t *table) unlistedForIndex() []unlistedRange {
	return slices.DeleteFunc(slices.Clone(t.unlisted), func(o unlistedRange) bool { return o.reason == unreadableGap })
}

// hasUnreadable reports whether the table's file has unreadable bytes, which
// should be tried again.
func (t *table) hasUnreadable() bool {
	return slices.ContainsFunc(t.unlisted, unlistedRange.isUnreadable)
}

// hasProblems reports whether the table has unlisted ranges, or lacks items
// that the manifest records.
func (t *table) hasProblems() bool { return len(t.unlisted)+len(t.missing) > 0 }

func (s *Store) tablesWithProblems() []*table { return s.tablesWhere((*table).hasProblems) }

// fullyListed reports whether the table's entries cover every byte of its file.
func (t *table) fullyListed() bool { return t.total.Bytes == t.end && len(t.unlisted) == 0 }
