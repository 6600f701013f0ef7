package store

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// An item's body lists the hashes of all its blobs, its stub, and its parts.
// The hashes come first so that they can be read without the rest.
//
// In a plain body each part's data is in that list. In a split body the list is
// sealed by itself, and the data follows it. The list then has the checksum of
// the data up to the end of each part, so any run of parts can be read alone.

// splitMark starts a split body. It is a count of zero in two bytes, which no plain body has.
var splitMark = []byte{0x80, 0}

const (
	// listStart is the offset of a split body's list, after the mark, its length and its checksum.
	listStart = 2 + 4 + sumSize
	// minSplit is the size under which a second read costs more than the bytes that it saves.
	minSplit = 16 << 10
)

// appendItem appends an item's body.
func (s salt) appendItem(b []byte, it item.Item, stub history.Stub) []byte {
	start, split := len(b), itemSize(it, stub) >= minSplit
	if split {
		b = append(append(b, splitMark...), make([]byte, 4+sumSize)...)
	}
	blobs := 0
	for _, p := range it.Parts {
		blobs += len(p.Blobs)
	}
	b = binary.AppendUvarint(b, uint64(blobs))
	for _, p := range it.Parts {
		for _, blob := range p.Blobs {
			hash := blob.Hash()
			b = append(b, hash[:]...)
		}
	}
	b = codec.AppendBytes(b, stub)
	b = binary.AppendUvarint(b, uint64(len(it.Parts)))
	sum := s
	for _, p := range it.Parts {
		if b = binary.AppendUvarint(b, uint64(len(p.Blobs))); split {
			sum = salt(sum.sum(p.Data))
			b = binary.BigEndian.AppendUint32(binary.AppendUvarint(b, uint64(len(p.Data))), uint32(sum))
		} else {
			b = codec.AppendBytes(b, p.Data)
		}
	}
	if split {
		binary.BigEndian.PutUint32(b[start+len(splitMark):], uint32(len(b)-start))
		s.seal(b[start+listStart-sumSize:])
		for _, p := range it.Parts {
			b = append(b, p.Data...)
		}
	}
	return b
}

// itemSize bounds the size of an item's body.
func itemSize(it item.Item, stub history.Stub) int {
	const lengths = 2*binary.MaxVarintLen32 + sumSize
	size := listStart + len(stub) + 2*lengths
	for _, p := range it.Parts {
		size += lengths + len(p.Data) + len(p.Blobs)*len(item.BlobHash{})
	}
	return size
}

// listEnd returns where the data of a split body begins, given its first bytes.
// For a plain body it returns zero.
func listEnd(body []byte) int {
	if len(body) < listStart || !bytes.HasPrefix(body, splitMark) {
		return 0
	}
	return max(int(binary.BigEndian.Uint32(body[len(splitMark):])), listStart)
}

// A parsed is an item's record, in memory that can be used for the next.
type parsed struct {
	item.Record
	// blobs are those of all the parts, and have only their hashes at first.
	blobs []item.PackedBlob
	// cuts has one more than a split body has parts: part i lies between cuts i and i+1.
	cuts []cut
}

// A cut is an offset in a body, and the checksum of the data before it.
type cut struct {
	off int
	sum salt
}

// parse reads a whole body that is sound. The record shares its memory.
func (p *parsed) parse(s salt, body []byte) error {
	end := listEnd(body)
	if end == 0 {
		p.cuts = p.cuts[:0]
		return p.parseList(body, false)
	}
	if end > len(body) {
		return errCorrupt
	}
	err := p.parseSplit(s, body[:end], len(body))
	if err == nil {
		p.setData(0, len(p.Parts), body[end:])
	}
	return err
}

// parseSplit checks and reads the bytes before the data of a split body of this size.
func (p *parsed) parseSplit(s salt, b []byte, size int) error {
	list, ok := s.unseal(b[listStart-sumSize:])
	if p.cuts = append(p.cuts[:0], cut{len(b), s}); !ok || p.parseList(list, true) != nil || p.cuts[len(p.Parts)].off != size {
		return errCorrupt
	}
	return nil
}

func (p *parsed) parseList(list []byte, split bool) error {
	r := codec.NewReader(list)
	p.blobs = appendBlobs(p.blobs[:0], r)
	p.Stub = r.Bytes()
	count := r.Count(2)
	p.Parts = slices.Grow(p.Parts[:0], count)[:count]
	rest := p.blobs
	for i := range p.Parts {
		var part item.PackedPart
		if n := r.Int(len(rest)); n > 0 {
			part.Blobs, rest = rest[:n:n], rest[n:]
		}
		if split {
			p.cuts = append(p.cuts, cut{p.cuts[i].off + r.Int(item.MaxSize), salt(r.Uint32())})
		} else {
			part.Data = r.Bytes()
		}
		p.Parts[i] = part
	}
	if r.Finish() != nil || len(rest) > 0 {
		return errCorrupt
	}
	return nil
}

// dataSize returns the length of a part's data, which need not have been read.
func (p *parsed) dataSize(part int) int {
	if len(p.cuts) == 0 {
		return len(p.Parts[part].Data)
	}
	return p.cuts[part+1].off - p.cuts[part].off
}

// setData gives a run of a split body's parts their data.
func (p *parsed) setData(from, to int, data []byte) {
	for i := from; i < to; i++ {
		n := p.dataSize(i)
		p.Parts[i].Data, data = data[:n:n], data[n:]
	}
}

// appendBlobs appends blobs that have only their hashes.
func appendBlobs(blobs []item.PackedBlob, r *codec.Reader) []item.PackedBlob {
	count := r.Count(len(item.BlobHash{}))
	blobs = slices.Grow(blobs, count)
	for range count {
		blobs = append(blobs, item.PackedBlob{Hash: r.Hash()})
	}
	return blobs
}

// blobsOf returns the blobs that an item names, from the start of its body and
// without checking it. They are wrong only if the item is lost anyway.
func (t *table) blobsOf(e entry) ([]item.PackedBlob, error) {
	for size := sectorSize; ; size *= 8 {
		size = min(size, e.size-bodyStart)
		b := make([]byte, size)
		if err := t.readData(b, e.off+bodyStart); err != nil {
			return nil, t.blame(err, e)
		}
		if listEnd(b) > 0 {
			b = b[listStart:]
		}
		r := codec.NewReader(b)
		if blobs := appendBlobs(nil, r); r.Err() == nil || size == e.size-bodyStart {
			return blobs, nil
		}
	}
}
