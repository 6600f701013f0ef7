package feed

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/proof/item"
)

// encodeItems writes one block's items, each as its key and its parts, with blobs in place unless the reader has them.
func encodeItems(items []item.Item, has prefixes) []byte {
	size := 0
	for _, it := range items {
		for _, p := range it.Parts {
			size += 64 + len(p.Data)
			for _, blob := range p.Blobs {
				if size += 36; !has.match(blob) {
					size += len(blob.Bytes())
				}
			}
		}
	}
	b := make([]byte, 0, size)
	for _, it := range items {
		b = append(append(b, byte(it.Key.Kind)), it.Key.Name[:]...)
		b = binary.AppendUvarint(b, uint64(len(it.Parts)))
		for _, p := range it.Parts {
			b = appendPart(b, p, has)
		}
	}
	return b
}

// decodeItems copies what it keeps. A bridge holds the data for minutes, and the code, which is nearly as long, only until it is packed.
func decodeItems(block uint64, b []byte, has map[item.BlobHash]item.Blob) ([]item.Item, error) {
	// Bounds on the counts keep a few bytes from costing much memory.
	const maxItems, maxPieces = item.MaxParts + 1, 1 << 17
	r, pieces := codec.NewReader(b), maxPieces
	var items []item.Item
	for r.Len() > 0 && len(items) < maxItems {
		it := item.Item{Key: item.Key{Kind: item.Kind(r.Byte()), Name: r.Hash()}, Block: block}
		it.Parts = make([]item.Part, r.Int(min(pieces, item.MaxParts)))
		pieces -= len(it.Parts)
		for i := range it.Parts {
			it.Parts[i] = readPart(r, pieces, has)
			pieces -= len(it.Parts[i].Blobs)
		}
		items = append(items, it)
	}
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("the items of block %d: %w", block, err)
	}
	return items, nil
}

func appendPart(b []byte, p item.Part, has prefixes) []byte {
	b = binary.AppendUvarint(codec.AppendBytes(b, p.Data), uint64(len(p.Blobs)))
	for _, blob := range p.Blobs {
		if hash := blob.Hash(); has.match(blob) {
			b = append(binary.AppendUvarint(b, byHash), hash[:]...)
		} else {
			b = codec.AppendBytes(b, blob.Bytes())
		}
	}
	return b
}

func readPart(r *codec.Reader, maxBlobs int, has map[item.BlobHash]item.Blob) item.Part {
	p := item.Part{Data: bytes.Clone(r.Bytes())}
	for range r.Int(maxBlobs) {
		if size := r.Int(byHash); size != byHash {
			p.Blobs = append(p.Blobs, item.NewBlob(bytes.Clone(r.Take(size))))
		} else if blob, ok := has[r.Hash()]; ok {
			p.Blobs = append(p.Blobs, blob)
		} else {
			r.Fail("a blob was left out that the reader does not have")
		}
	}
	return p
}
