package admit

import (
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// pullBytes bounds the reply to a pull, unless that is a single item.
const pullBytes = 512 << 10

// Size returns at least the bytes that a record takes in the reply to a pull.
func Size(rec *item.Record) int {
	_, parts := wire.Read{}.Sizes(rec.Parts)
	return 64 + history.StubSize + parts + 2*len(rec.Parts)
}

// encodeItems returns the reply to a pull: the items in order, up to the first
// that get does not have or that would make the reply too long.
func encodeItems(p pull, get func(item.Key) (*item.Record, history.Stub)) []byte {
	w := wire.NewItemWriter(p.have)
	for i, key := range p.keys {
		rec, stub := get(key)
		if rec == nil || i > 0 && w.Size()+Size(rec) > pullBytes {
			break
		}
		w.Add(rec, stub)
	}
	return w.Bytes()
}
