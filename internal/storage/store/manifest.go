package store

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/proof/expected"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A manifestEntry records what one table has been given.
type manifestEntry struct {
	// size is how long the store has made the data file. It is zero for a file
	// that the store found and did not write.
	size int64
	// items has the items' positions in the table's [expected.List].
	items blockset.Set
}

func appendUvarints(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

// append encodes the entry: the file's size, and then each range of positions
// as a gap and a length.
func (h manifestEntry) append(b []byte) []byte {
	b = appendUvarints(b, uint64(h.size), uint64(len(h.items)))
	var last uint64
	for _, run := range h.items {
		b, last = appendUvarints(b, run.From-last, run.To-run.From), run.To
	}
	return b
}

// readRuns reads the ranges of positions that [manifestEntry.append] wrote
// after the size.
func readRuns(r *codec.Reader) (set blockset.Set) {
	var last uint64
	for range r.Count(2) {
		from := last + r.Uvarint()
		last = from + r.Uvarint()
		set = append(set, Range{From: from, To: last})
	}
	return set
}

// A manifest records what every table has been given, so that the store can
// tell what it lacks even if whole files vanish. Only a drop removes items from
// it.
//
// It is saved before the journal discards a write, so the two together name
// every confirmed bundle, page and tile. Only the store's writer uses it,
// except for lost and emptied.
type manifest struct {
	*folder
	// records has each table's encoded [manifestEntry].
	records map[fileID][]byte
	// size is an upper bound on the bytes that the records take in a file.
	size  int
	dirty bool
	// lost says that an earlier manifest is missing or unreadable, or its journal was missing, so the store may have held anything.
	lost atomic.Bool
	// emptied says that the earlier manifest was lost along with every other
	// file. So this manifest is complete for the files that it names.
	emptied atomic.Bool
	// journaled says that the journal may have writes that the manifest's files
	// lack. It is false once the store is closed.
	journaled bool

	// copies are the manifest's two files. They are overwritten in place, in
	// this order, which needs no free room and leaves one intact in a crash.
	copies [2]manifestCopy
	// room is the size to which the copies are padded, ahead of need.
	room int
	// obsolete names the older manifest files that the next save removes.
	obsolete []string
}

// get returns what a table has been given, which is empty for an unknown table.
func (m *manifest) get(id fileID) manifestEntry {
	r := codec.NewReader(m.records[id])
	return manifestEntry{int64(r.Uvarint()), readRuns(r)}
}

// recordOverhead bounds the bytes that a record takes in a file, besides its
// entry.
const recordOverhead = 16

// set replaces a table's entry in memory. An empty entry removes the table from
// the manifest.
func (m *manifest) set(id fileID, h manifestEntry) {
	old := m.records[id]
	if old != nil {
		m.size -= recordOverhead + len(old)
		delete(m.records, id)
	}
	if h.size > 0 || len(h.items) > 0 {
		m.records[id] = h.append(nil)
		m.size += recordOverhead + len(m.records[id])
	}
	m.dirty = m.dirty || !slices.Equal(m.records[id], old)
}

// commit sets some entries and saves the manifest. If saving fails, it restores
// the old entries.
func (m *manifest) commit(entries map[fileID]manifestEntry) error {
	old := map[fileID]manifestEntry{}
	for id, h := range entries {
		old[id] = m.get(id)
		m.set(id, h)
	}
	err := m.save()
	if err != nil {
		for id, h := range old {
			m.set(id, h)
		}
	}
	return err
}

// add merges h into a table's entry, keeping the greater size and the items of
// both.
func (m *manifest) add(id fileID, h manifestEntry) {
	old := m.get(id)
	m.set(id, manifestEntry{max(old.size, h.size), old.items.Union(h.items)})
}

// wrote reports whether the manifest records that the store wrote a file, or
// the file for which it is a substitute. Any other file came from outside, as
// from a backup.
func (m *manifest) wrote(id fileID) bool {
	return m.get(id).size > 0 || m.get(fileID{id.scope, id.gen &^ substituteBit}).size > 0
}

// maxGrowth bounds what a new file or listed item adds to a manifest.
const maxGrowth = 32

// recordWrite adds to the manifest the items in one of the journal's writes,
// and the size to which the write grows its file.
func (m *manifest) recordWrite(w write) {
	var positions []Range
	end := w.off
	for rest := w.data; len(rest) >= headSize; {
		h, ok := m.salt.parseHead(rest)
		if !ok {
			break
		}
		if kind := w.kind(); expected.Listed(kind) {
			positions = append(positions, m.listOf(w.scope).Find(h.block, func(key item.Key) bool { return key == keyOf(kind, h.name) }))
		}
		end, rest = end+int64(h.size), rest[min(h.size, len(rest)):]
	}
	m.add(w.fileID, manifestEntry{end, blockset.Of(positions...)})
}

// tables returns, in order, the tables that have an entry.
func (m *manifest) tables() []fileID { return slices.SortedFunc(maps.Keys(m.records), byFile) }

// The file format groups records in pages of up to pageTables scopes, and a
// record may name several files. This version writes one record to a page, and
// one file to a record.
const pageTables = 64

const manifestHeadSize = sumSize + 4 + 1

// The flags in the last byte of a manifest's head.
const lostBit, journaledBit, emptiedBit = 1, 2, 4

// encode returns the contents of a manifest file: a checksum, the length that
// it covers, the flags, and the pages.
func (m *manifest) encode() []byte {
	b := make([]byte, manifestHeadSize, manifestHeadSize+m.size)
	if m.lost.Load() {
		b[manifestHeadSize-1] |= lostBit
		if m.emptied.Load() {
			b[manifestHeadSize-1] |= emptiedBit
		}
	}
	if m.journaled {
		b[manifestHeadSize-1] |= journaledBit
	}
	for _, id := range m.tables() {
		page := codec.AppendBytes([]byte{byte(id.number() % pageTables)}, append(appendUvarints(nil, 1, uint64(id.gen)), m.records[id]...))
		b = codec.AppendBytes(appendUvarints(b, uint64(id.number()/pageTables)), page)
	}
	binary.BigEndian.PutUint32(b[sumSize:], uint32(len(b)))
	m.salt.seal(b)
	return b
}

// merge adds the entries of a manifest file to m, if the file is intact, and
// returns the file's flags.
func (m *manifest) merge(b []byte) (bits byte, intact bool) {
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
		page := uint32(pages.Uvarint())
		for r := codec.NewReader(pages.Bytes()); r.Len() > 0 && r.Err() == nil; {
			m.mergeRecord(scopeNumbered(page*pageTables+uint32(r.Byte())), codec.NewReader(r.Bytes()))
		}
	}
	m.journaled = m.journaled || b[manifestHeadSize-1]&journaledBit != 0
	return b[manifestHeadSize-1], true
}

// mergeRecord adds one record of a manifest file to m. A record that names
// several files does not say which has each item, so every file gets all the
// items.
func (m *manifest) mergeRecord(of scope, r *codec.Reader) {
	sizes := map[generation]int64{}
	for range r.Count(2) {
		gen := generation(r.Uvarint())
		sizes[gen] = int64(r.Uvarint())
	}
	if len(sizes) == 0 { // The items came in a file that the store did not write.
		sizes[0] = 0
	}
	items := readRuns(r)
	for gen, size := range sizes {
		if of.valid() {
			m.add(fileID{of, gen}, manifestEntry{size, items})
		}
	}
}

// mergeVersion4 is merge for the file in which version 4 listed its bundles.
func (m *manifest) mergeVersion4(b []byte) (intact bool) {
	lines, intact := m.salt.unseal(b)
	var shard item.Shard
	for r := codec.NewReader(lines); intact && r.Len() > 0; {
		shard += item.Shard(r.Uvarint())
		size, _ := int64(r.Uvarint()), r.Uvarint()
		if size == 0 { // Zeros may end the file.
			break
		}
		m.add(fileID{scope: scopeOf(item.Bundle, shard)}, manifestEntry{size, readRuns(r)})
	}
	return intact
}

// listOf returns the list of all items that belong in a scope. The manifest
// names items by their positions in that list.
func (f *folder) listOf(id scope) expected.List {
	return expected.List{Kind: id.kind(), Sharding: f.sharding.At(id.grain()), Shard: id.grain().Group(id.shard())}
}

// positions returns where the entries' items stand in the table's
// [expected.List]. It is empty for kinds that have no list, such as locators.
func (t *table) positions(entries ...entry) blockset.Set {
	return positionsIn(t.listOf(t.id.scope), entries)
}

// positionsIn returns where the entries' items stand in list. Entries lack
// whole keys, so it matches them by block and digest.
func positionsIn(list expected.List, entries []entry) blockset.Set {
	ranges := make([]Range, len(entries))
	for i, e := range entries {
		ranges[i] = list.Find(e.block, func(key item.Key) bool { return Digest(key) == splitMix64(e.id) })
	}
	return blockset.Of(ranges...)
}
