package wire

import (
	"encoding/binary"
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
)

// An Outline is parts whose bytes can be read a little at a time.
type Outline interface {
	// Parts returns all the item's parts, with only the hashes of their blobs.
	Parts() []item.PackedPart
	DataSize(part int) int
	BlobSize(hash item.BlobHash) int
	ReadData(p []byte, part, off int) error
	ReadBlob(p []byte, hash item.BlobHash, off int) error
	// Memory returns about how many bytes it holds.
	Memory() int
}

// A PartStream yields the bytes that [Read.AppendParts] gives for the parts, and
// holds only the lengths between them. It is a transport.Source.
type PartStream struct {
	outline Outline
	parts   []item.PackedPart
	lengths []byte
	runs    []run
	// lead takes the place of the first skipped bytes of the runs.
	lead    []byte
	skipped int
}

// A run is some of a PartStream's lengths, and then a part's data or one of its blobs. It begins where the last has ended.
type run struct {
	end, lengthsEnd int32
	part, blob      int32 // blob is -1 for the data
}

// namedOutline has its blobs' hashes in place of their bytes.
type namedOutline struct{ Outline }

func (namedOutline) BlobSize(hash item.BlobHash) int { return len(hash) }

func (namedOutline) ReadBlob(p []byte, hash item.BlobHash, off int) error {
	copy(p, hash[off:])
	return nil
}

// Stream returns the parts that a read asks for.
func (q Read) Stream(o Outline) *PartStream {
	if q.Named {
		o = namedOutline{o}
	}
	s := &PartStream{outline: o, parts: o.Parts(), runs: []run{{}}}
	add := func(part, blob, length, size int) {
		last := s.runs[len(s.runs)-1]
		s.lengths = binary.AppendUvarint(s.lengths, uint64(length))
		lengthsEnd := int32(len(s.lengths))
		s.runs = append(s.runs, run{last.end + lengthsEnd - last.lengthsEnd + int32(size), lengthsEnd, int32(part), int32(blob)})
	}
	blobSize := func(b item.PackedBlob) int { return o.BlobSize(b.Hash) }
	for i := q.From; i < min(q.To, len(s.parts)); i++ {
		blobs := s.parts[i].Blobs
		size := frameSize(o.DataSize(i), blobs, blobSize, q.place)
		if s.lengths = binary.AppendUvarint(s.lengths, uint64(size)); i == q.From && q.Skip > 0 {
			skip := min(q.Skip, size)
			s.lead, s.skipped = binary.AppendUvarint(nil, uint64(size-skip)), len(s.lengths)+skip
		}
		add(i, -1, o.DataSize(i), o.DataSize(i))
		for j, b := range blobs {
			tag, size := blobTag(q.place(b.Hash), blobSize(b))
			add(i, j, tag, size)
		}
	}
	return s
}

// Len returns the stream's length.
func (s *PartStream) Len() int { return len(s.lead) + int(s.runs[len(s.runs)-1].end) - s.skipped }

// Memory returns about how many bytes the stream holds.
func (s *PartStream) Memory() int { return s.outline.Memory() + cap(s.lengths) + 16*cap(s.runs) }

// Fill reads len(p) bytes from an offset.
func (s *PartStream) Fill(p []byte, off int) (err error) {
	p, off = p[copy(p, s.lead[min(off, len(s.lead)):]):], max(off-len(s.lead), 0)+s.skipped
	i, _ := slices.BinarySearchFunc(s.runs, off+1, func(r run, off int) int { return int(r.end) - off })
	for off -= int(s.runs[i-1].end); len(p) > 0 && err == nil; i, off = i+1, 0 {
		last, r := s.runs[i-1], s.runs[i]
		lengths := s.lengths[last.lengthsEnd:r.lengthsEnd]
		n := copy(p, lengths[min(off, len(lengths)):])
		p, off = p[n:], max(off-len(lengths), 0)
		switch n = min(len(p), int(r.end-last.end)-len(lengths)-off); {
		case n == 0:
		case r.blob < 0:
			err = s.outline.ReadData(p[:n], int(r.part), off)
		default:
			err = s.outline.ReadBlob(p[:n], s.parts[r.part].Blobs[r.blob].Hash, off)
		}
		p = p[n:]
	}
	return err
}
