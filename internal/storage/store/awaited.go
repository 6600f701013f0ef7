package store

import (
	"maps"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
)

// awaitedFor is how long a file that has gone may take to come back.
const awaitedFor = 30 * 24 * time.Hour

// An absence is a muster that a shard falls short of, and the places of the bundles that are away.
type absence struct {
	muster
	away runs
}

// Awaited returns the name of a file that falls short of the roll, if there is one.
func (s *Store) Awaited() string {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if len(s.awaited) == 0 {
		return ""
	}
	return s.file(tableOf(item.Bundle, slices.Min(slices.Collect(maps.Keys(s.awaited)))), "data")
}

// Leave is for a folder that is to be given up. From now on, the bundles that it awaits are among its [Store.Doubts].
// Until then they need no proof, since no drop harms a file that is away.
func (s *Store) Leave() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.leaving = true; len(s.awaited) > 0 {
		s.version.Add(1)
	}
}

func (s *Store) absencesInDoubt() map[item.Shard]Doubt {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if !s.leaving {
		return nil
	}
	doubts := map[item.Shard]Doubt{}
	for shard, a := range s.awaited {
		doubts[shard] = s.doubtOf(shard, a)
	}
	return doubts
}

func (s *Store) doubtOf(shard item.Shard, a absence) Doubt {
	d := Doubt{Shard: shard, Unknown: len(a.away) == 0}
	for _, run := range a.away {
		for place := run.From; place < run.To; place++ {
			block := s.blockAt(shard, place)
			d.Items = append(d.Items, Missing{item.Bundle, block, Digest(item.BundleKey(block))})
		}
	}
	return d
}

// excuse ends a shard's wait if others have shown all that it awaits, and reports whether it did.
func (s *Store) excuse(shard item.Shard, shown []Missing) bool {
	if a, ok := s.awaited[shard]; !ok || !s.doubtOf(shard, a).ShownBy(shown) {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.awaited, shard)
	s.version.Add(1)
	return true
}

// await notes that a shard may lack bundles that it had.
func (s *Store) await(shard item.Shard, m muster) {
	if m.shortSince.IsZero() {
		m.shortSince = time.Now()
	}
	s.holdAgainst(shard, m.and(s.awaited[shard].muster))
}

// awaitLost is await for the last state of a table whose file has gone or been cut, and its line of the roll.
func (s *Store) awaitLost(t *table, saved muster) {
	had, err := s.muster(t)
	if had.places = had.places.and(saved.places); err != nil && had.places.count() < t.total.Count {
		had.places = had.places.and(runs{s.placesIn(t.span())}) // The index has gone too.
	}
	if len(had.places) > 0 || t.hasUnread() {
		s.await(t.id.shard(), had)
	}
}

// stopAwaiting forgets the bundles that are back, or have been away for too long.
func (s *Store) stopAwaiting() {
	for shard, a := range s.awaited {
		s.holdAgainst(shard, a.muster)
	}
}

// holdAgainst works out what of a muster a shard awaits. The caller is the writer.
func (s *Store) holdAgainst(shard item.Shard, m muster) {
	id := tableOf(item.Bundle, shard)
	// What an error hides counts as away, until the next try.
	away, _ := mending(s, func() (runs, error) { return s.away(s.table(id), m) })
	short := len(away) > 0 || len(m.places) == 0 && s.table(id).end < m.end
	short = short && time.Since(m.shortSince) <= awaitedFor
	s.mu.Lock()
	defer s.mu.Unlock()
	before, was := s.awaited[shard]
	if short {
		s.awaited[shard] = absence{m, away}
	} else {
		delete(s.awaited, shard)
	}
	if short != was || short && !slices.Equal(away, before.away) {
		s.version.Add(1)
	}
}
