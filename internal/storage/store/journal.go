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

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// A write adds whole frames to the end of one data file, or gives a body its head.
type write struct {
	table tableID
	off   int64
	data  []byte
}

func (w write) isHead() bool { return len(w.data) == headSize }

const writeHeadSize = 4 + 8 + 4

// appendWrite appends a write, whose data is what appendData appends, to the
// body of a journal's frame.
func appendWrite(b []byte, table tableID, off int64, appendData func([]byte) []byte) []byte {
	b = binary.BigEndian.AppendUint32(b, uint32(table))
	b = binary.BigEndian.AppendUint64(b, uint64(off))
	start := len(b) + 4
	b = appendData(append(b, 0, 0, 0, 0))
	binary.BigEndian.PutUint32(b[start-4:], uint32(len(b)-start))
	return b
}

// A journal makes writes to many files durable, all or none, with one fsync.
//
// Its invariant is that every byte of a data file is either synced or in the
// journal. So a frame that a scan finds after any crash is durable, and a
// second receipt for it needs no fsync.
//
// Long runs of bundles are not written twice. They go straight to their files
// with zeros for heads, which no scan takes for frames, and are synced there.
// Only then does the journal give them their heads.
//
// While writes keep coming it goes around its file in laps. Overwriting changes
// nothing that the file system must log, so it costs a part of what appending does.
type journal struct {
	*folder
	// length is that of the file. Only the store's writer changes it, or
	// touches the other fields.
	length atomic.Int64
	// size is the length of the frames that count. Those after it are of earlier laps.
	size     int64
	lap      uint64
	unsynced map[tableID]bool
	// unnamed says that a data file may have been made since the folder was synced.
	unnamed bool
	// refused holds the heads in a frame that failed, and may yet be in the file.
	refused []write
	// doubtful says that the disk failed. Files may then hold writes that
	// were refused, or have lost those that an fsync could not save.
	doubtful bool
}

// openJournal finishes the writes that a crash interrupted. It believes nothing
// that the last process left to be durable, whatever reads show: that process
// may have ended before an fsync, or after one that failed.
func openJournal(f *folder) (*journal, error) {
	size, err := f.sizeOf(f.journalFile)
	if err != nil {
		return nil, err
	}
	j := &journal{folder: f, size: size, unsynced: map[tableID]bool{}, doubtful: true}
	j.length.Store(size)
	if size > 0 {
		// Which files a damaged frame named is unknown, so all are synced.
		ids, _, err := f.findTables()
		if err != nil {
			return nil, err
		}
		for _, id := range ids {
			j.unsynced[id] = true
		}
	}
	if j.checkpoint() == nil {
		return j, nil
	}
	// A disk that cannot be written can still be served from, if the writes are
	// in place. The journal stays doubtful, so nothing is confirmed until it works.
	err = j.eachWrite(j.size, func(w write) error {
		if have, err := j.read(j.file(w.table, "data"), w.off, len(w.data)); err == nil && bytes.Equal(have, w.data) {
			return nil
		}
		return j.reapply(w)
	})
	if err != nil {
		return nil, fmt.Errorf("replaying the journal: %w", err)
	}
	return j, nil
}

// trial finds out whether the disk takes a batch. The journal must be empty, and is left so.
func (j *journal) trial() error {
	j.doubtful = true
	j.length.Store(batchSize)
	return errors.Join(j.fs.WriteAt(j.journalFile, make([]byte, batchSize), 0), j.fs.Sync(j.journalFile), j.checkpoint())
}

// commit makes headless bodies durable, and then the writes in a frame, which
// must have room for its parity. If it fails, the journal is doubtful, and
// takes no more until it has been settled.
func (j *journal) commit(bodies []write, frame []byte) (err error) {
	defer func() { j.doubtful = err != nil }()
	if err := j.writeBodies(bodies); err != nil {
		return err
	}
	writes := parseWrites(frame[bodyStart:])
	j.salt.renumber(frame, j.lap)
	frame = j.salt.appendParity(frame, j.size, j.lap)
	err = j.fs.WriteAt(j.journalFile, frame, j.size)
	if err == nil {
		err = j.fs.Sync(j.journalFile)
	}
	if err == nil && j.length.Load() == 0 {
		err = j.fs.SyncDir() // The file may be new.
	}
	for _, w := range writes {
		if err == nil {
			err = j.apply(w)
		}
	}
	if err != nil {
		for _, w := range writes {
			if w.isHead() {
				j.refused = append(j.refused, write{w.table, w.off, make([]byte, headSize)})
			}
		}
		return err
	}
	j.size += int64(len(frame))
	j.length.Store(max(j.length.Load(), j.size))
	return nil
}

func (j *journal) writeBodies(bodies []write) error {
	if len(bodies) == 0 {
		return nil
	}
	tables := make([]tableID, len(bodies))
	for i, w := range bodies {
		if err := j.apply(w); err != nil {
			return err
		}
		tables[i] = w.table
	}
	return j.syncTables(tables)
}

func (j *journal) apply(w write) error {
	j.unsynced[w.table] = true
	j.unnamed = j.unnamed || w.off == 0
	return j.fs.WriteAt(j.file(w.table, "data"), w.data, w.off)
}

// settle empties the journal. After a failure it also cuts each data file back
// to its end, which removes what the refused frame left there.
func (j *journal) settle(end func(tableID) int64) error {
	cut := func(id tableID) error { return disk.IgnoreMissing(j.fs.Truncate(j.file(id, "data"), end(id))) }
	// Until the journal is empty a crash may replay the refused frame, so the
	// bodies that it names only lose their heads.
	headless := map[tableID]bool{}
	for _, w := range j.refused {
		if err := j.reapply(w); err != nil {
			return err
		}
		headless[w.table] = true
	}
	for id := range j.unsynced {
		if j.doubtful && !headless[id] {
			if err := cut(id); err != nil {
				return err
			}
		}
	}
	if err := j.checkpoint(); err != nil {
		return err
	}
	j.refused = nil
	for id := range headless {
		_ = cut(id) // If they stay, the next frames overwrite them.
	}
	return nil
}

// reapply is apply, except that it gives up the bytes that fall in sectors
// which can be neither written nor read. Later reads find them damaged.
func (j *journal) reapply(w write) error {
	if j.apply(w) == nil {
		return nil
	}
	for len(w.data) > 0 {
		n := min(int(sectorEnd(w.off)-w.off), len(w.data))
		if err := j.apply(write{w.table, w.off, w.data[:n]}); err != nil && !j.unreadable(j.file(w.table, "data"), w.off) {
			return err
		}
		w.off, w.data = w.off+int64(n), w.data[n:]
	}
	return nil
}

// eachWrite calls visit for the writes in the first size bytes of the journal.
// A write's data is good until visit returns.
//
// Its frames of writes have no name, and their lap in place of a block. After the last lap
// come what is left of earlier ones, and of the frames inside those.
func (f *folder) eachWrite(size int64, visit func(write) error) error {
	var lap uint64
	sound := int64(-1) // the offset of the last frame of writes that was
	_, err := f.scan(f.journalFile, 0, size, func(off int64, h head, body []byte) (err error) {
		e, isParity := guarded(h, off)
		if body == nil || h.block < lap || h.name != [32]byte{} && (!isParity || e.off == sound) {
			return nil
		}
		lap = h.block
		if isParity {
			body, err = f.restore(e, slices.Clone(body))
		} else {
			sound = off
		}
		for _, w := range parseWrites(body) {
			if err := visit(w); err != nil {
				return err
			}
		}
		return err
	})
	return err
}

func parseWrites(body []byte) []write {
	var writes []write
	for r := codec.NewReader(body); r.Len() > 0; {
		w := write{tableID(r.Uint32()), int64(r.Uint64()), r.Take(int(r.Uint32()))}
		if r.Err() != nil || w.off < 0 || int(w.table.kind()) >= len(kindNames) {
			return nil
		}
		writes = append(writes, w)
	}
	return writes
}

// checkpoint syncs the data files, and empties the journal.
func (j *journal) checkpoint() error {
	if j.length.Load() == 0 && !j.doubtful {
		return nil
	}
	err := j.syncAndEmpty()
	j.doubtful = err != nil
	return err
}

// rewind syncs the data files, and begins a lap. Until that has a frame, a crash
// replays the last, so no data file may be rewritten without a checkpoint.
func (j *journal) rewind() error {
	err := j.syncData()
	j.doubtful = err != nil
	return err
}

// parallelCalls lets a file system serve several fsyncs with one flush, and a
// disk put its seeks in order.
const parallelCalls = 8

// syncTables makes data files durable, names included.
func (j *journal) syncTables(ids []tableID) error {
	var syncs errgroup.Group
	syncs.SetLimit(parallelCalls)
	for _, id := range ids {
		syncs.Go(func() error { return disk.IgnoreMissing(j.fs.Sync(j.file(id, "data"))) })
	}
	err := syncs.Wait()
	if err == nil && j.unnamed {
		err = j.fs.SyncDir()
		j.unnamed = err != nil
	}
	return err
}

// syncData makes the frames so far needless.
func (j *journal) syncData() error {
	if j.doubtful {
		// After a failed fsync the next may succeed with nothing written.
		if err := j.eachWrite(j.size, j.reapply); err != nil {
			return err
		}
	}
	j.unnamed = true // or renamed, by a writer that has not lived to sync that
	if err := j.syncTables(slices.Sorted(maps.Keys(j.unsynced))); err != nil {
		return err
	}
	clear(j.unsynced)
	j.size, j.lap = 0, j.lap+1
	return nil
}

func (j *journal) syncAndEmpty() error {
	if err := j.syncData(); err != nil {
		return err
	}
	j.length.Store(0)
	err := errors.Join(disk.IgnoreMissing(j.fs.Truncate(j.journalFile, 0)), disk.IgnoreMissing(j.fs.Sync(j.journalFile)))
	if current := j.journalOf(folderVersion); err == nil && j.journalFile != current {
		// The next commit makes the new file, and earlier programs then refuse the folder.
		if err = disk.IgnoreMissing(j.fs.Remove(j.journalFile)); err == nil {
			j.journalFile = current
		}
	}
	return err
}
