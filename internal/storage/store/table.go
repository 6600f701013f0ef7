package store

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
)

// A table is one state of a data file and its index. A published state never
// changes, so readers use it without a lock. Each change makes a new state.
type table struct {
	*folder
	id fileID
	// indexStale says that the index file must be written again, or a restart
	// would not arrive at this state.
	indexStale bool
	// badSectors says that the file's unreadable ranges are only bad sectors,
	// since other parts of it can be read.
	badSectors bool
	// damaged says that the file has corrupt or unreadable bytes, so nothing
	// more is appended to it.
	damaged bool

	// dataFile is the data file's name, and end its size, which is zero if the
	// file is missing.
	dataFile string
	end      int64

	// contents may still span the blocks and shards of removed entries.
	contents
	index *index
	// unindexed has the entries that the index file lacks, in order of arrival.
	// The table's next state appends to the same array.
	unindexed []entry
	// tags has a one-byte hash of each unindexed entry's key, which is far
	// quicker to search.
	tags []byte
	// removed has the sorted offsets of entries that are still in the index
	// file, but no longer listed.
	removed []int64

	// unlisted has what the file holds, or may hold, beyond the listed entries.
	unlisted []unlistedRange
	// missing has the positions of the items that the manifest records for this
	// table, and that no table lists.
	missing blockset.Set
	// readErr is the disk's error for an unreadable range. unreadableSince is
	// when a new range last became unreadable, and rescanAt is when to try
	// again.
	readErr                   error
	unreadableSince, rescanAt time.Time
}

// emptyTable returns an unpublished table with no entries. It creates no file.
func (f *folder) emptyTable(id fileID) *table {
	return &table{folder: f, id: id, dataFile: f.name(id), index: noIndex}
}

func (t *table) indexFile() string { return t.indexOf(t.id) }

// entryOf returns the entry for the frame with head h at an offset of the
// table's file.
func (t *table) entryOf(h head, off int64) entry {
	e := entry{id: idOf(h.name), block: h.block, off: off, size: h.size}
	if t.id.isShared() {
		e.slot = uint8(t.sharding.Of(keyOf(t.id.kind(), h.name)) % (1 << t.id.grain()))
	}
	return e
}

// add lists an entry in a table that is not yet published.
func (t *table) add(e entry) {
	t.contents.add(t.id.scope, e)
	t.unindexed, t.tags = append(t.unindexed, e), append(t.tags, tagOf(t.id.key(e)))
}

// with returns the table's next state, with more entries and its file grown to
// end. It may be called only on the published state, since successive states
// share an array.
func (t table) with(entries []entry, end int64) *table {
	for _, e := range entries {
		t.add(e)
	}
	t.end = end
	return &t
}

// tagOf hashes a key to one byte. It mixes all the bits, since the keys of one
// shard's bundles end alike.
func tagOf(key uint64) byte { return byte(key * 0x9e3779b97f4a7c15 >> 56) }

// without returns the table's next state, in which e is no longer listed and
// its item is missing.
func (t table) without(e entry) *table {
	if i := slices.Index(t.unindexed, e); i >= 0 {
		t.unindexed, t.tags = slices.Concat(t.unindexed[:i], t.unindexed[i+1:]), slices.Concat(t.tags[:i], t.tags[i+1:])
	} else {
		i, _ := slices.BinarySearch(t.removed, e.off)
		t.removed = slices.Insert(slices.Clip(t.removed), i, e.off)
	}
	t.total.remove(e)
	t.missing, t.indexStale = t.missing.Union(t.positions(e)), true
	return &t
}

// each calls visit, in key order, for the listed entries within keys, until
// visit returns false. It merges the index file with the entries in memory.
func (t *table) each(keys keyRange, visit func(entry) bool) error {
	recent := make([]entry, 0, 2) // small enough to stay on the stack in a lookup
	for i := 0; i < len(t.unindexed); i++ {
		if keys.lo == keys.hi {
			skip := bytes.IndexByte(t.tags[i:], tagOf(keys.lo))
			if skip < 0 {
				break
			}
			i += skip
		}
		if keys.has(t.id.key(t.unindexed[i])) {
			recent = append(recent, t.unindexed[i])
		}
	}
	slices.SortFunc(recent, t.id.byKey)
	more := true
	err := t.eachIndexed(keys, func(e entry) bool {
		for ; more && len(recent) > 0 && t.id.byKey(recent[0], e) < 0; recent = recent[1:] {
			more = visit(recent[0])
		}
		more = more && visit(e)
		return more
	})
	for ; err == nil && more && len(recent) > 0; recent = recent[1:] {
		more = visit(recent[0])
	}
	return err
}

// eachIndexed is [table.each] for only the entries in the index file.
func (t *table) eachIndexed(keys keyRange, visit func(entry) bool) error {
	err := t.index.each(t.folder, keys, func(e entry) bool {
		_, forgotten := slices.BinarySearch(t.removed, e.off)
		return forgotten || visit(e)
	})
	return t.asDamage(err, entry{})
}

// eachIn calls visit for the entries of some shards in a range of blocks, in no particular order.
func (t *table) eachIn(shards span, blocks Range, visit func(entry)) error {
	inRange := func(e entry) bool {
		if blocks.Has(e.block) && shards.has(t.id.shardOf(e)) {
			visit(e)
		}
		return true
	}
	for _, e := range t.unindexed {
		inRange(e)
	}
	if !blocks.Overlaps(t.index.blocks) || !shards.overlaps(t.id.shards()) {
		return nil
	}
	return t.eachIndexed(t.id.keys(shards), inRange)
}

// entries returns all the entries that the table lists for shards, in no
// particular order.
func (t *table) entries(shards span) (entries []entry, err error) {
	err = t.eachIn(shards, All, func(e entry) { entries = append(entries, e) })
	return entries, err
}

// eachLike calls visit for the entries that have e's shard and id, until visit
// returns false.
func (t *table) eachLike(e entry, visit func(entry) bool) error {
	return t.each(keyRange{t.id.key(e), t.id.key(e)}, func(other entry) bool { return other.id != e.id || visit(other) })
}

// lists reports whether exactly this entry is still listed.
func (t *table) lists(e entry) (found bool, err error) {
	err = t.eachLike(e, func(other entry) bool {
		found = other == e
		return !found
	})
	return found, err
}

// search returns the first entry that match accepts, among those with name's
// id, or [ErrNotFound]. Names can share an id, so match usually reads the frame
// to compare the whole name.
func (t *table) search(name [32]byte, match func(entry) (bool, error)) (found entry, err error) {
	var ok bool
	indexErr := t.eachLike(t.entryOf(head{name: name}, 0), func(e entry) bool {
		found = e
		ok, err = match(e)
		return !ok && err == nil
	})
	if ok || err != nil {
		return found, err
	}
	return entry{}, cmp.Or(indexErr, ErrNotFound)
}

// find returns the entry for a name, without reading its body.
func (t *table) find(name [32]byte) (entry, error) {
	return t.search(name, func(e entry) (bool, error) {
		h, err := t.readHead(e)
		return h.name == name, err
	})
}

// verify returns the entry for a name, once its body has been checked.
func (t *table) verify(name [32]byte) (entry, error) {
	return t.search(name, func(e entry) (bool, error) {
		h, err := t.checkBody(e)
		return h.name == name, err
	})
}

// get returns the checked body of the frame with a name, in memory from alloc.
func (t *table) get(name [32]byte, alloc func(size int) []byte) (body []byte, err error) {
	_, err = t.search(name, func(e entry) (ok bool, err error) {
		var h head
		h, body, err = t.readEntry(e, alloc(e.size))
		return h.name == name, t.asDamage(err, e)
	})
	return body, err
}

func (t *table) readData(b []byte, off int64) error { return t.readAt(t.dataFile, b, off) }

// scanData is [folder.scan] for the table's file.
func (t *table) scanData(from, to int64, visit func(e entry, body []byte) error) (unread int, err error) {
	return t.scan(t.dataFile, from, to, func(off int64, h head, body []byte) error { return visit(t.entryOf(h, off), body) })
}

// readHead reads the head of the frame at e. It returns a [damage] if the head
// is corrupt or unreadable, or belongs to another frame.
func (t *table) readHead(e entry) (head, error) {
	b := make([]byte, headSize)
	if err := t.readData(b, e.off); err != nil {
		return head{}, t.asDamage(err, e)
	}
	h, ok := t.salt.parseHead(b)
	if !ok || idOf(h.name) != e.id {
		return head{}, t.asDamage(errCorrupt, e)
	}
	return h, nil
}

// checkBody verifies the whole frame at e, and returns only its head.
func (t *table) checkBody(e entry) (head, error) {
	buffer := getBuffer(e.size)
	defer buffer.release()
	h, _, err := t.readEntry(e, buffer.b)
	return h, t.asDamage(err, e)
}

// readEntry reads the frame at e into b, which has the frame's size, checks it,
// and returns its head and body.
func (t *table) readEntry(e entry, b []byte) (head, []byte, error) {
	if err := t.readData(b, e.off); err != nil {
		return head{}, nil, err
	}
	h, body, err := t.salt.parseFrame(b)
	if err == nil && idOf(h.name) != e.id {
		err = errCorrupt
	}
	return h, body, err
}

// reindex writes the table's index file, and returns the next state, which has
// no entries left in memory.
func (t *table) reindex() (*table, error) {
	x, err := t.writeIndex()
	next := *t
	next.index, next.contents, next.unindexed, next.tags, next.removed, next.indexStale = x, x.contents, nil, nil, nil, false
	return &next, err
}
