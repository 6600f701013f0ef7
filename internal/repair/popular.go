package repair

import (
	"sync"

	"github.com/larchain/tracewell/internal/holdings"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/store"
)

// popularBlobs is the blobs that pulls say they have. It is safe for concurrent use.
type popularBlobs struct {
	mu      sync.Mutex
	hashes  []item.BlobHash
	bundles int // in the store when they were chosen
}

// get returns the blobs that most of a store's bundles use. It chooses them
// again when the store has doubled.
func (p *popularBlobs) get(s *store.Store) []item.Blob {
	p.mu.Lock()
	hashes, bundles := p.hashes, s.Stats().Bundles.Count
	outdated := bundles > 2*p.bundles
	if outdated {
		p.bundles = bundles
	}
	p.mu.Unlock()
	if outdated {
		hashes = s.PopularBlobs(holdings.MaxHave)
		p.mu.Lock()
		p.hashes = hashes
		p.mu.Unlock()
	}
	var blobs []item.Blob
	for _, hash := range hashes {
		if packed, err := s.Blob(hash); err == nil {
			if blob, err := item.Unpack(packed.Packed); err == nil {
				blobs = append(blobs, blob)
			}
		}
	}
	return blobs
}
