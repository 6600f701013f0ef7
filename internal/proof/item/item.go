package item

import "github.com/larchain/tracewell/internal/proof/history"

// Limits on one item. No chain may produce an item past them.
const (
	// MaxSize bounds the data and unpacked blobs of all of an item's parts together.
	MaxSize = 15 << 20
	// MaxParts bounds the number of an item's parts.
	MaxParts = 4096
	// MaxBlobSize bounds one unpacked blob.
	MaxBlobSize = 64 << 10
)

// An Item is what a chain publishes under one key. Nothing in it is trusted.
type Item struct {
	Key Key
	// Block is the number of the header that proves the item.
	Block uint64
	// Parts begins with the head, which hangs from that header.
	Parts []Part
}

// A Part is the unit of checking: it is right or wrong as a whole, given the
// parts before it, so one sender answers for it.
type Part struct {
	Data []byte
	// Blobs are pieces that many items share, such as contract code. A holder
	// keeps each once, and leaves out those that an asker has.
	Blobs []Blob
}

// Size returns the bytes in the parts' data and unpacked blobs.
func Size(parts []Part) (bytes int) {
	for _, p := range parts {
		bytes += len(p.Data)
		for _, blob := range p.Blobs {
			bytes += len(blob.raw)
		}
	}
	return bytes
}

// A Record is an item as its holder keeps and sends it, with blobs packed.
// Records are shared between readers, and never changed.
type Record struct {
	Key   Key
	Block uint64
	Stub  history.Stub
	Parts []PackedPart
}

// A PackedPart is a [Part] whose blobs are compressed.
type PackedPart struct {
	Data  []byte
	Blobs []PackedBlob
}

// Pack returns the record of an item, with each blob packed by pack: either
// [Blob.Pack] or a cache in front of it.
func (it Item) Pack(stub history.Stub, pack func(Blob) PackedBlob) *Record {
	r := &Record{Key: it.Key, Block: it.Block, Stub: stub, Parts: make([]PackedPart, len(it.Parts))}
	for i, p := range it.Parts {
		r.Parts[i].Data = p.Data
		for _, b := range p.Blobs {
			r.Parts[i].Blobs = append(r.Parts[i].Blobs, pack(b))
		}
	}
	return r
}

// Unpack is the reverse of [Item.Pack].
func (r *Record) Unpack() (Item, error) {
	it := Item{Key: r.Key, Block: r.Block, Parts: make([]Part, len(r.Parts))}
	for i, p := range r.Parts {
		it.Parts[i].Data = p.Data
		for _, packed := range p.Blobs {
			blob, err := Unpack(packed.Packed)
			if err != nil {
				return Item{}, err
			}
			it.Parts[i].Blobs = append(it.Parts[i].Blobs, blob)
		}
	}
	return it, nil
}
