package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/codec"
	"github.com/larchain/tracewell/internal/disk"
)

// A write adds whole frames to the end of one data file.
type write struct {
	table tableID
	off   int64
	data  []byte
}

// A journal makes writes to many files durable, all or none, with one fsync.
//
// Its invariant is that every byte of a data file is either synced or in the
// journal. So a frame that a scan finds after any crash is durable, and a
// second receipt for it needs no fsync.
type journal struct {
	*folder
	// size is the length of the frames that count. Only the store's writer
	// changes it, or touches the other fields.
	size     atomic.Int64
	unsynced map[tableID]bool
	// doubtful says that the disk failed. Files may then hold writes that
	// were refused, or have lost those that an fsync could not save.
	doubtful bool
}

// openJournal finishes the writes that a crash interrupted.
func openJournal(f *folder) (*journal, error) {
	j := &journal{folder: f, unsynced: map[tableID]bool{}}
	size, err := f.sizeOf(f.journalFile())
	if err != nil {
		return nil, err
	}
	if size == 0 {
		return j, nil
	}
	j.size.Store(size)
	if err := j.replay(false); err != nil {
		return nil, fmt.Errorf("replaying the journal: %w", err)
	}
	// Which files a damaged frame named is unknown, so all are synced.
	ids, _, err := f.findTables()
	if err != nil {
		return nil, err
	}
	for _, id := range ids {
		j.unsynced[id] = true
	}
	// A disk that cannot be written can still be served from. The journal is
	// left doubtful, and the next write tries again.
	_ = j.checkpoint()
	return j, nil
}

// commit applies writes durably. If it fails, the journal is doubtful, and
// takes no more until a checkpoint has succeeded.
func (j *journal) commit(writes []write) error {
	size := j.size.Load()
	frame := j.salt.appendFrame(make([]byte, 0, journalCost(writes)), [32]byte{}, 0, func(b []byte) []byte {
		for _, w := range writes {
			b = binary.BigEndian.AppendUint32(b, uint32(w.table))
			b = binary.BigEndian.AppendUint64(b, uint64(w.off))
			b = codec.AppendBytes(b, w.data)
		}
		return b
	})
	err := j.fs.WriteAt(j.journalFile(), frame, size)
	if err == nil {
		err = j.fs.Sync(j.journalFile())
	}
	if err == nil && size == 0 {
		err = j.fs.SyncDir() // The file may be new.
	}
	for _, w := range writes {
		if err == nil {
			err = j.apply(w)
		}
	}
	if err != nil {
		j.doubtful = true
		return err
	}
	j.size.Add(int64(len(frame)))
	return nil
}

// journalCost bounds the size of the frame that holds writes.
func journalCost(writes []write) int64 {
	size := int64(bodyStart)
	for _, w := range writes {
		size += int64(4 + 8 + binary.MaxVarintLen32 + len(w.data))
	}
	return size
}

func (j *journal) apply(w write) error {
	j.unsynced[w.table] = true
	return j.fs.WriteAt(j.file(w.table, "data"), w.data, w.off)
}

// replay applies every sound frame again. Unless forced it skips the writes
// that are in place, so that a store opens on a disk that is full.
func (j *journal) replay(force bool) error {
	return j.eachWrite(j.size.Load(), func(w write) error {
		if !force {
			if have, err := j.read(j.file(w.table, "data"), w.off, len(w.data)); err == nil && bytes.Equal(have, w.data) {
				return nil
			}
		}
		return j.apply(w)
	})
}

// eachWrite calls visit for the writes in the first size bytes of the journal.
func (f *folder) eachWrite(size int64, visit func(write) error) error {
	return f.scan(f.journalFile(), 0, size, func(off int64, h head) error {
		_, body, err := f.readFrame(f.journalFile(), off, h.size)
		if err != nil {
			return ignoreCorrupt(err)
		}
		for _, w := range parseWrites(body) {
			if err := visit(w); err != nil {
				return err
			}
		}
		return nil
	})
}

func parseWrites(body []byte) []write {
	var writes []write
	for r := codec.NewReader(body); r.Len() > 0; {
		w := write{tableID(r.Uint32()), int64(r.Uint64()), r.Bytes()}
		if r.Err() != nil || w.off < 0 || int(w.table.kind()) >= len(kindNames) {
			return nil
		}
		writes = append(writes, w)
	}
	return writes
}

// checkpoint syncs the data files, and empties the journal.
func (j *journal) checkpoint() error {
	if j.size.Load() == 0 && !j.doubtful {
		return nil
	}
	err := j.syncAndEmpty()
	j.doubtful = err != nil
	return err
}

// parallelSyncs lets a file system serve several fsyncs with one flush.
const parallelSyncs = 8

func (j *journal) syncAndEmpty() error {
	if j.doubtful {
		// After a failed fsync the next may succeed with nothing written.
		if err := j.replay(true); err != nil {
			return err
		}
	}
	var syncs errgroup.Group
	syncs.SetLimit(parallelSyncs)
	for _, id := range slices.Sorted(maps.Keys(j.unsynced)) {
		syncs.Go(func() error { return disk.IgnoreMissing(j.fs.Sync(j.file(id, "data"))) })
	}
	if err := syncs.Wait(); err != nil {
		return err
	}
	if err := j.fs.SyncDir(); err != nil {
		return err
	}
	clear(j.unsynced)
	j.size.Store(0)
	return errors.Join(
		disk.IgnoreMissing(j.fs.Truncate(j.journalFile(), 0)),
		disk.IgnoreMissing(j.fs.Sync(j.journalFile())))
}
