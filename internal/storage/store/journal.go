package store

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// A write adds whole frames to the end of one data file, or gives a body its head.
type write struct {
	fileID
	off  int64
	data []byte
}

func (w write) isHead() bool { return len(w.data) == headSize }

const (
	writeHeadSize = 4 + 8 + 4
	// offsetBits are the last of a write's second field. The generation has the others.
	offsetBits = 40
)

// appendWrite appends a write, whose data is what appendData appends, to the
// body of a journal's frame.
func appendWrite(b []byte, to fileID, off int64, appendData func([]byte) []byte) []byte {
	b = binary.BigEndian.AppendUint32(b, uint32(to.table))
	b = binary.BigEndian.AppendUint64(b, uint64(to.gen)<<offsetBits|uint64(off))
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
	manifest *manifest
	// length is that of the file. Only the store's writer changes it, or
	// touches the other fields.
	length atomic.Int64
	// size is the length of the frames that count. Those after it are of earlier laps.
	size     int64
	lap      uint64
	unsynced map[fileID]bool
	// routes is nil once the frames that the start found are gone.
	routes map[fileID]route
	// unnamed says that a data file may have been made since the folder was synced.
	unnamed bool
	// refused holds the writes of a batch that failed, and may yet be in the files.
	// Of a head it has the zeros that undo it, and of the others only the place.
	refused []write
	// mayBeTorn says that the disk failed. Files may then hold writes that
	// were refused, or have lost those that an fsync could not save.
	mayBeTorn bool

	// unfinished is why the disk has not let the start do its work. Anyone may read it. Meanwhile
	// late has the files that a replay has changed.
	unfinished atomic.Pointer[error]
	late       map[fileID]bool

	// salvaged has the names of the files of salvage, and adoptions counts the calls of [Store.adopt] since the last was made.
	salvaged  []string
	adoptions uint
	// disowned has the shards that were dropped with proof of what those files have of them.
	disowned []item.Shard
	// strays is nil if there are none. Anyone may read it.
	strays atomic.Pointer[strays]
}

// trial finds out whether the disk takes a batch. The journal must be empty, and is left so.
func (j *journal) trial() error {
	j.mayBeTorn = true
	j.length.Store(batchSize)
	return errors.Join(j.fs.WriteAt(j.journalFile, make([]byte, batchSize), 0), j.fs.Sync(j.journalFile), j.checkpoint())
}

// commit makes headless bodies durable, and then the writes in a frame, which
// must have room for its parity. If it fails, the journal is possibly torn, and
// takes no more until it has been settled.
func (j *journal) commit(bodies []write, frame []byte) (err error) {
	if err := j.unsettled(); err != nil {
		return err
	}
	writes := parseWrites(frame[bodyStart:])
	defer func() {
		if j.mayBeTorn = err != nil; j.mayBeTorn {
			for _, w := range writes {
				j.refused = append(j.refused, write{fileID: w.fileID, off: w.off})
			}
		}
	}()
	if err := j.writeBodies(bodies); err != nil {
		return err
	}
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
				j.refused = append(j.refused, write{w.fileID, w.off, make([]byte, headSize)})
			}
		}
		return err
	}
	for _, w := range writes {
		j.manifest.note(w)
	}
	j.size += int64(len(frame))
	j.length.Store(max(j.length.Load(), j.size))
	return nil
}

// unsettled returns nil if the journal may take more frames.
func (j *journal) unsettled() error {
	if j.mayBeTorn {
		return errUnsettled
	}
	return j.fault()
}

func (j *journal) writeBodies(bodies []write) error {
	if len(bodies) == 0 {
		return nil
	}
	if j.length.Load() == 0 {
		// Should their fsync fail, only a journal that is not empty makes a start distrust the data files.
		if err := j.fs.WriteAt(j.journalFile, []byte{0}, 0); err != nil {
			return err
		}
	}
	files := make([]fileID, len(bodies))
	for i, w := range bodies {
		if err := j.apply(w); err != nil {
			return err
		}
		files[i] = w.fileID
	}
	return j.syncFiles(files)
}

func (j *journal) apply(w write) error {
	j.unsynced[w.fileID] = true
	j.unnamed = j.unnamed || w.off == 0
	return j.fs.WriteAt(j.name(w.fileID), w.data, w.off)
}

// settle empties the journal. After a failure it also cuts off what the refused batch left.
func (j *journal) settle() error {
	ends, headless := map[fileID]int64{}, map[fileID]bool{}
	cut := func(id fileID) error {
		if ends[id] == 0 {
			return disk.IgnoreMissing(j.fs.Remove(j.name(id)))
		}
		size, err := j.sizeOf(j.name(id))
		if err != nil || size <= ends[id] {
			return err
		}
		return j.fs.Truncate(j.name(id), ends[id])
	}
	// Until the journal is empty a crash may replay the refused frame, so the
	// bodies that it names only lose their heads.
	for _, w := range slices.Backward(j.refused) {
		if !w.isHead() {
			ends[w.fileID] = w.off
		} else if err := j.reapply(w); err != nil {
			return err
		} else {
			headless[w.fileID] = true
		}
	}
	for _, id := range slices.SortedFunc(maps.Keys(ends), byFile) {
		if !headless[id] {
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
		_ = cut(id) // If they stay, the next frames go in another file.
	}
	return nil
}

// checkpoint syncs the data files, and empties the journal.
func (j *journal) checkpoint() error {
	if j.length.Load() == 0 && !j.mayBeTorn {
		return j.manifest.save()
	}
	err := j.syncAndEmpty()
	j.mayBeTorn = err != nil
	return err
}

// rewind syncs the data files, and begins a lap. Until that has a frame, a crash
// replays the last, so no data file may be removed without a checkpoint.
func (j *journal) rewind() error {
	if err := j.unsettled(); err != nil {
		return err
	}
	if err := errors.Join(j.syncUnsynced(), j.manifest.save()); err != nil {
		j.mayBeTorn = true
		return err
	}
	j.beginLap()
	return nil
}

// parallelCalls lets a file system serve several fsyncs with one flush, and a
// disk put its seeks in order.
const parallelCalls = 8

// syncFiles makes data files durable, names included.
func (j *journal) syncFiles(ids []fileID) error {
	var syncs errgroup.Group
	syncs.SetLimit(parallelCalls)
	for _, id := range ids {
		syncs.Go(func() error { return disk.IgnoreMissing(j.fs.Sync(j.name(id))) })
	}
	err := syncs.Wait()
	if err == nil && j.unnamed {
		err = j.fs.SyncDir()
		j.unnamed = err != nil
	}
	return err
}

func (j *journal) syncUnsynced() error {
	j.unnamed = true // or renamed, by a writer that has not lived to sync that
	return j.syncFiles(slices.SortedFunc(maps.Keys(j.unsynced), byFile))
}

// beginLap is for when the frames so far are needless.
func (j *journal) beginLap() {
	clear(j.unsynced)
	j.size, j.lap, j.routes = 0, j.lap+1, nil
}

func (j *journal) syncAndEmpty() error {
	save := j.syncUnsynced
	if j.mayBeTorn {
		save = j.replay
	}
	if err := save(); err != nil {
		return err
	}
	if err := j.manifest.save(); err != nil {
		return err
	}
	j.beginLap()
	j.length.Store(0)
	err := errors.Join(disk.IgnoreMissing(j.fs.Truncate(j.journalFile, 0)), disk.IgnoreMissing(j.fs.Sync(j.journalFile)))
	if current := j.journalOf(folderVersion); err == nil && j.journalFile != current && !j.manifest.journalAway.Load() {
		// Earlier programs then refuse the folder, whose history they would overwrite.
		if err = disk.IgnoreMissing(j.fs.Rename(j.journalFile, current)); err == nil {
			j.journalFile = current
		}
	}
	return err
}

// covers reports whether the journal has writes to a table's files.
func (j *journal) covers(t *table) bool {
	return slices.ContainsFunc(t.files(), func(f segment) bool { return j.unsynced[fileID{t.id, f.gen}] })
}
