package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/larchain/tracewell/internal/disk"
	"github.com/larchain/tracewell/internal/item"
)

// batchSize is the amount of data after which a Put commits what it has so
// far. It bounds the memory that a Put uses, at one fsync each.
const batchSize = 1 << 20

// Put stores items. When it returns nil, each of them has a sound copy that
// will survive power loss; a copy that was there already is read to make sure.
// After an error some may be stored. One of no room matches [disk.ErrFull].
func (s *Store) Put(items []item.Verified) error {
	return s.change(func() error {
		if s.journal.doubtful {
			// Until the disk works again, even the copies in hand may not be durable.
			if err := s.note(s.settle()); err != nil {
				return err
			}
		}
		b := batch{}
		for i, v := range items {
			if err := s.stage(b, v); err != nil {
				return err
			}
			if b.size() >= batchSize || i == len(items)-1 {
				if err := s.commit(b); err != nil {
					return err
				}
				clear(b)
			}
		}
		return nil
	})
}

// A batch holds the frames to append to each table.
type batch map[tableID]*frames

type frames struct {
	data []byte
	// entries have offsets from the start of data.
	entries map[[32]byte]entry
}

func (b batch) size() (size int) {
	for _, f := range b {
		size += len(f.data)
	}
	return size
}

func (s *Store) stage(b batch, v item.Verified) error {
	it := v.Item()
	if len(it.Parts) == 0 || it.Block > maxBlock {
		return fmt.Errorf("%v is not an item that can be stored", it.Key)
	}
	for _, p := range it.Parts {
		for _, blob := range p.Blobs {
			err := s.stageFrame(b, blobTable(blob.Hash()), blob.Hash(), 0, func(body []byte) []byte {
				return append(body, blob.Pack().Packed...)
			})
			if err != nil {
				return err
			}
		}
	}
	return s.stageFrame(b, tableOf(it.Key.Kind, s.config.Sharding.Of(it.Key)), it.Key.Name, it.Block, func(body []byte) []byte {
		return appendItem(body, it, v.Stub())
	})
}

// stageFrame adds a frame to b, unless b or the table has a sound one of that name.
func (s *Store) stageFrame(b batch, id tableID, name [32]byte, block uint64, appendBody func([]byte) []byte) error {
	f := b[id]
	if f == nil {
		f = &frames{entries: map[[32]byte]entry{}}
	} else if _, staged := f.entries[name]; staged {
		return nil
	}
	_, err := mending(s, func() (entry, error) {
		e, _, err := s.table(id).get(name)
		return e, err
	})
	if !errors.Is(err, ErrNotFound) {
		return err
	}
	start := len(f.data)
	f.data = s.salt.appendFrame(f.data, name, block, appendBody)
	f.entries[name] = entry{idOf(name), block, int64(start), len(f.data) - start}
	b[id] = f
	return nil
}

func (s *Store) commit(b batch) error {
	if len(b) == 0 {
		return nil
	}
	var (
		writes []write
		growth int64
	)
	// Blobs sort first, so a reader never finds a bundle without them.
	for _, id := range slices.Sorted(maps.Keys(b)) {
		end := s.table(id).end
		writes = append(writes, write{id, end, b[id].data})
		growth += disk.Cost(end+int64(len(b[id].data))) + int64(len(b[id].entries))*entrySize
		if end > 0 {
			growth -= disk.Cost(end)
		}
	}
	if err := s.write(writes, growth); err != nil {
		return err
	}
	for _, w := range writes {
		entries := slices.Collect(maps.Values(b[w.table].entries))
		for i := range entries {
			entries[i].off += w.off
		}
		s.publish(s.table(w.table).with(entries, w.off+int64(len(w.data))))
	}
	for id, f := range b {
		if id.kind() == blobKind {
			for name := range f.entries {
				s.revive(name)
			}
		}
	}
	s.version.Add(1)
	return nil
}
