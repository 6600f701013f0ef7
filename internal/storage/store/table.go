package store

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// A table is one state of some data files and their index. It never changes, so
// readers use it without a lock; a change makes a new one.
type table struct {
	*folder
	id tableID
	// stale says that a restart would not arrive at this state until the
	// index is written again.
	stale bool
	// badSectors says that the disk gives other parts of the file than the unread, so that those are bad sectors.
	badSectors bool
	// harmed says that the last segment has bytes that are damaged or unread.
	harmed bool

	// older has the segments before the last, which has the name dataFile and lies from base to end.
	older     []segment
	gen       generation
	dataFile  string
	base, end int64

	total Summary
	// blocks spans every entry, and maybe some that are forgotten.
	blocks Range
	index  *index
	// recent holds the entries that the index lacks, in order of arrival. The
	// table's next state appends to the same array.
	recent []entry
	// tags has a byte of each of their ids, which is far quicker to search.
	tags []byte
	// forgotten holds the offsets of entries that the index wrongly has, in order.
	forgotten []int64

	// omitted holds what the file has, or may have, beyond the entries.
	omitted []omission
	// missing has the items that the manifest has and the table does not list, and gone its files that are away or cut.
	missing blockset.Set
	gone    []segment
	// readErr is why some of that is unread. The disk last refused new bytes at unreadSince, and reviewAt is when to try again.
	readErr               error
	unreadSince, reviewAt time.Time
}

func (f *folder) emptyTable(id tableID) *table {
	return &table{folder: f, id: id, index: noIndex}
}

func (t *table) indexFile() string { return t.indexOf(t.id) }

// with returns the table with more entries, and its data grown to end. Only
// the published state may be given more, since its array is shared.
func (t table) with(entries []entry, end int64) *table {
	for _, e := range entries {
		t.total.add(e)
		t.blocks = spanning(t.blocks, blockset.One(e.block))
		t.tags = append(t.tags, tagOf(e.id))
	}
	if len(t.missing) > 0 {
		t.missing = t.missing.Minus(t.positions(t.id, entries))
	}
	t.recent, t.end = append(t.recent, entries...), end
	return &t
}

// tagOf mixes an id's bits, since those of one shard's bundles end alike.
func tagOf(id uint64) byte { return byte(id * 0x9e3779b97f4a7c15 >> 56) }

// without returns the table with one of its entries forgotten.
func (t table) without(e entry) *table {
	if i := slices.Index(t.recent, e); i >= 0 {
		t.recent, t.tags = slices.Concat(t.recent[:i], t.recent[i+1:]), slices.Concat(t.tags[:i], t.tags[i+1:])
	} else {
		i, _ := slices.BinarySearch(t.forgotten, e.off)
		t.forgotten = slices.Insert(slices.Clip(t.forgotten), i, e.off)
	}
	t.total.remove(e)
	t.missing, t.stale = t.missing.Union(t.positions(t.id, []entry{e})), true
	return &t
}

// each calls visit, in order, for the entries with ids from lo to hi
// inclusive, until it returns false.
func (t *table) each(lo, hi uint64, visit func(entry) bool) error {
	recent := make([]entry, 0, 2) // A lookup's stay on the stack.
	for i := 0; i < len(t.recent); i++ {
		if lo == hi {
			skip := bytes.IndexByte(t.tags[i:], tagOf(lo))
			if skip < 0 {
				break
			}
			i += skip
		}
		if t.recent[i].id-lo <= hi-lo {
			recent = append(recent, t.recent[i])
		}
	}
	slices.SortFunc(recent, byID)
	more := true
	err := t.eachIndexed(lo, hi, func(e entry) bool {
		for ; more && len(recent) > 0 && byID(recent[0], e) < 0; recent = recent[1:] {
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

// eachIndexed is each without the recent entries.
func (t *table) eachIndexed(lo, hi uint64, visit func(entry) bool) error {
	err := t.index.each(t.folder, lo, hi, func(e entry) bool {
		_, forgotten := slices.BinarySearch(t.forgotten, e.off)
		return forgotten || visit(e)
	})
	return t.blame(err, entry{})
}

// eachIn calls visit for the entries in a range of blocks, in no particular order.
func (t *table) eachIn(blocks Range, visit func(entry)) error {
	inRange := func(e entry) bool {
		if blocks.Has(e.block) {
			visit(e)
		}
		return true
	}
	for _, e := range t.recent {
		inRange(e)
	}
	if !blocks.Overlaps(t.index.blocks) {
		return nil
	}
	return t.eachIndexed(0, math.MaxUint64, inRange)
}

func (t *table) entries(blocks Range) (entries []entry, err error) {
	err = t.eachIn(blocks, func(e entry) { entries = append(entries, e) })
	return entries, err
}

// lists reports whether the table has an entry.
func (t *table) lists(e entry) (found bool, err error) {
	err = t.each(e.id, e.id, func(other entry) bool {
		found = other == e
		return !found
	})
	return found, err
}

// search returns the first entry for which match holds, among those that
// share an id with name.
func (t *table) search(name [32]byte, match func(entry) (bool, error)) (found entry, err error) {
	var ok bool
	indexErr := t.each(idOf(name), idOf(name), func(e entry) bool {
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

// get returns the body of a name, in memory from take.
func (t *table) get(name [32]byte, take func(size int) []byte) (body []byte, err error) {
	_, err = t.search(name, func(e entry) (ok bool, err error) {
		var h head
		h, body, err = t.readEntry(e, take(e.size))
		return h.name == name, t.blame(err, e)
	})
	return body, err
}

func (t *table) readHead(e entry) (head, error) {
	b := make([]byte, headSize)
	if err := t.readData(b, e.off); err != nil {
		return head{}, t.blame(err, e)
	}
	h, ok := t.salt.parseHead(b)
	if !ok || idOf(h.name) != e.id {
		return head{}, t.blame(errCorrupt, e)
	}
	return h, nil
}

// checkBody reads an entry's frame, and keeps only its head.
func (t *table) checkBody(e entry) (head, error) {
	buffer := borrow(e.size)
	defer buffer.release()
	h, _, err := t.readEntry(e, buffer.b)
	return h, t.blame(err, e)
}

// readEntry reads an entry's frame into b, which has its size.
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

// reindex writes the table's index afresh.
func (t *table) reindex() (*table, error) {
	x := &index{covered: t.end, total: t.total, blocks: t.blocks}
	var fsys disk.FS = t.fs
	if !t.stale && len(t.omitted) == 0 && x.pages() == 1 {
		// A scan finds all that it says, and as quickly. With many shards, every few items need such an index.
		fsys = disk.NoSync(fsys)
	}
	err := writeIndex(fsys, t.indexFile(), t.indexSalt(), x, t.recorded(), func(visit func(entry) bool) error { return t.each(0, math.MaxUint64, visit) })
	next := *t
	next.index, next.recent, next.tags, next.forgotten, next.stale = x, nil, nil, nil, false
	return &next, err
}
