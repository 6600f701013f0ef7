package serve

import (
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/store"
)

// A View does what [store.Store.View] does.
type View func(key item.Key, want store.Want, use func(rec *item.Record, sizes []int)) error

// ViewOf returns the view of whole records that are in memory.
func ViewOf(get func(item.Key) (*item.Record, error)) View {
	return func(key item.Key, want store.Want, use func(*item.Record, []int)) error {
		rec, err := get(key)
		if err != nil {
			return err
		}
		sizes := make([]int, min(want.Sized, len(rec.Parts)))
		for i := range sizes {
			sizes[i] = len(rec.Parts[i].Data)
			for _, blob := range rec.Parts[i].Blobs {
				if want.Skip == nil || !want.Skip(blob.Hash) {
					sizes[i] += len(blob.Packed)
				}
			}
		}
		use(rec, sizes)
		return nil
	}
}
