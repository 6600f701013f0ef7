package store

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// An entry says where a frame lies in a table.
type entry struct {
	id    uint64 // of the name; two names may share one
	block uint64
	off   int64
	size  int
}

func (e entry) end() int64 { return e.off + int64(e.size) }

func idOf(name [32]byte) uint64 {
	return binary.BigEndian.Uint64(name[:]) ^ binary.BigEndian.Uint64(name[24:])
}

func byID(a, b entry) int { return cmp.Or(cmp.Compare(a.id, b.id), cmp.Compare(a.off, b.off)) }

func byOffset(a, b entry) int { return cmp.Compare(a.off, b.off) }

const (
	omissionSize  = entrySize + 8
	entrySize     = 8 + 6 + 6 + 4
	pageEntries   = 170
	pageSize      = sumSize + pageEntries*entrySize // just under 4 KiB
	indexHeadSize = sumSize + 7*8
)

// An index is a file of entries in order of id, for the first bytes of a data
// file. Memory holds the first id of each page, so a lookup reads one page.
// The zero index is empty.
type index struct {
	file    string // a name
	covered int64
	total   Summary
	blocks  Range // spans every entry
	firsts  []uint64
	// salt is the checksum of the file's head, so that the pages of one
	// index never pass for those of another.
	salt    salt
	lastSum atomic.Pointer[partialSum]
}

var noIndex = &index{}

// writeIndex replaces an index file, a few pages at a time. x describes the
// entries, which each gives in order; it is given its firsts and salt.
func writeIndex(fsys disk.FS, name string, s salt, x *index, omitted []omission, each func(visit func(entry) bool) error) error {
	head := appendSealed(nil, s,
		uint64(x.covered), uint64(x.total.Count), uint64(x.total.Bytes), x.total.Digest, x.blocks.From, x.blocks.To, uint64(len(omitted)))
	x.file, x.salt, x.firsts = name, salt(binary.BigEndian.Uint32(head)), make([]uint64, 0, x.pages())
	return disk.ReplaceWith(fsys, name, func(file *disk.Writer) error {
		w := bufio.NewWriterSize(file, min(x.pages()+1, 16)*pageSize)
		// A bufio.Writer keeps its first error for Flush.
		write := func(b []byte) { _, _ = w.Write(b) }
		write(head)
		words := make([]uint64, 0, 3*pageEntries)
		endPage := func() {
			if len(words) > 0 {
				write(appendSealed(w.AvailableBuffer(), x.salt, words...))
				x.firsts, words = append(x.firsts, words[0]), words[:0]
			}
		}
		err := each(func(e entry) bool {
			if words = e.appendWords(words); len(words) == cap(words) {
				endPage()
			}
			return true
		})
		if err != nil {
			return err
		}
		endPage()
		write(appendSealed(nil, x.salt, x.firsts...))
		if len(omitted) > 0 {
			for _, o := range omitted {
				words = append(o.appendWords(words), uint64(o.cause))
			}
			write(appendSealed(nil, x.salt, words...))
		}
		return w.Flush()
	})
}

func (e entry) appendWords(words []uint64) []uint64 {
	return append(words, e.id, e.block<<16|uint64(e.off)>>32, uint64(e.off)<<32|uint64(e.size))
}

func parseEntry(b []byte) entry {
	return entry{binary.BigEndian.Uint64(b), uint48(b[8:]), int64(uint48(b[14:])), int(binary.BigEndian.Uint32(b[20:]))}
}

func appendSealed(b []byte, s salt, words ...uint64) []byte {
	start := len(b)
	b = append(b, make([]byte, sumSize)...)
	for _, w := range words {
		b = binary.BigEndian.AppendUint64(b, w)
	}
	s.seal(b[start:])
	return b
}

// readSealed fills b with a section, and returns what follows its checksum.
func (f *folder) readSealed(name string, s salt, b []byte, off int64) ([]byte, error) {
	if err := f.readAt(name, b, off); err != nil {
		return nil, err
	}
	if b, ok := s.unseal(b); ok {
		return b, nil
	}
	return nil, errCorrupt
}

// openIndex reads all of an index file but its pages.
func (f *folder) openIndex(name string, s salt) (*index, []omission, error) {
	b, err := f.readSealed(name, s, make([]byte, indexHeadSize), 0)
	if err != nil {
		return noIndex, nil, err
	}
	r := codec.NewReader(b)
	x := &index{
		file:    name,
		covered: int64(r.Uint64()),
		total:   Summary{Count: int(r.Uint64()), Bytes: int64(r.Uint64()), Digest: r.Uint64()},
		blocks:  Range{From: r.Uint64(), To: r.Uint64()},
		salt:    salt(s.sum(b)),
	}
	pagesEnd := int64(indexHeadSize + x.pages()*sumSize + x.total.Count*entrySize)
	if b, err = f.readSealed(name, x.salt, make([]byte, sumSize+8*x.pages()), pagesEnd); err != nil {
		return noIndex, nil, err
	}
	x.firsts = make([]uint64, x.pages())
	for i := range x.firsts {
		x.firsts[i] = binary.BigEndian.Uint64(b[8*i:])
	}
	omitted, err := f.readOmissions(name, x.salt, int(r.Uint64()), pagesEnd+int64(sumSize+len(b)))
	return x, omitted, ignoreCorrupt(err) // Without them, a review has more to search.
}

func (f *folder) readOmissions(name string, s salt, count int, off int64) (omitted []omission, err error) {
	if count == 0 {
		return nil, nil
	}
	b, err := f.readSealed(name, s, make([]byte, sumSize+count*omissionSize), off)
	for record := range slices.Chunk(b, omissionSize) {
		omitted = append(omitted, omission{entry: parseEntry(record), cause: cause(record[omissionSize-1])})
	}
	return omitted, err
}

func (x *index) pages() int { return (x.total.Count + pageEntries - 1) / pageEntries }

var pageBuffers = sync.Pool{New: func() any { return new([pageSize]byte) }}

// each calls visit, in order, for the entries with ids from lo to hi
// inclusive, until it returns false.
func (x *index) each(f *folder, lo, hi uint64, visit func(entry) bool) error {
	buffer := pageBuffers.Get().(*[pageSize]byte)
	defer pageBuffers.Put(buffer)
	// Entries with id lo may end the page before the first that starts with it.
	page, _ := slices.BinarySearch(x.firsts, lo)
	for page = max(page-1, 0); page < len(x.firsts) && x.firsts[page] <= hi; page++ {
		count := min(pageEntries, x.total.Count-page*pageEntries)
		b, err := f.readSealed(x.file, x.salt, buffer[:sumSize+count*entrySize], indexHeadSize+int64(page)*pageSize)
		if err != nil {
			return err
		}
		first := sort.Search(count, func(i int) bool { return binary.BigEndian.Uint64(b[i*entrySize:]) >= lo })
		for b = b[first*entrySize:]; len(b) > 0; b = b[entrySize:] {
			if e := parseEntry(b); e.id > hi || !visit(e) {
				return nil
			}
		}
	}
	return nil
}
