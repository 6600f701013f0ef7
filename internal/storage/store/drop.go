package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// ErrChanged refuses to drop a shard that lists other items than were proved.
var ErrChanged = errors.New("the shard has changed since it was proved")

// A Proof says what of a shard others have shown that they hold.
type Proof struct {
	// Shard is a group of the grain.
	Shard item.Shard
	Grain item.Grain
	// Bundles and Locators describe the items that the store listed. Their sizes do not matter.
	Bundles, Locators Summary
	// Shown holds further items, for a shard that has a [Doubt].
	Shown []Missing
}

// DropProved is [Store.Drop] for a shard that holds, at that moment, nothing but what the
// proof covers. Otherwise the error is [ErrChanged] or [ErrUnproved].
func (s *Store) DropProved(p Proof) error {
	return s.change(func() error {
		shards := slices.Collect(p.Grain.Shards(p.Shard))
		for i, proved := range [len(itemKinds)]Summary{p.Bundles, p.Locators} {
			var listed Summary
			for _, shard := range shards {
				id := tableOf(itemKinds[i], shard)
				if err := errors.Join(s.takeBack(s.table(id)), s.review(id)); err != nil {
					return err
				}
				listed.merge(s.lookIn(id).total)
			}
			if listed.Count != proved.Count || listed.Digest != proved.Digest {
				return ErrChanged
			}
		}
		return s.drop(shards, p.Shown)
	})
}

// Drop removes shards, and frees their room. If one has a [Doubt] it removes none, and returns [ErrUnproved].
// Blobs that nothing uses any more are freed as soon as there are enough of them to be worth the work.
func (s *Store) Drop(shards ...item.Shard) error {
	return s.change(func() error { return s.drop(shards, nil) })
}

func (s *Store) drop(shards []item.Shard, shown []Missing) error {
	if err := s.unlisted(); err != nil {
		return err
	}
	var tables []*table
	for _, shard := range shards {
		if !s.doubt(shard).ShownBy(shown) {
			return fmt.Errorf("shard %d: %w", shard, ErrUnproved)
		}
		for _, kind := range itemKinds {
			if t := s.lookIn(tableOf(kind, shard)); t != noTable {
				tables = append(tables, t)
			}
		}
	}
	// A replay of the journal would bring parts of the files back.
	if err := s.settle(); err != nil {
		return err
	}
	var struck []item.Shard
	for _, shard := range shards {
		s.disown(shard)
		if s.excuse(shard, shown) {
			struck = append(struck, shard)
		}
	}
	for _, t := range tables {
		if t.id.kind() == item.Bundle {
			s.unswept += t.end
			struck = append(struck, t.id.shard())
		}
	}
	s.strike(struck...)
	if err := s.remove(tables...); err != nil {
		return err
	}
	s.dropStrays(shards)
	s.heldBy = nil
	return s.sweepIfDue()
}

// remove deletes tables, whose files the journal must not mention.
func (s *Store) remove(tables ...*table) error {
	if err := s.removeIndexes(tables...); err != nil {
		return err
	}
	defer s.remeasure()
	for _, t := range tables {
		if err := disk.IgnoreMissing(s.fs.Remove(t.dataFile)); err != nil {
			return err
		}
		s.withdraw(t.id)
		s.version.Add(1)
	}
	return s.fs.SyncDir()
}

// removeIndexes makes sure that no index outlives the data that it describes.
func (s *Store) removeIndexes(tables ...*table) error {
	for _, t := range tables {
		if err := disk.IgnoreMissing(s.fs.Remove(t.indexFile())); err != nil {
			return err
		}
	}
	return s.fs.SyncDir()
}
