package store

import (
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
)

// maxCut bounds the data between two checksums of an [Outline], and so what a read takes beside its own bytes.
const maxCut = 32 << 10

// An Outline is some parts of an item whose bytes stay on the disk until they are
// read, a little at a time. One goroutine at a time may use it.
type Outline struct {
	s *Store
	t *table
	e entry
	r reading
	// cuts are those of r's wanted parts, and more within the long ones.
	cuts      []cut
	blobSizes map[item.BlobHash]int
}

// Outline lists the wanted parts of an item. If there is none, the error is [ErrNotFound].
func (s *Store) Outline(key item.Key, want Want) (*Outline, error) {
	return view(s, func() (*Outline, error) {
		o := &Outline{s: s, t: s.tableFor(key), blobSizes: map[item.BlobHash]int{}}
		var err error
		if o.e, err = o.r.find(o.t, key, Want{}); err != nil {
			return nil, err
		}
		from, to := want.within(len(o.r.Parts))
		for i := from; i < to && err == nil; i++ {
			if err = o.t.blame(o.cut(i), o.e); err == nil {
				err = o.measure(o.r.Parts[i].Blobs, want)
			}
		}
		return o, err
	})
}

// cut adds a part's cuts. The disk has a checksum only for its end, so a long part is read through once.
func (o *Outline) cut(part int) error {
	if len(o.r.cuts) == 0 {
		return nil // a plain body is short, and is kept
	}
	at, end := o.r.cuts[part], o.r.cuts[part+1]
	if len(o.cuts) == 0 {
		o.cuts = append(o.cuts, at)
	}
	for end.off-at.off > maxCut {
		buf, err := o.readData(at.off, at.off+maxCut)
		if err != nil {
			return err
		}
		at = cut{at.off + maxCut, salt(at.sum.sum(buf.b))}
		o.cuts = append(o.cuts, at)
		buf.release()
	}
	if o.cuts = append(o.cuts, end); at == o.r.cuts[part] {
		return nil
	}
	return o.copyData(nil, end.off-1) // no new cut can be trusted until the last leads to the part's own
}

func (o *Outline) measure(blobs []item.PackedBlob, want Want) error {
	for _, blob := range blobs {
		if !want.skips(blob.Hash) {
			e, err := o.s.blobHead(o.t.id.shard(), blob.Hash)
			if err != nil {
				return o.t.blameBlob(err, o.e, blob.Hash)
			}
			o.blobSizes[blob.Hash] = e.size - bodyStart
		}
	}
	return nil
}

// Parts returns all the item's parts, with only the hashes of their blobs.
func (o *Outline) Parts() []item.PackedPart { return o.r.Parts }

// Memory returns about how many bytes the outline holds.
func (o *Outline) Memory() int {
	const perPart, perBlob, perCut = 64, 128, 16
	return o.r.taken + perPart*len(o.r.Parts) + perBlob*len(o.r.blobs) + perCut*len(o.cuts)
}

// DataSize returns the length of a wanted part's data.
func (o *Outline) DataSize(part int) int { return o.r.dataSize(part) }

// BlobSize returns the packed length of a wanted blob.
func (o *Outline) BlobSize(hash item.BlobHash) int { return o.blobSizes[hash] }

// ReadData fills p from an offset in a wanted part's data, with bytes whose checksum has
// just passed. It fails if they are damaged, or if the item has moved since it was outlined.
func (o *Outline) ReadData(p []byte, part, off int) error {
	if len(o.r.cuts) == 0 {
		copy(p, o.r.Parts[part].Data[off:])
		return nil
	}
	err := o.copyData(p, o.r.cuts[part].off+off)
	if err != nil { // if it is damage, this has it mended
		_, _ = view(o.s, func() (entry, error) { return o.s.tableFor(o.r.Key).verify(nameOf(o.r.Key)) })
	}
	return err
}

// ReadBlob is [Outline.ReadData] for a wanted blob.
func (o *Outline) ReadBlob(p []byte, hash item.BlobHash, off int) error {
	buf := borrow(bodyStart + o.blobSizes[hash])
	defer buf.release()
	packed, err := view(o.s, func() ([]byte, error) {
		return o.s.blobBody(o.t.id.shard(), hash, (&reading{memory: buf.b}).take)
	})
	if err == nil && len(packed) != o.blobSizes[hash] {
		return ErrNotFound // it has been packed anew
	} else if err == nil {
		copy(p, packed[off:])
	}
	return err
}

// copyData fills p from an offset in the body, and checks the cuts around it.
func (o *Outline) copyData(p []byte, off int) error {
	after := func(off int) int {
		i, _ := slices.BinarySearchFunc(o.cuts, off+1, func(c cut, off int) int { return c.off - off })
		return i
	}
	first, last := o.cuts[after(off)-1], o.cuts[after(off+max(len(p)-1, 0))]
	buf, err := o.readData(first.off, last.off)
	if err != nil {
		return err
	}
	defer buf.release()
	if salt(first.sum.sum(buf.b)) != last.sum {
		return errCorrupt
	}
	copy(p, buf.b[off-first.off:])
	return nil
}

// readData reads between two offsets of the body.
func (o *Outline) readData(from, to int) (*buffer, error) {
	buf := borrow(to - from)
	return buf, o.t.readData(buf.b, o.e.off+int64(bodyStart+from))
}
