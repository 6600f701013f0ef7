package fetch

import (
	"maps"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/proof/item"
)

// leastRemnant is the fewest bytes that are worth keeping. A usual fetch has less, and is soon made again.
const leastRemnant = 256 << 10

// A remnant is what had come of an item when its fetch ran out of time. The next fetch goes on from it, so
// tries that each make progress end with the item. It has no head, since that is proved against
// the checkpoint of the day, and all of it is checked again.
type remnant struct {
	key   item.Key
	parts []delivery
	blobs map[item.BlobHash]item.Blob // nil unless parts were being named
	size  int
}

// remnants keeps the latest, up to the size of one item in all. It is safe for concurrent use.
type remnants struct {
	mu   sync.Mutex
	kept []remnant // oldest first
}

func (rs *remnants) put(r remnant) {
	if r.size < leastRemnant {
		return
	}
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if slices.ContainsFunc(rs.kept, func(old remnant) bool { return old.key == r.key && old.size >= r.size }) {
		return
	}
	rs.kept = append(slices.DeleteFunc(rs.kept, func(old remnant) bool { return old.key == r.key }), r)
	size := 0
	for i, old := range slices.Backward(rs.kept) {
		if size += old.size; size > item.MaxSize {
			rs.kept = slices.Delete(rs.kept, 0, i+1)
			return
		}
	}
}

func (rs *remnants) take(key item.Key) (r remnant, ok bool) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	i := slices.IndexFunc(rs.kept, func(r remnant) bool { return r.key == key })
	if i >= 0 {
		r = rs.kept[i]
		rs.kept = slices.Delete(rs.kept, i, i+1)
	}
	return r, i >= 0
}

// remnant returns what a run that is over has got.
func (r *run) remnant() remnant {
	left := remnant{key: r.want.Key, blobs: r.gathered}
	if g := r.naming.gathering; g != nil {
		maps.Copy(left.blobs, g.blobs)
	}
	for i := 1; i < r.Next(); i++ {
		part := r.result.Parts[i]
		left.parts = append(left.parts, delivery{origin: &origin{from: r.senders[i]}, index: i, part: &part})
		left.size += item.Size(r.result.Parts[i : i+1])
		for _, blob := range part.Blobs {
			delete(left.blobs, blob.Hash())
		}
	}
	for _, blob := range left.blobs {
		left.size += len(blob.Bytes())
	}
	for _, ds := range r.waiting {
		if len(ds) == 0 || ds[0].index == 0 {
			continue
		}
		size := len(ds[0].frame)
		if ds[0].part != nil {
			size = item.Size([]item.Part{*ds[0].part})
		}
		if left.size+size <= item.MaxSize {
			left.parts, left.size = append(left.parts, ds[0]), left.size+size
		}
	}
	return left
}

// resume takes up a remnant. Its error is that of the asker's own memory.
func (r *run) resume(left remnant) error {
	if err := r.want.keep(left.size); err != nil {
		return err
	}
	r.naming.on, r.gathered = left.blobs != nil, left.blobs
	r.add(left.parts...)
	return nil
}
