package repair

import (
	"sync"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/base/recent"
	"github.com/larchain/tracewell/internal/proof/expected"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/storage/store"
)

const maxKnownPositions = 2048

// positions works out which bundles, pages and tiles the store has of a group. It reads
// the store only for a group that lacks some, and only when that has changed.
type positions struct {
	mu    sync.Mutex
	known *recent.Map[tallied, blockset.Set]
}

// tallied identifies a set of items by its tally, as a key of the cache.
type tallied struct {
	grain item.Grain
	tally holdings.Tally
}

// of returns the positions of what a group has under a block. It leaves them out if the store has changed since that was tallied.
func (p *positions) of(st *store.Store, grain item.Grain, group item.Shard, below uint64, has holdings.Contents) (at holdings.Positions) {
	for k, kind := range holdings.Kinds {
		if has[k].Count == 0 || !expected.Listed(kind) {
			continue
		}
		all := expected.List{Kind: kind, Sharding: st.Sharding().At(grain), Shard: group}.Of(blockset.Range{To: below})
		if at[k] = (blockset.Set{all}); uint64(has[k].Count) != all.Len() {
			at[k] = p.cached(tallied{grain, has[k]}, func() blockset.Set {
				set, _ := st.At(grain).Positions(group, kind) // what cannot be read has no positions
				return set.Within(all)
			})
		}
	}
	return at
}

// cached returns the positions for a tally, from the cache or else from read.
// It returns nil if read finds a different number of items.
func (p *positions) cached(key tallied, read func() blockset.Set) blockset.Set {
	p.mu.Lock()
	set, ok := p.known.Get(key)
	p.mu.Unlock()
	if ok {
		return set
	}
	if set = read(); set.Len() != uint64(key.tally.Count) {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.known.Put(key, set)
	return set
}
