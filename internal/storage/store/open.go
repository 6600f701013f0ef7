package store

import (
	"cmp"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// Open returns the store in a folder, which may be empty, and may hold other
// files. It deletes no data: over its capacity, the store takes nothing new until shards are dropped.
func Open(quota *disk.Quota, config Config) (*Store, error) {
	if least := config.Reserve + 4*batchSize; quota.Capacity() < least {
		return nil, fmt.Errorf("a capacity of %v is too small: a store needs at least %v", disk.Bytes(quota.Capacity()), disk.Bytes(least))
	}
	f, err := openFolder(quota, config)
	if err != nil {
		return nil, err
	}
	s := &Store{folder: f, quota: quota, config: config, minDirect: minDirect, awaited: map[item.Shard]absence{}, grewAt: map[tableID]time.Time{}}
	s.tables = catalog{limit: cmp.Or(config.unpacked, maxUnpacked), unpacked: map[tableID]*table{}, pages: map[tableID]catalogPage{}}
	s.troubled, s.due = map[tableID]*table{}, map[tableID]*table{}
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
	s.journal.clearAway(litter)
	if len(ids) > 0 {
		s.journal.create()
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
	if s.stretched = quota.Used() > quota.Capacity(); s.stretched {
		quota.Stretch(batchSize - s.room(quota.Capacity()) + s.journal.length.Load())
	}
	// Blobs come first, so a review of bundles knows which there are.
	err = s.change(func() error {
		for _, id := range ids {
			if err := s.review(id); err != nil {
				return err
			}
		}
		s.adopt()
		s.rollDue = time.Now().Add(badForGood)
		_ = s.callRoll() // Tidy tries again
		return nil
	})
	if err != nil {
		return nil, err
	}
	return s, nil
}

// endStretch holds the folder to its capacity, once that leaves room for its upkeep. Until then, one that
// opened over its capacity has that room beyond it: for its other files, for indexes and for a sweep.
func (s *Store) endStretch() {
	if s.stretched && s.room(s.quota.Capacity()) >= 0 {
		s.stretched = false
		s.quota.Stretch(0)
	}
}
