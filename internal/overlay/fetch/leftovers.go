package fetch

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
)

// keepLeftovers outlasts the longest rest that a bridge gives a peer.
const keepLeftovers = 10 * time.Minute

// Leftovers are the blobs of the largest batch that has lately broken off, so that the next try need not
// ask for them. They stay in memory, since no valid item is yet known to use them.
type leftovers struct {
	mu     sync.Mutex
	blobs  map[item.BlobHash]item.Blob // is replaced, and never changed
	size   int
	expiry *time.Timer
}

// keep takes a batch's blobs, of which some may be zero, unless there are more already.
func (l *leftovers) keep(blobs []item.Blob) {
	kept, size := map[item.BlobHash]item.Blob{}, 0
	for _, blob := range blobs {
		if blob.Hash() != (item.BlobHash{}) {
			kept[blob.Hash()], size = blob.Bare(), size+len(blob.Bytes())
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if size == 0 || size < l.size {
		return
	}
	if l.expiry != nil {
		l.expiry.Stop()
	}
	l.blobs, l.size, l.expiry = kept, size, time.AfterFunc(keepLeftovers, l.drop)
}

// among returns those that have one of some hashes.
func (l *leftovers) among(names []item.BlobHash) map[item.BlobHash]item.Blob {
	l.mu.Lock()
	defer l.mu.Unlock()
	found := map[item.BlobHash]item.Blob{}
	for _, name := range names {
		if blob, ok := l.blobs[name]; ok {
			found[name] = blob
		}
	}
	return found
}

func (l *leftovers) drop() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.blobs, l.size = nil, 0
}

// An overlap lets large batches that are read at once have each other's blobs. Those are a write and a rescue,
// and often of one item: its first holder is also its last. On a slow line each would take twice as long.
type overlap struct {
	mu   sync.Mutex
	held map[*pull]map[item.BlobHash]item.Blob
	// added counts the bytes that they have got.
	added atomic.Int64
}

// add shares blobs, of which some may be zero, until their pull leaves.
func (o *overlap) add(p *pull, blobs ...item.Blob) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.held[p] == nil {
		o.held[p] = map[item.BlobHash]item.Blob{}
	}
	for _, blob := range blobs {
		if blob.Hash() != (item.BlobHash{}) {
			o.held[p][blob.Hash()] = blob
			o.added.Add(int64(len(blob.Bytes())))
		}
	}
}

func (o *overlap) leave(p *pull) {
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.held, p)
}

func (o *overlap) find(hash item.BlobHash) (item.Blob, bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, blobs := range o.held {
		if blob, ok := blobs[hash]; ok {
			return blob, true
		}
	}
	return item.Blob{}, false
}
