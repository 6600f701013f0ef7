package store

import (
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
)

// maxCut bounds the data between two checksums of an [Outline], and so the
// extra bytes that a small read must fetch in order to check its own.
const maxCut = 32 << 10

// An Outline streams parts of a large item: their bytes stay on disk until they
// are read, a little at a time. Only one goroutine at a time may use it.
type Outline struct {
	s *Store
	t *table
	e entry
	r itemReader
	// cuts has the boundaries of the wanted parts, and further cuts inside long
	// parts.
	cuts      []cut
	blobSizes map[item.BlobHash]int
}

// Outline prepares to stream the wanted parts of an item. If the store lacks
// the item, the error is [ErrNotFound].
func (s *Store) Outline(key item.Key, want Want) (*Outline, error) {
	return findItem(s, key, func(t *table) (*Outline, error) {
		o := &Outline{s: s, t: t, blobSizes: map[item.BlobHash]int{}}
		var err error
		if o.e, err = o.r.find(o.t, key, Want{}); err != nil {
			return nil, err
		}
		from, to := want.within(len(o.r.Parts))
		for i := from; i < to && err == nil; i++ {
			if err = o.t.asDamage(o.addCuts(i), o.e); err == nil {
				err = o.addBlobSizes(o.r.Parts[i].Blobs, want)
			}
		}
		return o, err
	})
}

// addCuts adds a running checksum for every maxCut bytes of a part, so that any
// piece can later be checked alone. The disk has a checksum only for the part's
// end, so a long part is read through once here.
func (o *Outline) addCuts(part int) error {
	if len(o.r.cuts) == 0 {
		return nil // A plain body is short, and is already in memory.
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
	return o.copyData(nil, end.off-1) // The new cuts are valid only if the last leads to the stored checksum.
}

// addBlobSizes records the packed size of each wanted blob, without reading its
// body.
func (o *Outline) addBlobSizes(blobs []item.PackedBlob, want Want) error {
	for _, blob := range blobs {
		if !want.skips(blob.Hash) {
			e, err := o.s.blobHead(o.t.id.shardOf(o.e), blob.Hash)
			if err != nil {
				return o.t.asMissingBlob(err, o.e, blob.Hash)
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
	return o.r.allocated + perPart*len(o.r.Parts) + perBlob*len(o.r.blobs) + perCut*len(o.cuts)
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
	if err != nil { // Read the whole frame, so that the store handles any damage.
		_, _ = findItem(o.s, o.r.Key, func(t *table) (entry, error) { return t.verify(nameOf(o.r.Key)) })
	}
	return err
}

// ReadBlob is [Outline.ReadData] for a wanted blob.
func (o *Outline) ReadBlob(p []byte, hash item.BlobHash, off int) error {
	buf := getBuffer(bodyStart + o.blobSizes[hash])
	defer buf.release()
	packed, err := readOptimistic(o.s, func() ([]byte, error) {
		return o.s.blobBody(o.t.id.shardOf(o.e), hash, (&itemReader{memory: buf.b}).alloc)
	})
	if err == nil && len(packed) != o.blobSizes[hash] {
		return ErrNotFound // The blob has been stored again, with another size.
	} else if err == nil {
		copy(p, packed[off:])
	}
	return err
}

// copyData fills p from an offset in the body. It reads from the cut before to
// the cut after, so that it can verify their checksums.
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
	buf := getBuffer(to - from)
	return buf, o.t.readData(buf.b, o.e.off+int64(bodyStart+from))
}
