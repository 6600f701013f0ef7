package store

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"sync"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// An entry says where a frame lies in a table.
type entry struct {
	id    uint64 // idOf the frame's name; two names may share one
	block uint64
	off   int64
	size  int
	slot  uint8 // its shard, counted from the table's first
}

func (e entry) end() int64 { return e.off + int64(e.size) }

// idOf shortens a frame's name to the 64 bits that an index keeps.
func idOf(name [32]byte) uint64 {
	return binary.BigEndian.Uint64(name[:]) ^ binary.BigEndian.Uint64(name[24:])
}

func byOffset(a, b entry) int { return cmp.Compare(a.off, b.off) }

const (
	unlistedRangeSize = entrySize + 8
	entrySize         = 8 + 6 + 6 + 4
	pageEntries       = 170
	pageSize          = sumSize + pageEntries*entrySize // just under 4 KiB
	indexHeadSize     = sumSize + 7*8
)

// contents sums up a set of a table's entries.
type contents struct {
	total    Summary
	blocks   Range // spans every entry
	nonEmpty shardSet
}

// add counts an entry of a table of scope id in the totals.
func (c *contents) add(id scope, e entry) {
	c.total.add(e)
	c.blocks = spanning(c.blocks, blockset.One(e.block))
	c.nonEmpty.add(id.shardOf(e))
}

// spanning returns the smallest range that covers a and b. Only a may be empty.
func spanning(a, b Range) Range {
	if a.From >= a.To {
		return b
	}
	return Range{From: min(a.From, b.From), To: max(a.To, b.To)}
}

// An index is a file of the entries in the first covered bytes of a data file,
// sorted by [scope.key]. Memory holds the first key of each page, so a lookup
// reads one page. The zero index is empty.
type index struct {
	id      scope
	file    string // the index file's name
	covered int64
	contents
	firsts []uint64
	// salt is the checksum of the file's head. It starts each page's checksum,
	// so a page of one index is never accepted as a page of another.
	salt salt

	mu   sync.Mutex
	sums map[keyRange]partialSum
}

var noIndex = &index{}

// writeIndex replaces the table's index file with one that has all its entries,
// and returns the new index. It streams a few pages at a time, to bound memory.
func (t *table) writeIndex() (*index, error) {
	x, unlisted := &index{id: t.id.scope, file: t.indexFile(), covered: t.end, contents: contents{total: t.total, blocks: t.blocks}}, t.unlistedForIndex()
	head := appendSealed(nil, t.salt,
		uint64(x.covered), uint64(x.total.Count), uint64(x.total.Bytes), x.total.Digest, x.blocks.From, x.blocks.To, uint64(len(unlisted)))
	x.salt, x.firsts = salt(binary.BigEndian.Uint32(head)), make([]uint64, 0, x.pages())
	fsys := t.fs
	skipSync := !t.indexStale && len(t.unlisted) == 0
	if skipSync { // The old index plus a scan gives the same entries, so it does no harm if a power loss brings the old index back.
		fsys = disk.WithoutSync(fsys)
	}
	return x, disk.ReplaceWith(fsys, x.file, func(file *disk.Writer) error {
		w := bufio.NewWriterSize(file, min(x.pages()+1, 16)*pageSize)
		// A bufio.Writer keeps its first error for Flush.
		write := func(b []byte) { _, _ = w.Write(b) }
		write(head)
		words := make([]uint64, 0, 3*pageEntries)
		endPage := func() {
			if len(words) > 0 {
				write(appendSealed(w.AvailableBuffer(), x.salt, words...))
				words = words[:0]
			}
		}
		err := t.each(allKeys, func(e entry) bool {
			if x.nonEmpty.add(t.id.shardOf(e)); len(words) == 0 {
				x.firsts = append(x.firsts, t.id.key(e))
			}
			if words = e.appendWords(words); len(words) == cap(words) {
				endPage()
			}
			return true
		})
		if err != nil {
			return err
		}
		endPage()
		write(appendSealed(nil, x.salt, slices.Concat(x.firsts, x.shardWords())...))
		if len(unlisted) > 0 {
			for _, o := range unlisted {
				words = append(o.appendWords(words), uint64(o.reason))
			}
			write(appendSealed(nil, x.salt, words...))
		}
		if err := w.Flush(); err != nil || !skipSync || x.pages() <= 1 {
			return err
		}
		return t.fs.Sync(x.file + disk.TempSuffix) // Open would not notice a torn page in the middle.
	})
}

// shardWords returns the bitmap of non-empty shards, which follows the pages'
// first keys in the index file of a shared table. Other tables have none.
func (x *index) shardWords() []uint64 {
	if x.id.isShared() {
		return x.nonEmpty[:]
	}
	return nil
}

// appendWords packs an entry into the three 64-bit words that an index file
// stores.
func (e entry) appendWords(words []uint64) []uint64 {
	return append(words, e.id, e.block<<16|uint64(e.slot)<<8|uint64(e.off)>>32, uint64(e.off)<<32|uint64(e.size))
}

// parseEntry decodes the words of [entry.appendWords].
func parseEntry(b []byte) entry {
	return entry{binary.BigEndian.Uint64(b), uint48(b[8:]), int64(uint48(b[14:]) % (1 << offsetBits)), int(binary.BigEndian.Uint32(b[20:])), b[14]}
}

// appendSealed appends one section of an index file: a checksum, and then the
// words.
func appendSealed(b []byte, s salt, words ...uint64) []byte {
	start := len(b)
	b = append(b, make([]byte, sumSize)...)
	for _, w := range words {
		b = binary.BigEndian.AppendUint64(b, w)
	}
	s.seal(b[start:])
	return b
}

// readSealed reads a section that [appendSealed] wrote into b, checks it, and
// returns the bytes after its checksum.
func (f *folder) readSealed(name string, s salt, b []byte, off int64) ([]byte, error) {
	if err := f.readAt(name, b, off); err != nil {
		return nil, err
	}
	if b, ok := s.unseal(b); ok {
		return b, nil
	}
	return nil, errCorrupt
}

// openIndex reads the head of the table's index file, each page's first key,
// and the unlisted ranges. The pages stay on disk.
func (t *table) openIndex() (*index, []unlistedRange, error) {
	x := &index{id: t.id.scope, file: t.indexFile()}
	b, err := t.readSealed(x.file, t.salt, make([]byte, indexHeadSize), 0)
	if err != nil {
		return noIndex, nil, err
	}
	r := codec.NewReader(b)
	x.salt, x.covered = salt(t.salt.sum(b)), int64(r.Uint64())
	x.total = Summary{Count: int(r.Uint64()), Bytes: int64(r.Uint64()), Digest: r.Uint64()}
	x.blocks = Range{From: r.Uint64(), To: r.Uint64()}
	pagesEnd := int64(indexHeadSize + x.pages()*sumSize + x.total.Count*entrySize)
	words := make([]uint64, x.pages()+len(x.shardWords()))
	if b, err = t.readSealed(x.file, x.salt, make([]byte, sumSize+8*len(words)), pagesEnd); err != nil {
		return noIndex, nil, err
	}
	for i := range words {
		words[i] = binary.BigEndian.Uint64(b[8*i:])
	}
	x.firsts = words[:x.pages()]
	if copy(x.shardWords(), words[x.pages():]) == 0 {
		x.nonEmpty.add(t.id.shard())
	}
	unlisted, err := t.readUnlisted(x.file, x.salt, int(r.Uint64()), pagesEnd+int64(sumSize+len(b)))
	return x, unlisted, ignoreCorrupt(err) // Without the ranges, a rescan only has more to search.
}

// readUnlisted reads the count unlisted ranges that end an index file, at off,
// so that they are remembered across restarts.
func (f *folder) readUnlisted(name string, s salt, count int, off int64) (unlisted []unlistedRange, err error) {
	if count == 0 {
		return nil, nil
	}
	b, err := f.readSealed(name, s, make([]byte, sumSize+count*unlistedRangeSize), off)
	for record := range slices.Chunk(b, unlistedRangeSize) {
		unlisted = append(unlisted, unlistedRange{entry: parseEntry(record), reason: unlistedReason(record[unlistedRangeSize-1])})
	}
	return unlisted, err
}

func (x *index) pages() int { return (x.total.Count + pageEntries - 1) / pageEntries }

var pageBuffers = sync.Pool{New: func() any { return new([pageSize]byte) }}

// each calls visit, in key order, for the index's entries within keys, until
// visit returns false.
func (x *index) each(f *folder, keys keyRange, visit func(entry) bool) error {
	buffer := pageBuffers.Get().(*[pageSize]byte)
	defer pageBuffers.Put(buffer)
	// Entries with the key keys.lo may begin at the end of the page before the
	// first page that starts with that key.
	page, _ := slices.BinarySearch(x.firsts, keys.lo)
	for page = max(page-1, 0); page < len(x.firsts) && x.firsts[page] <= keys.hi; page++ {
		count := min(pageEntries, x.total.Count-page*pageEntries)
		b, err := f.readSealed(x.file, x.salt, buffer[:sumSize+count*entrySize], indexHeadSize+int64(page)*pageSize)
		if err != nil {
			return err
		}
		first := sort.Search(count, func(i int) bool { return x.id.key(parseEntry(b[i*entrySize:])) >= keys.lo })
		for b = b[first*entrySize:]; len(b) > 0; b = b[entrySize:] {
			if e := parseEntry(b); x.id.key(e) > keys.hi || !visit(e) {
				return nil
			}
		}
	}
	return nil
}
