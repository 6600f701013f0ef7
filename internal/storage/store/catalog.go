package store

import (
	"encoding/binary"
	"iter"
	"maps"
	"math/bits"
	"slices"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	// pageTables is how many neighbouring tables share a page of the catalog.
	pageTables = 64
	// maxUnpacked is how many tables are kept ready for use, before short ones are packed.
	maxUnpacked = 1024
	// A short table has at most so many recent entries and pages of index.
	shortTable = 32
)

// A catalog has the published state of every table. [Store.mu] guards it.
//
// With 16 shard bits and few peers, a store has up to 131,072, which would take 80 MB as
// they are. So most are packed into about 50 bytes, and unpacked for each use.
type catalog struct {
	limit    int // of maxUnpacked
	unpacked map[tableID]*table
	pages    map[tableID]catalogPage // under id/pageTables
}

// A catalogPage has some neighbouring tables, and their sum. Partners ask
// for summaries all the time, which so cost as much as the pages, and not as the tables.
type catalogPage struct {
	// records has one of each table, in order, and never changes. A record
	// is id%pageTables and the table's packed bytes, of which an unpacked table has none.
	records []byte
	// filled has the bit id%pageTables of each table that has entries.
	filled uint64
	total  Summary
	// blocks spans every entry, and maybe some that are gone.
	blocks Range
}

// recount puts a table in the place of one that had the total old.
func (p *catalogPage) recount(id tableID, old Summary, t *table) {
	p.total.merge(Summary{-old.Count, -old.Bytes, -old.Digest})
	p.total.merge(t.total)
	bit := uint64(1) << (id % pageTables)
	if p.filled &^= bit; p.filled == 0 {
		p.blocks = Range{}
	}
	if t.total.Count > 0 {
		p.filled, p.blocks = p.filled|bit, spanning(p.blocks, t.blocks)
	}
}

// A tableMeta is what can be known of a table without unpacking it.
type tableMeta struct {
	id    tableID
	end   int64
	total Summary
	// blocks spans every entry, and recent counts those that the index lacks.
	blocks Range
	recent int
}

func (t *table) tableMeta() tableMeta {
	return tableMeta{t.id, t.end, t.total, t.blocks, len(t.recent)}
}

// spanning returns the least range that covers two, of which the first may be empty.
func spanning(a, b Range) Range {
	if a.From >= a.To {
		return b
	}
	return Range{From: min(a.From, b.From), To: max(a.To, b.To)}
}

// packable reports whether a table is short, and has nothing that [table.pack] leaves out.
func (t *table) packable() bool {
	sound := !t.stale && !t.badSectors && !t.harmed && t.readErr == nil && len(t.forgotten)+len(t.omitted)+len(t.missing)+len(t.gone) == 0
	return sound && t.id.kind() != blobKind && t.dataFile != "" && len(t.recent)+len(t.index.firsts) <= shortTable
}

func appendUvarints(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

// pack appends the table's metadata, and then its files, its recent entries and its index. Differences may wrap around.
func (t *table) pack(b []byte) []byte {
	x, span := t.index, t.blocks
	b = binary.BigEndian.AppendUint64(b, t.total.Digest)
	b = appendUvarints(b, uint64(t.end), uint64(t.total.Count), uint64(t.end-t.total.Bytes), span.From, span.To-span.From, uint64(len(t.recent)))
	b = holding{files: t.files()}.append(b)
	for _, e := range t.recent {
		b = appendUvarints(binary.BigEndian.AppendUint64(b, e.id), e.block-span.From, uint64(t.end-e.off), uint64(e.size))
	}
	if x == noIndex {
		return b
	}
	b = appendUvarints(binary.BigEndian.AppendUint32(b, uint32(x.salt)), uint64(t.end-x.covered), x.blocks.From-span.From, span.To-x.blocks.To)
	for _, id := range x.firsts {
		b = binary.BigEndian.AppendUint64(b, id)
	}
	return b
}

func readTableMeta(r *codec.Reader, id tableID) tableMeta {
	g := tableMeta{id: id}
	g.total.Digest, g.end, g.total.Count = r.Uint64(), int64(r.Uvarint()), int(r.Uvarint())
	g.total.Bytes, g.blocks.From = g.end-int64(r.Uvarint()), r.Uvarint()
	g.blocks.To, g.recent = g.blocks.From+r.Uvarint(), int(r.Uvarint())
	return g
}

func (f *folder) unpack(id tableID, packed []byte) *table {
	r := codec.NewReader(packed)
	g, t := readTableMeta(r, id), f.emptyTable(id)
	for _, file := range readHolding(r).files {
		t = t.followedBy(file)
	}
	t.total, t.recent, t.tags = g.total, make([]entry, g.recent), make([]byte, g.recent)
	t.blocks = g.blocks
	indexed := g.total
	for i := range t.recent {
		e := entry{r.Uint64(), g.blocks.From + r.Uvarint(), g.end - int64(r.Uvarint()), int(r.Uvarint())}
		t.recent[i], t.tags[i] = e, tagOf(e.id)
		indexed.remove(e)
	}
	if r.Len() == 0 {
		return t
	}
	t.index = &index{
		file: t.indexFile(), total: indexed, salt: salt(r.Uint32()), covered: g.end - int64(r.Uvarint()),
		blocks: Range{From: g.blocks.From + r.Uvarint(), To: g.blocks.To - r.Uvarint()},
	}
	t.index.firsts = make([]uint64, r.Len()/8)
	for i := range t.index.firsts {
		t.index.firsts[i] = r.Uint64()
	}
	return t
}

// find returns a table's packed bytes, if it has any, and the parts of its page before and after its record.
func (c *catalog) find(id tableID) (before, packed, after []byte) {
	return findRecord(c.pages[id/pageTables].records, id)
}

func findRecord(page []byte, id tableID) (before, packed, after []byte) {
	for r := codec.NewReader(page); r.Len() > 0; {
		start := len(page) - r.Len()
		switch slot, packed := tableID(r.Byte()), r.Bytes(); {
		case slot == id%pageTables:
			return page[:start], packed, r.Rest()
		case slot > id%pageTables:
			return page[:start], nil, page[start:]
		}
	}
	return page, nil, nil
}

// table returns [noTable] if there is none.
func (c *catalog) table(f *folder, id tableID) *table {
	if t := c.unpacked[id]; t != nil {
		return t
	}
	if _, packed, _ := c.find(id); len(packed) > 0 {
		return f.unpack(id, packed)
	}
	return noTable
}

// tableMeta is zero if there is no such table.
func (c *catalog) tableMeta(id tableID) tableMeta {
	if t := c.unpacked[id]; t != nil {
		return t.tableMeta()
	}
	if _, packed, _ := c.find(id); len(packed) > 0 {
		return readTableMeta(codec.NewReader(packed), id)
	}
	return tableMeta{}
}

// set removes a table if it is given [noTable].
func (c *catalog) set(id tableID, t *table) {
	page := c.pages[id/pageTables]
	page.recount(id, c.tableMeta(id).total, t)
	c.pages[id/pageTables] = page
	_, was := c.unpacked[id]
	delete(c.unpacked, id)
	var record []byte
	switch slot := []byte{byte(id % pageTables)}; {
	case t == noTable:
	case len(c.unpacked) >= c.limit && t.packable():
		record = codec.AppendBytes(slot, t.pack(make([]byte, 0, 256)))
	default:
		if c.unpacked[id], record = t, codec.AppendBytes(slot, nil); was {
			return
		}
	}
	before, _, after := c.find(id)
	page.records = slices.Concat(before, record, after)
	if c.pages[id/pageTables] = page; len(page.records) == 0 {
		delete(c.pages, id/pageTables)
	}
}

// pagesIn returns, in order, no fewer than the pages that there are from first to last.
func (c *catalog) pagesIn(first, last tableID) (pages []tableID) {
	if int(last-first) > len(c.pages) {
		return slices.DeleteFunc(slices.Sorted(maps.Keys(c.pages)), func(page tableID) bool { return page < first || page > last })
	}
	for page := first; page <= last; page++ {
		pages = append(pages, page)
	}
	return pages
}

// appendTableMetas appends those of a page's tables that are from first to last.
func (c *catalog) appendTableMetas(tableMetas []tableMeta, page, first, last tableID) []tableMeta {
	for r := codec.NewReader(c.pages[page].records); r.Len() > 0; {
		switch id, packed := page*pageTables+tableID(r.Byte()), r.Bytes(); {
		case id < first:
		case id > last:
			return tableMetas
		case len(packed) > 0:
			tableMetas = append(tableMetas, readTableMeta(codec.NewReader(packed), id))
		default:
			tableMetas = append(tableMetas, c.unpacked[id].tableMeta())
		}
	}
	return tableMetas
}

// lastTable is the highest id.
const lastTable = ^tableID(0)

// tableMetas yields those of the tables from first to last, in order. The store may change meanwhile.
func (s *Store) tableMetas(first, last tableID) iter.Seq[tableMeta] {
	return func(yield func(tableMeta) bool) {
		s.mu.RLock()
		if first == last {
			g := s.tables.tableMeta(first)
			s.mu.RUnlock()
			if g != (tableMeta{}) {
				yield(g)
			}
			return
		}
		pages := s.tables.pagesIn(first/pageTables, last/pageTables)
		s.mu.RUnlock()
		var tableMetas []tableMeta
		for _, page := range pages {
			s.mu.RLock()
			tableMetas = s.tables.appendTableMetas(tableMetas[:0], page, first, last)
			s.mu.RUnlock()
			for _, g := range tableMetas {
				if !yield(g) {
					return
				}
			}
		}
	}
}

// tableMetasOf yields those of every table of a kind.
func (s *Store) tableMetasOf(kind item.Kind) iter.Seq[tableMeta] {
	return s.tableMetas(tableOf(kind, 0), tableOf(kind, item.MaxShard))
}

// sumOfPages returns that of the tables from first to last, if the sums of their pages tell it for some blocks.
func (s *Store) sumOfPages(first, last tableID, blocks Range) (sum Summary, ok bool) {
	if first%pageTables != 0 || (last+1)%pageTables != 0 {
		return Summary{}, false
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, id := range s.tables.pagesIn(first/pageTables, last/pageTables) {
		switch page := s.tables.pages[id]; {
		case !blocks.Overlaps(page.blocks):
		case blocks.Covers(page.blocks):
			sum.merge(page.total)
		default:
			return Summary{}, false
		}
	}
	return sum, true
}

// appendGroups appends those that have a table of a kind with entries.
func (c *catalog) appendGroups(groups []item.Shard, kind item.Kind, grain item.Grain) []item.Shard {
	for _, page := range c.pagesIn(tableOf(kind, 0)/pageTables, tableOf(kind, item.MaxShard)/pageTables) {
		for filled := c.pages[page].filled; filled != 0; filled &= filled - 1 {
			id := page*pageTables + tableID(bits.TrailingZeros64(filled))
			if group := grain.Group(id.shard()); len(groups) == 0 || groups[len(groups)-1] != group {
				groups = append(groups, group)
			}
		}
	}
	return groups
}
