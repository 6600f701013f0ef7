package admit

import (
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// pullBytes bounds the reply to a pull, unless that is a single item.
const pullBytes = 512 << 10

// itemOverhead is the most that an item takes in a reply, beside its parts.
const itemOverhead = 64 + history.StubSize

// partOverhead is the most that a part takes there, beside its data: lengths, and its blobs' names and places.
func partOverhead(p item.PackedPart) int { return 8 + (3+len(item.BlobHash{}))*len(p.Blobs) }

// Size returns at least the bytes that it takes to send a record to a peer that has none of its blobs.
func Size(rec *item.Record) int {
	size := itemOverhead
	for _, p := range rec.Parts {
		size += partOverhead(p) + len(p.Data)
		for _, blob := range p.Blobs {
			size += len(blob.Packed)
		}
	}
	return size
}
