package feed

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/proof/item"
)

// encodeItems writes one block's items, each as its key and its parts, with blobs in place.
func encodeItems(items []item.Item) []byte {
	size := 0
	for _, it := range items {
		for _, p := range it.Parts {
			size += 64 + len(p.Data)
			for _, blob := range p.Blobs {
				size += 4 + len(blob.Bytes())
			}
		}
	}
	b := make([]byte, 0, size)
	for _, it := range items {
		b = append(append(b, byte(it.Key.Kind)), it.Key.Name[:]...)
		b = binary.AppendUvarint(b, uint64(len(it.Parts)))
		for _, p := range it.Parts {
			b = appendPart(b, p)
		}
	}
	return b
}

// decodeItems copies what it keeps. A bridge holds the data for minutes, and the code, which is nearly as long, only until it is packed.
func decodeItems(block uint64, b []byte) ([]item.Item, error) {
	// Bounds on the counts keep a few bytes from costing much memory.
	const maxItems, maxPieces = item.MaxParts + 1, 1 << 17
	r, pieces := codec.NewReader(b), maxPieces
	var items []item.Item
	for r.Len() > 0 && len(items) < maxItems {
		it := item.Item{Key: item.Key{Kind: item.Kind(r.Byte()), Name: r.Hash()}, Block: block}
		it.Parts = make([]item.Part, r.Int(min(pieces, item.MaxParts)))
		pieces -= len(it.Parts)
		for i := range it.Parts {
			it.Parts[i] = readPart(r, pieces)
			pieces -= len(it.Parts[i].Blobs)
		}
		items = append(items, it)
	}
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("the items of block %d: %w", block, err)
	}
	return items, nil
}

func appendPart(b []byte, p item.Part) []byte {
	b = binary.AppendUvarint(codec.AppendBytes(b, p.Data), uint64(len(p.Blobs)))
	for _, blob := range p.Blobs {
		b = codec.AppendBytes(b, blob.Bytes())
	}
	return b
}

func readPart(r *codec.Reader, mostBlobs int) item.Part {
	p := item.Part{Data: bytes.Clone(r.Bytes())}
	for range r.Int(mostBlobs) {
		p.Blobs = append(p.Blobs, item.NewBlob(bytes.Clone(r.Take(r.Int(item.MaxBlobSize)))))
	}
	return p
}
