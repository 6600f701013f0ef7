package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io/fs"
	"iter"
	"math/rand/v2"
	"slices"
)

// A generation tells the data files of one table apart. It is random, so no name is used
// twice, and a file that is put back meets no other. Files of versions 2 to 4 have zero.
type generation uint32

// standIn is the bit that marks the file which takes the journal's writes to a missing one.
const standIn generation = 1 << 23

// maxFileSize is the size from which a file takes no more frames. FAT32 allows 4 GiB.
const maxFileSize = 2 << 30

// A segment is one data file of a table. A table's offsets run through its
// segments in order, each of which starts a sector. Most tables have one.
type segment struct {
	gen  generation
	size int64
}

func indexOf(files []segment, gen generation) int {
	return slices.IndexFunc(files, func(f segment) bool { return f.gen == gen })
}

// files returns the table's segments.
func (t *table) files() []segment {
	if t.dataFile == "" {
		return nil
	}
	return append(slices.Clip(t.older), t.last())
}

func (t *table) last() segment { return segment{t.gen, t.end - t.base} }

// followedBy returns the table with another segment.
func (t table) followedBy(f segment) *table {
	t.older, t.gen, t.dataFile = t.files(), f.gen, t.name(fileID{t.id, f.gen})
	t.base, t.harmed = sectorEnd(t.end+sectorSize-1)-sectorSize, false
	t.end = t.base + f.size
	return &t
}

// extents yields each segment, and the table's offset at which it starts.
func (t *table) extents() iter.Seq2[int64, segment] {
	return func(yield func(int64, segment) bool) {
		var base int64
		for _, f := range t.files() {
			if !yield(base, f) {
				return
			}
			base = sectorEnd(base+f.size+sectorSize-1) - sectorSize
		}
	}
}

// locate returns the file that has an offset of the table, and the offset there.
func (t *table) locate(off int64) (gen generation, at int64) {
	for base, f := range t.extents() {
		if base <= off {
			gen, at = f.gen, off-base
		}
	}
	return gen, at
}

// place is locate by name.
func (t *table) place(off int64) (name string, at int64) {
	if off >= t.base {
		return t.dataFile, off - t.base
	}
	gen, at := t.locate(off)
	return t.name(fileID{t.id, gen}), at
}

// readData is [folder.readAt] for an offset of the table.
func (t *table) readData(b []byte, off int64) error {
	name, at := t.place(off)
	return t.readAt(name, b, at)
}

// scanData is [folder.scan] for offsets of the table.
func (t *table) scanData(from, to int64, visit func(e entry, body []byte) error) (unread int, err error) {
	for base, f := range t.extents() {
		n, err := t.scan(t.name(fileID{t.id, f.gen}), max(from-base, 0), min(to-base, f.size), func(off int64, h head, body []byte) error {
			return visit(entry{idOf(h.name), h.block, base + off, h.size}, body)
		})
		if unread += n; err != nil {
			return unread, err
		}
	}
	return unread, nil
}

// indexSalt ties an index to the segments for which its offsets hold.
func (t *table) indexSalt() salt {
	var b []byte
	for _, f := range t.older {
		b = appendUvarints(b, uint64(f.gen), uint64(f.size))
	}
	if t.gen != 0 {
		b = binary.AppendUvarint(b, uint64(t.gen))
	}
	return salt(t.salt.sum(b))
}

// survey returns a table that lists nothing, with the files that it has on the disk. Those
// that the manifest lacks come first. found has any that the store may not know of.
func (s *Store) survey(id tableID, found []segment) (*table, error) {
	written := s.manifest.holding(id).files
	files := slices.Concat(written, s.lookIn(id).files(), found)
	slices.SortFunc(files, func(a, b segment) int {
		return cmp.Or(cmp.Compare(indexOf(written, a.gen), indexOf(written, b.gen)), cmp.Compare(a.gen, b.gen))
	})
	t := s.emptyTable(id)
	for _, f := range slices.CompactFunc(files, func(a, b segment) bool { return a.gen == b.gen }) {
		size, err := s.fs.Size(s.name(fileID{id, f.gen}))
		if err == nil {
			t = t.followedBy(segment{f.gen, size})
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return t, nil
}

// appendable returns a table with a last segment that may take frames: one that is just as the store
// left it, or else a new one. So a good copy can replace a harmed file, and a file can take its time to arrive.
func (s *Store) appendable(t *table) (*table, error) {
	written := s.manifest.holding(t.id).files
	if n := len(written); n > 0 && t.dataFile != "" && t.last() == written[n-1] && !t.harmed && t.last().size < cmp.Or(s.config.fileSize, maxFileSize) {
		if size, err := s.sizeOf(t.dataFile); err != nil || size == t.last().size {
			return t, err
		}
	}
	for {
		if gen := 1 + rand.N(standIn-1); indexOf(written, gen) < 0 && indexOf(t.files(), gen) < 0 {
			next := t.followedBy(segment{gen: gen})
			next.stale = next.stale || t.index != noIndex
			return next, nil
		}
	}
}
