package store

import (
	"bytes"
	"cmp"
	"iter"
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

// A muster is how many bundles a shard has had, among which blocks, and since when it has fewer there, if it does.
type muster struct {
	bundles    int
	blocks     Range
	shortSince time.Time
}

// and returns the least that a shard has had, by two musters.
func (m muster) and(o muster) muster {
	if m.bundles == 0 || o.bundles == 0 {
		return cmp.Or(m, o)
	}
	both := muster{m.bundles + o.bundles, Range{min(m.blocks.From, o.blocks.From), max(m.blocks.To, o.blocks.To)}, m.shortSince}
	if m.blocks.overlaps(o.blocks) {
		both.bundles = max(m.bundles, o.bundles)
	}
	return both
}

type roll map[item.Shard]muster

// appendMuster appends a shard's line of the roll's file, given how far it is past that of the line before.
func appendMuster(b []byte, step item.Shard, m muster) []byte {
	var since uint64
	if !m.shortSince.IsZero() {
		since = uint64(m.shortSince.Unix())
	}
	return appendUvarints(b, uint64(step), uint64(m.bundles), m.blocks.From, m.blocks.To-m.blocks.From, since)
}

// musters yields the lines of the roll's file.
func musters(b []byte) iter.Seq2[item.Shard, muster] {
	return func(yield func(item.Shard, muster) bool) {
		shard := item.Shard(0)
		for in := codec.NewReader(b); in.Len() > 0 && in.Err() == nil; {
			shard += item.Shard(in.Uvarint())
			m := muster{bundles: int(in.Uvarint()), blocks: Range{From: in.Uvarint()}}
			m.blocks.To = m.blocks.From + in.Uvarint()
			if since := in.Uvarint(); since != 0 {
				m.shortSince = time.Unix(int64(since), 0)
			}
			if !yield(shard, m) {
				return
			}
		}
	}
}

func (f *folder) rollFile() string { return "roll.v2-" + f.tag }

// muster counts the bundles of a table, listed or not. It is zero if there are none.
func (t *table) muster() (m muster) {
	if t.total.Count > 0 {
		m = muster{bundles: t.total.Count, blocks: t.span()}
	}
	for _, o := range t.omitted {
		if o.cause < replaced {
			m = muster{bundles: m.bundles + 1, blocks: m.and(muster{bundles: 1, blocks: Range{o.block, o.block + 1}}).blocks}
		}
	}
	return m
}

// passes reports whether a table surely has as many bundles as a muster, among its blocks. Others make up for none.
func (t *table) passes(m muster) bool {
	if t.total.Count+len(t.omitted) < m.bundles {
		return false
	}
	sum, err := t.summary(m.blocks)
	for _, o := range t.omitted {
		if o.cause < replaced && m.blocks.contains(o.block) {
			sum.Count++
		}
	}
	return err == nil && sum.Count >= m.bundles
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
	s.savedRoll, s.heldBy = []byte{}, nil
	if body, ok := s.salt.unseal(saved); ok {
		s.savedRoll = append(s.savedRoll, body...)
	}
	for shard, m := range musters(s.savedRoll) {
		if !slices.Contains(s.struck, shard) {
			s.await(shard, m)
		}
	}
	s.struck = nil
	return nil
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

// await notes that a shard may have fewer bundles than it had.
func (s *Store) await(shard item.Shard, m muster) {
	if m.shortSince.IsZero() {
		m.shortSince = time.Now()
	}
	if m = m.and(s.awaited[shard]); !s.lookIn(tableOf(item.Bundle, shard)).passes(m) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.awaited[shard] = m
	}
}

// stopAwaiting forgets the shards whose bundles are back, or have been away for too long.
func (s *Store) stopAwaiting() {
	for shard, m := range s.awaited {
		if time.Since(m.shortSince) > awaitedFor || s.lookIn(tableOf(item.Bundle, shard)).passes(m) {
			s.mu.Lock()
			delete(s.awaited, shard)
			s.mu.Unlock()
			s.version.Add(1)
		}
	}
}

// saveRoll writes the roll if it has changed, without the shards that are struck.
// If that fails, a start may wait for bundles that were dropped, which only delays its sweeps.
func (s *Store) saveRoll() {
	if s.savedRoll == nil {
		return
	}
	shards := slices.Collect(maps.Keys(s.awaited))
	for g := range s.gistsOf(item.Bundle) {
		if !slices.Contains(s.struck, g.id.shard()) {
			shards = append(shards, g.id.shard())
		}
	}
	s.struck = nil
	slices.Sort(shards)
	sealed, previous := make([]byte, sumSize), item.Shard(0)
	for _, shard := range slices.Compact(shards) {
		if m := s.musterOf(shard); m.bundles > 0 {
			sealed, previous = appendMuster(sealed, shard-previous, m), shard
		}
	}
	lines := sealed[sumSize:]
	if bytes.Equal(lines, s.savedRoll) || s.Fault() != nil {
		return
	}
	s.salt.seal(sealed)
	if len(lines) == 0 && s.fs.Remove(s.rollFile()) == nil || disk.Replace(s.fs, s.rollFile(), sealed) == nil {
		s.savedRoll = lines
	}
}

// musterOf returns what the roll should say of a shard. The caller is the writer.
func (s *Store) musterOf(shard item.Shard) muster {
	id := tableOf(item.Bundle, shard)
	if m, ok := s.awaited[shard]; ok {
		return m
	}
	if g := s.tables.gist(id); g.blocks != All { // It is packed, and so omits nothing.
		return muster{bundles: g.total.Count, blocks: g.blocks}
	}
	return s.lookIn(id).muster()
}
