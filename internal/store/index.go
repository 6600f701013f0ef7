package store

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/larchain/tracewell/internal/codec"
	"github.com/larchain/tracewell/internal/disk"
)

// An entry says where a frame lies in a data file.
type entry struct {
	id    uint64 // of the name; two names may share one
	block uint64
	off   int64
	size  int
}

func idOf(name [32]byte) uint64 {
	return binary.BigEndian.Uint64(name[:]) ^ binary.BigEndian.Uint64(name[24:])
}

func byID(a, b entry) int { return cmp.Or(cmp.Compare(a.id, b.id), cmp.Compare(a.off, b.off)) }

const (
	entrySize     = 8 + 6 + 6 + 4
	pageEntries   = 170
	pageSize      = sumSize + pageEntries*entrySize // just under 4 KiB
	indexHeadSize = sumSize + 6*8
)

// An index is a file of entries in order of id, for the first bytes of a data
// file. Memory holds the first id of each page, so a lookup reads one page.
// The zero index is empty.
type index struct {
	covered int64
	total   Summary
	blocks  Range // spans every entry
	firsts  []uint64
	// salt is the checksum of the file's head, so that the pages of one
	// index never pass for those of another.
	salt salt
}

// writeIndex replaces an index file. The entries are in order.
func (f *folder) writeIndex(name string, covered int64, entries []entry) (index, error) {
	x := index{covered: covered, blocks: Range{From: maxBlock}}
	for i, e := range entries {
		x.total.add(e)
		x.blocks = Range{min(x.blocks.From, e.block), max(x.blocks.To, e.block+1)}
		if i%pageEntries == 0 {
			x.firsts = append(x.firsts, e.id)
		}
	}
	b := make([]byte, 0, x.pageOffset(len(x.firsts)))
	b = appendSealed(b, f.salt,
		uint64(covered), uint64(x.total.Count), uint64(x.total.Bytes), x.total.Digest, x.blocks.From, x.blocks.To)
	x.salt = salt(binary.BigEndian.Uint32(b))
	b = appendSealed(b, x.salt, x.firsts...)
	for page := range slices.Chunk(entries, pageEntries) {
		words := make([]uint64, 0, 3*pageEntries)
		for _, e := range page {
			words = append(words, e.id, e.block<<16|uint64(e.off)>>32, uint64(e.off)<<32|uint64(e.size))
		}
		b = appendSealed(b, x.salt, words...)
	}
	return x, disk.Replace(f.fs, name, b)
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

func (f *folder) readSealed(name string, s salt, off int64, size int) ([]byte, error) {
	b, err := f.read(name, off, size)
	if err != nil {
		return nil, err
	}
	if b, ok := s.unseal(b); ok {
		return b, nil
	}
	return nil, errCorrupt
}

// openIndex reads the head of an index file.
func (f *folder) openIndex(name string) (index, error) {
	b, err := f.readSealed(name, f.salt, 0, indexHeadSize)
	if err != nil {
		return index{}, err
	}
	r := codec.NewReader(b)
	x := index{
		covered: int64(r.Uint64()),
		total:   Summary{Count: int(r.Uint64()), Bytes: int64(r.Uint64()), Digest: r.Uint64()},
		blocks:  Range{r.Uint64(), r.Uint64()},
		salt:    salt(f.salt.sum(b)),
	}
	pages := (x.total.Count + pageEntries - 1) / pageEntries
	if b, err = f.readSealed(name, x.salt, indexHeadSize, sumSize+8*pages); err != nil {
		return index{}, err
	}
	x.firsts = make([]uint64, pages)
	for i := range x.firsts {
		x.firsts[i] = binary.BigEndian.Uint64(b[8*i:])
	}
	return x, nil
}

func (x *index) pageOffset(page int) int64 {
	return indexHeadSize + sumSize + 8*int64(len(x.firsts)) + int64(page)*pageSize
}

// each calls visit, in order, for the entries with ids from lo to hi inclusive.
func (x *index) each(f *folder, name string, lo, hi uint64, visit func(entry)) error {
	// Entries with id lo may end the page before the first that starts with it.
	page, _ := slices.BinarySearch(x.firsts, lo)
	for page = max(page-1, 0); page < len(x.firsts) && x.firsts[page] <= hi; page++ {
		count := min(pageEntries, x.total.Count-page*pageEntries)
		b, err := f.readSealed(name, x.salt, x.pageOffset(page), sumSize+count*entrySize)
		if err != nil {
			return err
		}
		for ; len(b) > 0; b = b[entrySize:] {
			if id := binary.BigEndian.Uint64(b); lo <= id && id <= hi {
				visit(entry{id, uint48(b[8:]), int64(uint48(b[14:])), int(binary.BigEndian.Uint32(b[20:]))})
			}
		}
	}
	return nil
}
