package store

import (
	"bytes"
	"errors"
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

// A roll is being made of the musters of shards, in order.
type roll struct {
	lines []byte
	last  item.Shard
}

func (r *roll) add(shard item.Shard, m muster) {
	var since, place uint64
	if !m.shortSince.IsZero() {
		since = uint64(m.shortSince.Unix())
	}
	r.lines, r.last = appendUvarints(r.lines, uint64(shard-r.last), uint64(m.end), since, uint64(len(m.places))), shard
	for _, run := range m.places {
		r.lines, place = appendUvarints(r.lines, run.From-place, run.To-run.From), run.To
	}
}

// musters yields the lines of a roll, which zeros may follow.
func musters(lines []byte) iter.Seq2[item.Shard, muster] {
	return func(yield func(item.Shard, muster) bool) {
		shard := item.Shard(0)
		for in := codec.NewReader(lines); in.Len() > 0; {
			shard += item.Shard(in.Uvarint())
			m := muster{end: int64(in.Uvarint())}
			if since := in.Uvarint(); since != 0 {
				m.shortSince = time.Unix(int64(since), 0)
			}
			for left, place := in.Uvarint(), uint64(0); left > 0 && in.Err() == nil; left-- {
				from := place + in.Uvarint()
				place = from + in.Uvarint()
				m.places = append(m.places, Range{from, place})
			}
			if in.Err() != nil || m.end == 0 || !yield(shard, m) {
				return
			}
		}
	}
}

func (f *folder) rollFile() string { return "roll.v3-" + f.tag }

// callRoll finds the shards that lack bundles which they had when the roll was saved, unless that has been done.
func (s *Store) callRoll() error {
	if s.rollCalled {
		return nil
	}
	saved, err := disk.ReadFile(s.fs, s.rollFile())
	if disk.IgnoreMissing(err) != nil && time.Now().Before(s.rollDue) {
		return err
	}
	s.rollCalled, s.heldBy = true, nil
	if lines, ok := s.salt.unseal(saved); ok {
		s.roll = lines
	}
	s.crossOut()
	s.struck = nil
	for shard, m := range musters(s.roll) {
		s.await(shard, m)
	}
	return nil
}

// strike takes shards that are being dropped off the roll, as soon as that has been read. What they await stays on it.
func (s *Store) strike(shards ...item.Shard) {
	if s.struck = append(s.struck, shards...); s.rollCalled {
		s.crossOut()
		s.writeRoll(func() []byte { return s.withoutStruck(s.takeRoll()) })
		s.struck = nil
	}
}

// crossOut takes the shards that are struck off the roll in memory.
func (s *Store) crossOut() {
	slices.Sort(s.struck)
	lines := s.withoutStruck(s.roll)
	s.roll, s.rollStruck = lines, s.rollStruck || len(lines) < len(s.roll)
}

func (s *Store) withoutStruck(lines []byte) []byte {
	var next roll
	for shard, m := range musters(lines) {
		_, struck := slices.BinarySearch(s.struck, shard)
		if _, awaited := s.awaited[shard]; awaited || !struck {
			next.add(shard, m)
		}
	}
	return next.lines
}

// saveRoll brings the roll's file up to date.
func (s *Store) saveRoll() {
	if s.rollCalled {
		s.writeRoll(s.takeRoll)
	}
}

// writeRoll gives the roll new lines. A full disk, which is a reason to drop shards, is still told of those that are struck.
// If this fails, the next call makes up for it.
func (s *Store) writeRoll(lines func() []byte) {
	err := s.Fault()
	if err == nil {
		err = s.replaceRoll(lines())
	}
	if s.rollStruck && errors.Is(err, disk.ErrFull) {
		err = s.overwriteRoll()
	}
	s.rollStruck = s.rollStruck && err != nil
}

// takeRoll returns the lines that the roll should have. It reads no index of a file that is as it was.
func (s *Store) takeRoll() []byte {
	shards := slices.Collect(maps.Keys(s.awaited))
	for g := range s.bundleGists() {
		shards = append(shards, g.id.shard())
	}
	slices.Sort(shards)
	shards = slices.Compact(shards)
	var next roll
	add := func(saved muster) {
		if m := s.musterOf(shards[0], saved); m.end > 0 {
			next.add(shards[0], m)
		}
		shards = shards[1:]
	}
	for shard, saved := range musters(s.roll) {
		for len(shards) > 0 && shards[0] < shard {
			add(muster{})
		}
		if len(shards) > 0 && shards[0] == shard {
			add(saved)
		}
	}
	for len(shards) > 0 {
		add(muster{})
	}
	return next.lines
}

// musterOf returns what the roll should say of a shard, if anything, given what it says. The caller is the writer.
func (s *Store) musterOf(shard item.Shard, saved muster) muster {
	if a, ok := s.awaited[shard]; ok {
		return a.muster
	}
	id := tableOf(item.Bundle, shard)
	if g := s.tables.gist(id); saved.shortSince.IsZero() && g.end == saved.end && g.total.Count == saved.places.count() {
		return saved
	}
	t := s.table(id)
	m, err := s.muster(t)
	// Reads forget the bundles of a file that has gone, also before the folder is next checked.
	if err != nil || !t.whole() && t.mayBeCut() {
		m.places = m.places.and(saved.places)
	}
	if len(m.places) == 0 {
		return muster{}
	}
	return m
}

func (t *table) mayBeCut() bool {
	size, err := t.sizeOf(t.dataFile)
	return err != nil || size < t.end
}

// replaceRoll gives the roll and its file these lines.
func (s *Store) replaceRoll(lines []byte) (err error) {
	switch {
	case !s.rollStruck && bytes.Equal(lines, s.roll):
	case len(lines) == 0:
		err = disk.IgnoreMissing(s.fs.Remove(s.rollFile()))
	default:
		err = disk.Replace(s.fs, s.rollFile(), s.sealRoll(lines, sumSize+len(lines)))
	}
	if err == nil {
		s.roll = lines
	}
	return err
}

// overwriteRoll writes the roll over its file, which has more lines. That takes no room.
func (s *Store) overwriteRoll() error {
	size, err := s.fs.Size(s.rollFile())
	if err != nil {
		return err
	}
	if err := s.fs.WriteAt(s.rollFile(), s.sealRoll(s.roll, max(int(size), sumSize+len(s.roll))), 0); err != nil {
		return err
	}
	return s.fs.Sync(s.rollFile())
}

// sealRoll returns a roll's file of a size.
func (s *Store) sealRoll(lines []byte, size int) []byte {
	sealed := make([]byte, size)
	copy(sealed[sumSize:], lines)
	s.salt.seal(sealed)
	return sealed
}
