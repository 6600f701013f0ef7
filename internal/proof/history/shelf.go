package history

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/base/blockset"
)

const (
	// cachedEpochs bounds the old epochs that stay in memory, at 48 KB each.
	cachedEpochs = 4
	// maxMissing bounds the list of epochs to fetch. One that has made way is
	// listed again when it is next needed.
	maxMissing = 64
)

// A shelf holds the memory's side of what a log keeps of closed epochs.
type shelf struct {
	mu            sync.Mutex
	unsaved       map[uint64][][32]byte
	partialEpochs []*partialEpoch // smallest first
	cached        []cachedEpoch   // most recently used last
	wanted        []uint64        // oldest first
	unproved      blockset.Set    // see [Log.Unprovable]
}

// A cachedEpoch is an epoch's hashes below some block.
type cachedEpoch struct {
	end uint64
	epoch
}

// add keeps an epoch until it has been saved.
func (s *shelf) add(index uint64, e epoch) {
	defer s.forget(index)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unsaved == nil {
		s.unsaved = map[uint64][][32]byte{}
	}
	s.unsaved[index] = e.headers
}

func (s *shelf) pending() map[uint64][][32]byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.unsaved)
}

func (s *shelf) saved(index uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.unsaved, index)
}

// addPartialEpoch keeps a partial epoch, and lists its epoch as missing.
func (s *shelf) addPartialEpoch(r *partialEpoch) {
	s.swap(nil, r)
	s.miss(r.index())
}

// swap puts one partial epoch in the place of another. Either may be nil.
func (s *shelf) swap(old, next *partialEpoch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.partialEpochs = slices.DeleteFunc(slices.Clone(s.partialEpochs), func(r *partialEpoch) bool { return r == old })
	if next != nil {
		s.partialEpochs = append(s.partialEpochs, next)
		slices.SortStableFunc(s.partialEpochs, func(a, b *partialEpoch) int { return cmp.Compare(a.cp.size, b.cp.size) })
	}
}

// allPartialEpochs returns a list that never changes.
func (s *shelf) allPartialEpochs() []*partialEpoch {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.partialEpochs
}

// find returns the cached hashes of an epoch up to a block, or none.
func (s *shelf) find(end uint64) epoch {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, c := range s.cached {
		if c.end == end {
			s.cached = append(slices.Delete(s.cached, i, i+1), c)
			return c.epoch
		}
	}
	return epoch{}
}

func (s *shelf) cache(end uint64, e epoch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cached = slices.DeleteFunc(s.cached, func(c cachedEpoch) bool { return c.end == end })
	s.cached = append(slices.Delete(s.cached, 0, max(len(s.cached)+1-cachedEpochs, 0)), cachedEpoch{end, e})
}

func (s *shelf) miss(index uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Contains(s.wanted, index) {
		s.wanted = append(slices.Delete(s.wanted, 0, max(len(s.wanted)+1-maxMissing, 0)), index)
	}
}

// forget takes an epoch off the list of those to fetch.
func (s *shelf) forget(index uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.wanted = slices.DeleteFunc(s.wanted, func(w uint64) bool { return w == index })
	s.unproved = s.unproved.Minus(blockset.Set{{From: index * EpochSize, To: (index + 1) * EpochSize}})
}

func (s *shelf) failToProve(block uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unproved.Add(blockset.One(block))
}

// Unprovable returns the blocks of held items that the log has failed to prove, for want of header hashes that it still lacks.
func (l *Log) Unprovable() blockset.Set {
	l.shelf.mu.Lock()
	defer l.shelf.mu.Unlock()
	blocks := slices.Clone(l.shelf.unproved)
	for _, r := range l.shelf.partialEpochs {
		blocks = blocks.Minus(blockset.Set{{From: r.index() * EpochSize, To: r.cp.size}})
	}
	return blocks
}

func (s *shelf) missing() []uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.wanted)
}

// epoch returns the leaves of an epoch, if the log keeps them and they are sound.
func (l *Log) epoch(s *state, index uint64) (epoch, bool) {
	if e, ok := s.recent(index); ok {
		return e, true
	}
	if index > s.roots.leaves {
		return epoch{}, false
	}
	end := (index + 1) * EpochSize
	if e := l.shelf.find(end); s.hasEpoch(index, e) {
		return e, true
	}
	headers := l.shelf.pending()[index]
	if headers == nil {
		headers, _ = readHashes(l.files, epochFile(index)) // it is read again at the next need
	}
	e := epoch{}.grow(headers)
	if !s.hasEpoch(index, e) {
		return epoch{}, false
	}
	l.shelf.cache(end, e)
	return e, true
}
