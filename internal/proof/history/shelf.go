package history

import (
	"maps"
	"slices"
	"sync"
)

const (
	// cachedEpochs bounds the old epochs that stay in memory, at 48 KB each.
	cachedEpochs = 4
	// maxMissing bounds the list of epochs to fetch. One that does not fit is
	// listed again when it is next needed.
	maxMissing = 64
)

// A shelf holds the memory's side of the closed epochs that a log keeps.
type shelf struct {
	mu      sync.Mutex
	unsaved map[uint64][][32]byte
	cached  []cachedEpoch // most recently used last
	wanted  []uint64
}

type cachedEpoch struct {
	index uint64
	epoch
}

// add keeps an epoch until it has been saved.
func (s *shelf) add(index uint64, e epoch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unsaved == nil {
		s.unsaved = map[uint64][][32]byte{}
	}
	s.unsaved[index] = e.headers
	s.wanted = slices.DeleteFunc(s.wanted, func(w uint64) bool { return w == index })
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

// find returns an epoch from the cache, or else its hashes if they are unsaved.
func (s *shelf) find(index uint64) (cached epoch, unsaved [][32]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, c := range s.cached {
		if c.index == index {
			s.cached = append(slices.Delete(s.cached, i, i+1), c)
			return c.epoch, nil
		}
	}
	return epoch{}, s.unsaved[index]
}

func (s *shelf) cache(index uint64, e epoch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.cached) == cachedEpochs {
		s.cached = slices.Delete(s.cached, 0, 1)
	}
	s.cached = append(s.cached, cachedEpoch{index, e})
}

func (s *shelf) miss(index uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.wanted) < maxMissing && !slices.Contains(s.wanted, index) {
		s.wanted = append(s.wanted, index)
	}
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
	e, headers := l.shelf.find(index)
	if e.closed() {
		return e, true
	}
	if headers == nil {
		headers = readHashes(l.files, epochFile(index))
	}
	if len(headers) != EpochSize {
		return epoch{}, false
	}
	if e = e.grow(headers); e.root() != s.epochRoot(index) {
		return epoch{}, false
	}
	l.shelf.cache(index, e)
	return e, true
}
