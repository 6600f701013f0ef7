package repair

import (
	"sync"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/base/recent"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/storage/store"
)

const maxKnownPositions = 2048

// positions works out which bundles the store has of a group. It reads
// the store only for a group that lacks some, and only when that has changed.
type positions struct {
	mu    sync.Mutex
	known *recent.Map[tallied, blockset.Set]
}

// tallied names a set of bundles.
type tallied struct {
	grain item.Grain
	tally holdings.Tally
}

// of returns the positions of what a group has under a block. It leaves them out if the store has changed since that was tallied.
func (p *positions) of(st *store.Store, grain item.Grain, group item.Shard, below uint64, has holdings.Contents) holdings.Positions {
	expected, _ := holdings.Expected(item.Bundle, st.Sharding().At(grain), group, below)
	count, key := uint64(has[0].Count), tallied{grain, has[0]}
	if count == 0 {
		return holdings.Positions{}
	} else if count == expected.Len() {
		return holdings.Positions{{expected}}
	}
	p.mu.Lock()
	set, ok := p.known.Get(key)
	p.mu.Unlock()
	if ok {
		return holdings.Positions{set}
	}
	set, _ = st.At(grain).Positions(group) // what cannot be read has no positions
	if set = set.Within(expected); set.Len() != count {
		return holdings.Positions{}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.known.Put(key, set)
	return holdings.Positions{set}
}
