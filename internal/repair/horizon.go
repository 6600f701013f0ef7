package repair

import (
	"math"
	"time"

	"github.com/larchain/tracewell/internal/holdings"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/store"
)

const (
	// horizonStep is how long the newest blocks are left to the bridge: at
	// least this, and at most twice as long.
	horizonStep = 20 * time.Second
	// everything is a horizon that leaves nothing out.
	everything = math.MaxUint64
)

// A horizon is the block below which holdings are compared. It trails the log.
type horizon struct {
	below uint64
	// next becomes below at the time at.
	next uint64
	at   time.Time
	// grown, if not nil, is closed when the log grows past next.
	grown <-chan struct{}
}

func (r *Repairer) advanceHorizon() {
	h := &r.horizon
	grown, size := r.cfg.Log.Grown(), r.cfg.Log.Size()
	if h.below == 0 {
		h.below, h.next = size, size
	}
	if h.next > h.below && r.due(h.at) {
		h.below = h.next
	}
	if h.next == h.below && size > h.next {
		h.next, h.at = size, r.now.Add(horizonStep)
		r.due(h.at)
	}
	if h.grown = nil; h.next == h.below {
		h.grown = grown
	}
}

// A contentsCache remembers this peer's own tallies while its store stands still.
type contentsCache struct {
	store   *store.Store
	version uint64
	known   map[contentsKey]holdings.Contents
}

type contentsKey struct {
	shard item.Shard
	below uint64
}

// maxCached bounds the cache of a store that stands still while the horizon moves.
const maxCached = 1 << 14

func (c *contentsCache) refresh(s *store.Store) {
	if version := s.Version(); c.known == nil || version != c.version || len(c.known) > maxCached {
		*c = contentsCache{s, version, map[contentsKey]holdings.Contents{}}
	}
}

// of returns the contents of a shard below a block. One that cannot be read
// counts as empty.
func (c *contentsCache) of(shard item.Shard, below uint64) holdings.Contents {
	key := contentsKey{shard, below}
	contents, ok := c.known[key]
	if !ok {
		var err error
		if contents, err = holdings.ContentsOf(c.store, shard, below); err == nil {
			c.known[key] = contents
		}
	}
	return contents
}
