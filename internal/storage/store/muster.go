package store

import (
	"bytes"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
)

// A muster is what a shard's file of bundles has had.
type muster struct {
	// places are those of its blocks among the shard's. There are none if the file could never be read.
	places runs
	end    int64 // of the file
	// shortSince is since when some are away, if any are.
	shortSince time.Time
}

// and returns what two musters have had, which may be of one file or of two.
func (m muster) and(o muster) muster {
	both := muster{m.places.and(o.places), max(m.end, o.end), m.shortSince}
	if both.places.count() > max(m.places.count(), o.places.count()) {
		both.end = m.end + o.end
	}
	return both
}

// placesIn returns the places of a shard's blocks, from the first of a range to its last.
func (s *Store) placesIn(blocks Range) Range {
	return Range{blocks.From >> s.config.Sharding, (blocks.To-1)>>s.config.Sharding + 1}
}

func (s *Store) blockAt(shard item.Shard, place uint64) uint64 {
	return place<<s.config.Sharding | s.config.Sharding.FirstBlock(shard)
}

func (s *Store) placesOf(bundles []entry) runs {
	places := make([]Range, len(bundles))
	for i, e := range bundles {
		places[i] = s.placesIn(Range{e.block, e.block + 1})
	}
	return slices.Clone(joined(places))
}

// muster names the bundles of a table, listed or not. With an error, it may lack some that are indexed.
func (s *Store) muster(t *table) (muster, error) {
	if t.total.Count > 0 && t.whole() {
		if span := (runs{s.placesIn(t.span())}); span.count() == t.total.Count {
			return muster{places: span, end: t.end}, nil
		}
	}
	bundles, err := t.entries(All)
	for _, o := range t.omitted {
		if o.cause < replaced {
			bundles = append(bundles, o.entry)
		}
	}
	return muster{places: s.placesOf(bundles), end: t.end}, err
}

// away returns the places of a muster's bundles that a table lacks, unless they were lost to damage, and so cannot come back.
func (s *Store) away(t *table, m muster) (runs, error) {
	has, err := s.muster(t)
	lacking := m.places.without(has.places)
	if err != nil || len(lacking) == 0 {
		return lacking, err
	}
	if damaged, err := s.isDamagedFileOf(t, m); !damaged {
		return lacking, err
	}
	return nil, nil
}

// isDamagedFileOf reports whether a table's file is the one that was mustered, with damage:
// it is as long, it has no other bundle in that length, and what is no frame there has once been one.
func (s *Store) isDamagedFileOf(t *table, m muster) (bool, error) {
	if t.end < m.end || t.whole() || slices.ContainsFunc(t.omitted, omission.mayHideItems) {
		return false, nil
	}
	known, err := t.entries(All)
	known = slices.DeleteFunc(known, func(e entry) bool { return e.off >= m.end })
	if err != nil || len(s.placesOf(known).without(m.places)) > 0 {
		return false, err
	}
	badSectors := false
	for _, o := range t.omitted {
		known, badSectors = append(known, o.entry), badSectors || o.cause == gap && o.off < m.end
	}
	holes := uncovered(0, m.end, known)
	return (badSectors || len(holes) > 0) && !slices.ContainsFunc(holes, t.mayBeUnwritten), nil
}

// mayBeUnwritten reports whether a hole may have zeros for its first body's checksum, for a sector, or at its end.
// A replay of the journal leaves such holes in place of a file that is away, and so does an unfinished copy.
func (t *table) mayBeUnwritten(hole entry) bool {
	blank := func(off int64, size int) bool {
		b, err := t.read(t.dataFile, off, size)
		return err != nil || bytes.Count(b, []byte{0}) == size
	}
	for off := (hole.off + sectorSize - 1) &^ (sectorSize - 1); off+sectorSize <= hole.end(); off += sectorSize {
		if blank(off, sectorSize) {
			return true
		}
	}
	return blank(hole.off+headSize, sumSize) || blank(hole.end()-bodyStart, bodyStart)
}
