package store

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// A file of bundles can be away for a while: moved by its operator, or left out of a restore.
// Nothing else tells which blobs it names, so the store keeps a roll of its files, and sweeps nothing while one falls short of that.

// awaitedFor is how long a file that has gone may take to come back.
const awaitedFor = 30 * 24 * time.Hour

// A muster is how many bundles a shard has had, and since when it has fewer, if it does.
type muster struct {
	bundles    int
	shortSince time.Time
}

type roll map[item.Shard]muster

func (r roll) append(b []byte) []byte {
	previous := item.Shard(0)
	for _, shard := range slices.Sorted(maps.Keys(r)) {
		var since uint64
		if m := r[shard]; !m.shortSince.IsZero() {
			since = uint64(m.shortSince.Unix())
		}
		for _, n := range [...]uint64{uint64(shard - previous), uint64(r[shard].bundles), since} {
			b = binary.AppendUvarint(b, n)
		}
		previous = shard
	}
	return b
}

func parseRoll(b []byte) roll {
	r, shard := roll{}, item.Shard(0)
	for in := codec.NewReader(b); in.Len() > 0 && in.Err() == nil; {
		shard += item.Shard(in.Uvarint())
		m := muster{bundles: int(in.Uvarint())}
		if since := in.Uvarint(); since != 0 {
			m.shortSince = time.Unix(int64(since), 0)
		}
		r[shard] = m
	}
	return r
}

func (f *folder) rollFile() string { return "roll." + f.tag }

// bundlesIn counts the bundles of a table, listed or not.
func bundlesIn(t *table) int {
	n := t.total.Count
	for _, o := range t.omitted {
		if o.cause < replaced {
			n++
		}
	}
	return n
}

// callRoll finds the shards that have fewer bundles than when the roll was saved, unless that has been done.
func (s *Store) callRoll() error {
	if s.savedRoll != nil {
		return nil
	}
	saved, err := disk.ReadFile(s.fs, s.rollFile())
	if disk.IgnoreMissing(err) != nil && time.Now().Before(s.rollDue) {
		return err
	}
	s.savedRoll, s.heldBy = roll{}, nil
	if body, ok := s.salt.unseal(saved); ok {
		s.savedRoll = parseRoll(body)
	}
	for shard, m := range s.savedRoll {
		if !slices.Contains(s.struck, shard) {
			s.await(shard, m)
		}
	}
	s.struck = nil
	return nil
}

// firstAwaited returns the name of a file that falls short of the roll, if there is one.
func (s *Store) firstAwaited() string {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if len(s.awaited) == 0 {
		return ""
	}
	return s.file(tableOf(item.Bundle, slices.Min(slices.Collect(maps.Keys(s.awaited)))), "data")
}

// await notes that a shard may have fewer bundles than it had.
func (s *Store) await(shard item.Shard, m muster) {
	if m.shortSince.IsZero() {
		m.shortSince = time.Now()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if m.bundles > max(s.awaited[shard].bundles, bundlesIn(s.tableLocked(tableOf(item.Bundle, shard)))) {
		s.awaited[shard] = m
	}
}

// stopAwaiting forgets the shards whose bundles are back, or have been away for too long.
func (s *Store) stopAwaiting() {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.awaited, func(shard item.Shard, m muster) bool {
		return bundlesIn(s.tableLocked(tableOf(item.Bundle, shard))) >= m.bundles || time.Since(m.shortSince) > awaitedFor
	})
}

// takeBack lists the files that have been put back while the store was open.
func (s *Store) takeBack() error {
	for shard := range s.awaited {
		t := s.table(tableOf(item.Bundle, shard))
		size, err := s.sizeOf(t.dataFile)
		if err == nil && size > t.end {
			if err = s.settle(); err == nil {
				err = s.relist(t.id)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// saveRoll writes the roll if it has changed, without the shards that are struck.
// If that fails, a start may wait for bundles that were dropped, which only delays its sweeps.
func (s *Store) saveRoll() {
	if s.savedRoll == nil {
		return
	}
	r := roll{}
	for _, t := range s.allTables() {
		if n := bundlesIn(t); t.id.kind() == item.Bundle && n > 0 {
			r[t.id.shard()] = muster{bundles: n}
		}
	}
	for _, shard := range s.struck {
		delete(r, shard)
	}
	s.struck = nil
	if maps.Copy(r, s.awaited); maps.Equal(r, s.savedRoll) || s.Fault() != nil {
		return
	}
	sealed := r.append(make([]byte, sumSize))
	s.salt.seal(sealed)
	if len(r) == 0 && s.fs.Remove(s.rollFile()) == nil || disk.Replace(s.fs, s.rollFile(), sealed) == nil {
		s.savedRoll = r
	}
}
