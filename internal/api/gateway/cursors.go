package gateway

import (
	"cmp"
	"maps"
	"slices"
	"sync"
)

// maxCursors take about 6 MB.
const maxCursors = 1 << 15

// A filterKey is the hash of a filter's ID, and as secret.
type filterKey [16]byte

// cursors remembers how far filters have been reported. One that is forgotten starts again, so it loses no event. The zero value has none.
type cursors struct {
	file cursorFile

	mu      sync.Mutex
	entries map[filterKey]*filterState
	uses    uint64
}

type filterState struct {
	cursor
	host           string // that used it last
	used           uint64
	taken, removed bool
}

// take returns the cursor of a filter that begins at a block, unless another call has it. The caller must put it back.
//
// Only now is the cursor saved: a process that is killed as it answers may have sent nothing. So a restart repeats at most the last page.
func (c *cursors) take(key filterKey, host string, first uint64) (at cursor, free bool) {
	start := position{block: first}
	c.mu.Lock()
	s := c.use(key, host)
	s.advance(start)
	at, free, s.taken = s.cursor, !s.taken, true
	c.mu.Unlock()
	if free {
		at.position = c.file.merge(key, at.position, at.position != start)
	}
	return at, free
}

func (c *cursors) put(key filterKey, at cursor) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.entries[key]
	skipped := s.position
	s.cursor, s.taken = at, false
	s.advance(skipped)
}

// skip leaves out the events before a block.
func (c *cursors) skip(key filterKey, host string, block uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.use(key, host).advance(position{block: block})
}

func (s *filterState) advance(to position) {
	if s.before(to) {
		s.position = to
	}
}

func (c *cursors) remove(key filterKey, host string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.use(key, host).removed = true
}

func (c *cursors) removed(key filterKey) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.entries[key] != nil && c.entries[key].removed
}

func (c *cursors) use(key filterKey, host string) *filterState {
	s := c.entries[key]
	if s == nil {
		if c.entries == nil || len(c.entries) >= maxCursors {
			c.thin()
		}
		s = &filterState{cursor: cursorAt(position{})}
		c.entries[key] = s
	}
	c.uses++
	s.host, s.used = host, c.uses
	return s
}

// thin forgets a quarter of the cursors: the least recent of the hosts that have the most. So a stranger's flood costs only its own.
func (c *cursors) thin() {
	keys := slices.SortedFunc(maps.Keys(c.entries), func(a, b filterKey) int { return cmp.Compare(c.entries[b].used, c.entries[a].used) })
	type ranked struct {
		key  filterKey
		rank int
	}
	all, counts := make([]ranked, len(keys)), map[string]int{}
	for i, key := range keys {
		counts[c.entries[key].host]++
		all[i] = ranked{key, counts[c.entries[key].host]}
	}
	slices.SortStableFunc(all, func(a, b ranked) int { return a.rank - b.rank })
	kept := map[filterKey]*filterState{}
	for i, r := range all {
		if s := c.entries[r.key]; i < maxCursors*3/4 || s.taken {
			kept[r.key] = s
		}
	}
	c.entries = kept
}
