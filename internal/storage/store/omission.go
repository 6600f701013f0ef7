package store

import (
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
)

// A cause says why a table does not list some of its file. The numbers are those of the index.
type cause uint8

const (
	// unreadable is a frame that the disk would not give.
	unreadable cause = iota
	// setAside is a sound bundle that lacks a blob.
	setAside
	// replaced is a frame of which the table lists another copy.
	replaced
	// padding is the rest of a bad sector, which an append of version 4 or earlier stepped over.
	padding
	// gap is bytes that the disk would not give, and that may be any frames. No index has it.
	gap
)

// An omission is a part of a data file that its table does not list, though it
// may be sound. Padding and a gap have only an offset and a size. What is
// neither listed nor omitted has been read, and is no frame.
type omission struct {
	entry
	cause cause
	// missing is a blob that a bundle was set aside for, or nil until a start has found out.
	missing *item.BlobHash
	// accounted says that the manifest names every item that a gap may have, or that those are locators in a
	// sector that has stayed bad. They are then as good as missing, and peers rebuild them.
	accounted bool
}

// unread reports whether the disk would not give bytes that may be the only copy.
func (o omission) unread() bool { return o.cause == unreadable || o.cause == gap }

// mayHideItems reports whether the omission may be items of which nothing is known.
func (o omission) mayHideItems() bool { return o.cause == gap && !o.accounted }

// omitting returns the table with another omission. Like [table.with], it is only for the published state.
func (t table) omitting(o omission) *table {
	t.omitted, t.stale = append(t.omitted, o), true
	return &t
}

// replacing returns the table without its suspected losses about items that have been stored again.
func (t table) replacing(stored []entry) *table {
	if len(t.omitted) == 0 {
		return &t
	}
	blocks := make(map[uint64]uint64, len(stored))
	for _, e := range stored {
		blocks[e.id] = e.block
	}
	t.omitted = slices.Clone(t.omitted)
	for i, o := range t.omitted {
		if block, ok := blocks[o.id]; ok && block == o.block && o.cause < replaced {
			t.omitted[i] = omission{entry: o.entry, cause: replaced}
		}
	}
	return &t
}

// recorded returns the omissions that belong in the index.
func (t *table) recorded() []omission {
	return slices.DeleteFunc(slices.Clone(t.omitted), func(o omission) bool { return o.cause == gap })
}

func (t *table) hasUnread() bool { return slices.ContainsFunc(t.omitted, omission.unread) }

// whole reports whether the table lists every byte of its files.
func (t *table) whole() bool {
	size := t.last().size
	for _, f := range t.older {
		size += f.size
	}
	return t.total.Bytes == size && len(t.omitted) == 0
}
