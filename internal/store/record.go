package store

import (
	"encoding/binary"

	"github.com/larchain/tracewell/internal/codec"
	"github.com/larchain/tracewell/internal/history"
	"github.com/larchain/tracewell/internal/item"
)

// appendItem appends an item's body: the hashes of all its blobs, its stub,
// and its parts. The hashes come first so that they can be read without the rest.
func appendItem(b []byte, it item.Item, stub history.Stub) []byte {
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
	for _, p := range it.Parts {
		b = codec.AppendBytes(binary.AppendUvarint(b, uint64(len(p.Blobs))), p.Data)
	}
	return b
}

// itemSize bounds the size of an item's body.
func itemSize(it item.Item, stub history.Stub) int {
	const lengths = 2 * binary.MaxVarintLen32
	size := len(stub) + 2*lengths
	for _, p := range it.Parts {
		size += lengths + len(p.Data) + len(p.Blobs)*len(item.BlobHash{})
	}
	return size
}

// readBlobs returns blobs that have only their hashes.
func readBlobs(r *codec.Reader) []item.PackedBlob {
	blobs := make([]item.PackedBlob, r.Count(len(item.BlobHash{})))
	for i := range blobs {
		blobs[i].Hash = r.Hash()
	}
	return blobs
}

// parseItem returns a record that shares body's memory, and the blobs of all
// its parts, which the caller has yet to fill.
func parseItem(key item.Key, block uint64, body []byte) (*item.Record, []item.PackedBlob, error) {
	r := codec.NewReader(body)
	blobs := readBlobs(r)
	record := &item.Record{Key: key, Block: block, Stub: r.Bytes()}
	record.Parts = make([]item.PackedPart, r.Count(2))
	rest := blobs
	for i := range record.Parts {
		if n := r.Int(len(rest)); n > 0 {
			record.Parts[i].Blobs, rest = rest[:n:n], rest[n:]
		}
		record.Parts[i].Data = r.Bytes()
	}
	if r.Finish() != nil || len(rest) > 0 {
		return nil, nil, errCorrupt
	}
	return record, blobs, nil
}

// blobsOf returns the blobs that an item names, from the start of its body and
// without checking it. They are wrong only if the item is lost anyway.
func (t *table) blobsOf(e entry) ([]item.PackedBlob, error) {
	for size := 4096; ; size *= 8 {
		size = min(size, e.size-bodyStart)
		b, err := t.read(t.dataFile, e.off+bodyStart, size)
		if err != nil {
			return nil, ignoreCorrupt(err)
		}
		r := codec.NewReader(b)
		if blobs := readBlobs(r); r.Err() == nil || size == e.size-bodyStart {
			return blobs, nil
		}
	}
}
