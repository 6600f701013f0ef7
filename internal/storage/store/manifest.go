package store

import (
	"encoding/binary"
	"iter"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A holding is what a table has been given since its shard was last dropped.
type holding struct {
	// files are those that the store has written, oldest first, with the sizes that it gave them.
	files []segment
	// items has their positions.
	items blockset.Set
}

// and returns all that either holding has.
func (h holding) and(o holding) holding {
	for _, f := range o.files {
		if i := indexOf(h.files, f.gen); i < 0 {
			h.files = append(h.files, f)
		} else {
			h.files[i].size = max(h.files[i].size, f.size)
		}
	}
	return holding{h.files, h.items.Union(o.items)}
}

func (h holding) append(b []byte) []byte {
	b = appendUvarints(b, uint64(len(h.files)))
	for _, f := range h.files {
		b = appendUvarints(b, uint64(f.gen), uint64(f.size))
	}
	b = appendUvarints(b, uint64(len(h.items)))
	var last uint64
	for _, run := range h.items {
		b, last = appendUvarints(b, run.From-last, run.To-run.From), run.To
	}
	return b
}

func readHolding(r *codec.Reader) (h holding) {
	for range r.Count(2) {
		h.files = append(h.files, segment{generation(r.Uvarint()), int64(r.Uvarint())})
	}
	h.items = readRuns(r)
	return h
}

func readRuns(r *codec.Reader) (set blockset.Set) {
	var last uint64
	for range r.Count(2) {
		from := last + r.Uvarint()
		last = from + r.Uvarint()
		set = append(set, Range{From: from, To: last})
	}
	return set
}

// A manifest has the holding of every table, so that the store can tell what it lacks, whatever has
// become of the bytes. Only a drop takes anything from it.
//
// It is saved before the journal forgets a write, so the two together name every confirmed item that has a position.
// Only the store's writer uses it, but for lost, emptied and journalAway.
type manifest struct {
	*folder
	// pages has, under id/pageTables, a record for each table: id%pageTables and the bytes of its holding.
	pages map[tableID][]byte
	// size bounds that of the pages in a file.
	size  int
	dirty bool
	// upgrading has the bits that say which tables an earlier release has left unnamed, until [Store.presume] has seen to them.
	upgrading byte
	// lost says that an earlier manifest is missing or unreadable, so the store may have held anything.
	lost atomic.Bool
	// emptied says that it was lost along with every other file. So this one is complete for the files that it names.
	emptied atomic.Bool
	// journalAway says that the journal was missing after a crash, and is not back. It may have any items.
	journalAway atomic.Bool
	// journaled says that a journal may have writes that the files lack. It is false once a store is closed.
	journaled bool

	// copies are written in place and in this order, which needs no room and leaves one whole in a crash.
	copies [2]manifestCopy
	// room is the size that they are given, ahead of need.
	room int
	// obsolete names the files that the next save makes needless.
	obsolete []string
}

func (m *manifest) holding(id tableID) holding {
	if _, record, _ := findRecord(m.pages[id/pageTables], id); len(record) > 0 {
		return readHolding(codec.NewReader(record))
	}
	return holding{}
}

func (m *manifest) set(id tableID, h holding) {
	var record []byte
	if len(h.files)+len(h.items) > 0 {
		record = codec.AppendBytes([]byte{byte(id % pageTables)}, h.append(nil))
	}
	old := m.pages[id/pageTables]
	before, _, after := findRecord(old, id)
	page := slices.Concat(before, record, after)
	m.dirty = m.dirty || !slices.Equal(page, old)
	m.size += len(page) - len(old) + 2*binary.MaxVarintLen32*(min(len(page), 1)-min(len(old), 1))
	if m.pages[id/pageTables] = page; len(page) == 0 {
		delete(m.pages, id/pageTables)
	}
}

func (m *manifest) add(id tableID, h holding) { m.set(id, m.holding(id).and(h)) }

// incomplete reports whether the store may have been given items that it does not name.
func (m *manifest) incomplete() bool { return m.lost.Load() || m.journalAway.Load() }

// names reports whether it has all of a table's files.
func (m *manifest) names(t *table) bool {
	own := m.holding(t.id).files
	return !slices.ContainsFunc(t.files(), func(f segment) bool { return indexOf(own, f.gen) < 0 && indexOf(own, f.gen&^standIn) < 0 })
}

// maxGrowth bounds what a new file or item adds to a manifest.
const maxGrowth = 32

// note adds a write of the journal.
func (m *manifest) note(w write) {
	var entries []entry
	end := w.off
	for rest := w.data; len(rest) >= headSize; {
		h, ok := m.salt.parseHead(rest)
		if !ok {
			break
		}
		if w.table.hasPositions() {
			entries = append(entries, entry{id: idOf(h.name), block: h.block})
		}
		end, rest = end+int64(h.size), rest[min(h.size, len(rest)):]
	}
	m.add(w.table, holding{[]segment{{w.gen, end}}, m.positions(w.table, entries)})
}

// tables yields the ids that have a holding, in no particular order.
func (m *manifest) tables() iter.Seq[tableID] {
	return func(yield func(tableID) bool) {
		for page, records := range m.pages {
			for r := codec.NewReader(records); r.Len() > 0; r.Bytes() {
				if !yield(page*pageTables + tableID(r.Byte())) {
					return
				}
			}
		}
	}
}

const manifestHeadSize = sumSize + 4 + 1

// The bits of the last byte of that head.
const lostBit, journaledBit, emptiedBit, journalAwayBit = 1, 2, 4, 8

// unlistedBit stays for good: see [Store.Unlisted].
const unnamedBundlesBit, unnamedIndexBit, unlistedBit = 16, 32, 64

// encode returns a checksum, the length that it covers, those bits, and the pages.
func (m *manifest) encode() []byte {
	b := make([]byte, manifestHeadSize, manifestHeadSize+m.size)
	if b[manifestHeadSize-1] = m.upgrading; m.lost.Load() {
		b[manifestHeadSize-1] |= lostBit
		if m.emptied.Load() {
			b[manifestHeadSize-1] |= emptiedBit
		}
	}
	if m.journalAway.Load() {
		b[manifestHeadSize-1] |= journalAwayBit
	}
	if m.journaled || m.journalAway.Load() {
		b[manifestHeadSize-1] |= journaledBit
	}
	for _, page := range slices.Sorted(maps.Keys(m.pages)) {
		b = codec.AppendBytes(appendUvarints(b, uint64(page)), m.pages[page])
	}
	binary.BigEndian.PutUint32(b[sumSize:], uint32(len(b)))
	m.salt.seal(b)
	return b
}

// merge adds the holdings in a manifest's file, if it is sound, and returns its bits.
func (m *manifest) merge(b []byte) (bits byte, sound bool) {
	if len(b) < manifestHeadSize {
		return 0, false
	}
	size := int64(binary.BigEndian.Uint32(b[sumSize:]))
	if size < manifestHeadSize || size > int64(len(b)) {
		return 0, false
	}
	if _, ok := m.salt.unseal(b[:size]); !ok {
		return 0, false
	}
	for pages := codec.NewReader(b[manifestHeadSize:size]); pages.Len() > 0 && pages.Err() == nil; {
		page := tableID(pages.Uvarint())
		for r := codec.NewReader(pages.Bytes()); r.Len() > 0 && r.Err() == nil; {
			id := page*pageTables + tableID(r.Byte())
			if h := readHolding(codec.NewReader(r.Bytes())); id.known() {
				m.add(id, h)
			}
		}
	}
	m.journaled = m.journaled || b[manifestHeadSize-1]&journaledBit != 0
	return b[manifestHeadSize-1], true
}

// mergeVersion4 is merge for the file in which version 4 listed its bundles.
func (m *manifest) mergeVersion4(b []byte) (sound bool) {
	lines, sound := m.salt.unseal(b)
	var shard item.Shard
	for r := codec.NewReader(lines); sound && r.Len() > 0; {
		shard += item.Shard(r.Uvarint())
		size, _ := int64(r.Uvarint()), r.Uvarint()
		if size == 0 { // Zeros may end the file.
			break
		}
		m.add(tableOf(item.Bundle, shard), holding{[]segment{{0, size}}, readRuns(r)})
	}
	return sound
}
