package store

import (
	"cmp"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// Open returns the store in a folder, which may be empty, and may hold other
// files. If it holds more than now fits, Open drops shards until it does.
func Open(quota *disk.Quota, config Config) (*Store, error) {
	// Refusing here keeps a mistyped capacity from costing the data.
	if least := config.Reserve + 4*batchSize; quota.Capacity() < least {
		return nil, fmt.Errorf("a capacity of %v is too small: a store needs at least %v", disk.Bytes(quota.Capacity()), disk.Bytes(least))
	}
	f, err := openFolder(quota, config)
	if err != nil {
		return nil, err
	}
	s := &Store{folder: f, quota: quota, config: config, minDirect: minDirect, tables: map[tableID]*table{}, stranded: map[item.BlobHash][]location{}}
	// The capacity may have shrunk since a crash, and no shard can be dropped until the journal is replayed.
	end := quota.Waive()
	s.journal, err = openJournal(&s.folder)
	if end(); err != nil {
		return nil, err
	}
	ids, litter, err := s.findTables()
	if err != nil {
		return nil, err
	}
	for _, name := range litter {
		if err := s.fs.Remove(name); err != nil {
			return nil, err
		}
	}
	var loads errgroup.Group
	loads.SetLimit(parallelCalls)
	for _, id := range ids {
		loads.Go(func() error {
			t, err := s.loadTable(id)
			if err == nil {
				s.publish(t)
				s.version.Add(t.total.Digest)
			}
			return err
		})
	}
	if err := loads.Wait(); err != nil {
		return nil, err
	}
	if err := s.change(s.shrink); err != nil {
		return nil, fmt.Errorf("shrinking the store to %v: %w", disk.Bytes(quota.Capacity()), err)
	}
	return s, nil
}

// shrink drops the farthest shards until the folder is within its capacity. A
// device that others have filled costs no shard.
func (s *Store) shrink() error {
	capacity := s.quota.Capacity()
	if s.quota.Used() <= capacity {
		return nil
	}
	sizes := map[item.Shard]int64{}
	var shards []item.Shard
	for _, t := range s.allTables() {
		if t.id.kind() != blobKind {
			sizes[t.id.shard()] += disk.Cost(t.end)
			shards = append(shards, t.id.shard())
		}
	}
	distance := s.config.Distance
	if distance == nil {
		distance = func(shard item.Shard) uint64 { return uint64(shard) }
	}
	slices.SortFunc(shards, func(a, b item.Shard) int { return cmp.Or(cmp.Compare(distance(b), distance(a)), cmp.Compare(b, a)) })
	shards = slices.Compact(shards)
	for s.room(capacity) < 0 {
		// Blobs go with the shards that use them, so half of the excess is
		// dropped at a time.
		n := 0
		for excess := -s.room(capacity) / 2; excess >= 0 && n < len(shards); n++ {
			excess -= sizes[shards[n]]
		}
		if err := s.drop(shards[:n]); err != nil {
			return err
		}
		s.shed += n
		if err := s.sweep(); err != nil {
			return err
		}
		if shards = shards[n:]; n == 0 && s.room(capacity) < 0 {
			return fmt.Errorf("%w: other files fill the folder", disk.ErrFull)
		}
	}
	return nil
}
