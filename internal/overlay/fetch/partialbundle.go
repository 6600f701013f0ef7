package fetch

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/fetch/plan"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	// minPartialBundle is what the smallest partial bundle counts for, which bounds their number.
	minPartialBundle = 16 << 10
	// A head of under longHead bytes, as a usual one is, comes whole with each try.
	longHead = 16 << 10
)

// A partialBundle is what had come of a bundle when its fetch ended without it. The next fetch goes on from it, and has
// parts name their blobs, so tries that each make progress end with the item. All of it is checked again.
type partialBundle struct {
	key          item.Key
	end          int    // the most parts that a try has wanted
	head         []byte // its data, if that has passed its check. The proof is not kept, since it is against the checkpoint of the day
	parts        []delivery
	partialReads []partialRead
	blobs        map[item.BlobHash]item.Blob
	size         int
	tries        int // that have run out of time
	speed        int // at which replies came in the last try
}

// partialBundles keeps the latest, up to the size of one reply in all. It is safe for concurrent use.
type partialBundles struct {
	mu   sync.Mutex
	kept []partialBundle // oldest first
}

func (rs *partialBundles) put(r partialBundle) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if slices.ContainsFunc(rs.kept, func(old partialBundle) bool { return old.key == r.key && old.size >= r.size }) {
		return
	}
	rs.kept = append(slices.DeleteFunc(rs.kept, func(old partialBundle) bool { return old.key == r.key }), r)
	rs.kept = latestThatFit(rs.kept, func(r partialBundle) int { return max(r.size, minPartialBundle) })
}

// latestThatFit drops the start of a list, until the rest take no more than the longest reply.
func latestThatFit[T any](list []T, sizeOf func(T) int) []T {
	size := 0
	for i, v := range slices.Backward(list) {
		if size += sizeOf(v); size > transport.MaxReply {
			return slices.Delete(list, 0, i+1)
		}
	}
	return list
}

func (rs *partialBundles) take(key item.Key) (r partialBundle, ok bool) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	i := slices.IndexFunc(rs.kept, func(r partialBundle) bool { return r.key == key })
	if i >= 0 {
		r = rs.kept[i]
		rs.kept = slices.Delete(rs.kept, i, i+1)
	}
	return r, i >= 0
}

// fits counts some bytes, if there is room for them.
func (r *partialBundle) fits(bytes int) bool {
	if r.size+bytes > transport.MaxReply {
		return false
	}
	r.size += bytes
	return true
}

// keepPart keeps a part if it fits, and those of gathered that it names.
func (r *partialBundle) keepPart(d delivery, gathered map[item.BlobHash]item.Blob) {
	size := len(d.frame)
	if d.part != nil {
		size = item.Size([]item.Part{*d.part})
	}
	if !r.fits(size) {
		return
	}
	if r.parts = append(r.parts, d); d.part != nil {
		for _, blob := range d.part.Blobs {
			r.blobs[blob.Hash()] = blob
		}
	} else if d.named {
		_, _ = wire.DecodeNamedPart(d.frame, func(name item.BlobHash) item.Blob { // its check will tell if it is malformed
			if blob, ok := gathered[name]; ok {
				r.keepBlob(blob)
			}
			return item.Blob{}
		})
	}
}

func (r *partialBundle) keepBlob(blob item.Blob) {
	if _, kept := r.blobs[blob.Hash()]; !kept && r.fits(len(blob.Bytes())) {
		r.blobs[blob.Hash()] = blob.Bare()
	}
}

// lastOf returns the most parts that this run, or a try before it, has wanted.
func (r *run) lastOf(earlier partialBundle) int {
	if r.Next() > 0 {
		return min(max(r.end, earlier.end), r.result.Check.Parts())
	}
	return max(r.end, earlier.end)
}

// partialBundle returns what a run that is over has got, and what it had no use for of the one that it began with.
// What the next check needs goes in first, so nothing that liars have sent for later parts crowds it out.
func (r *run) partialBundle(earlier partialBundle, timedOut bool) partialBundle {
	left := partialBundle{key: r.want.Key, end: r.lastOf(earlier), head: earlier.head, tries: earlier.tries, speed: earlier.speed, blobs: map[item.BlobHash]item.Blob{}}
	if g := r.naming.gathering; g != nil {
		maps.Copy(r.gathered, g.blobs)
	}
	if r.Next() > 0 {
		left.head = r.result.Parts[0].Data
	}
	if left.size = len(left.head); timedOut {
		left.tries++
		left.speed = int(float64(r.timing.Bytes+int(r.blobBytes.Load())) / max(time.Since(r.start).Seconds(), 1))
	}
	for i := 1; i < r.Next(); i++ {
		left.keepPart(delivery{origin: &origin{from: r.senders[i]}, index: i, part: new(r.result.Parts[i])}, nil)
	}
	for i := r.Next(); i < left.end; i++ {
		if i > 0 && r.Has(i) && len(r.waiting[i][0].have) == 0 { // or it would keep all those blobs in memory
			left.keepPart(r.waiting[i][0], r.gathered)
			continue
		}
		for _, s := range slices.Backward(r.partialReads.kept) {
			if s.index == i && !r.f.Banned(s.from.Contact) && left.fits(len(s.bytes)) {
				left.partialReads = slices.Insert(left.partialReads, 0, s)
			}
		}
	}
	for _, d := range earlier.parts {
		if d.index >= r.end {
			left.keepPart(d, r.gathered)
		}
	}
	for _, blob := range r.have {
		delete(r.gathered, blob.Hash())
	}
	for _, blob := range r.gathered {
		left.keepBlob(blob)
	}
	return left
}

// try returns what a planner should know of the try that has left the partial bundle.
func (r partialBundle) try(n *finding) plan.Try {
	try := plan.Try{Number: r.tries, Speed: r.speed}
	if len(r.partialReads) > 0 {
		s := slices.MinFunc(r.partialReads, func(a, b partialRead) int { return cmp.Or(a.index-b.index, len(b.bytes)-len(a.bytes)) })
		try.Part, try.Sender = s.index, n.peers([]transport.Contact{s.from.Contact})
	}
	return try
}

// resume takes up a partial bundle. Its error is that of the asker's own memory.
func (r *run) resume(left partialBundle) error {
	if err := r.want.keep(left.size); err != nil {
		return err
	}
	r.startNaming()
	maps.Copy(r.gathered, left.blobs)
	r.add(slices.Clone(left.parts)...)
	if r.partialReads.kept = left.partialReads; len(left.head) >= longHead {
		r.partialReads.head = codec.AppendBytes(nil, left.head)
	}
	return nil
}
