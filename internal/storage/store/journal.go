package store

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/larchain/tracewell/internal/storage/disk"
)

// A write is one record of the journal. It appends whole frames to a data file,
// or fills in the head of a body that is already there.
type write struct {
	fileID
	off  int64
	data []byte
}

// isHead reports whether the write only fills in the head of a body that
// bypassed the journal.
func (w write) isHead() bool { return len(w.data) == headSize }

const (
	writeHeadSize = 4 + 8 + 4
	// offsetBits is how many low bits of a write's second field hold the
	// offset. The rest hold the file's generation.
	offsetBits = 40
)

// appendWrite appends a write, whose data is what appendData appends, to the
// body of a journal's frame.
func appendWrite(b []byte, to fileID, off int64, appendData func([]byte) []byte) []byte {
	b = binary.BigEndian.AppendUint32(b, to.number())
	b = binary.BigEndian.AppendUint64(b, uint64(to.gen)<<offsetBits|uint64(off))
	start := len(b) + 4
	b = appendData(append(b, 0, 0, 0, 0))
	binary.BigEndian.PutUint32(b[start-4:], uint32(len(b)-start))
	return b
}

// A journal is the write-ahead log. It makes writes to many files durable, all
// or none, with one fsync.
//
// Its invariant is that every byte of a data file is either synced or in the
// journal. So a frame that a scan finds after any crash is durable, and a
// second receipt for it needs no fsync.
//
// Long runs of bundles are not written twice. They go straight to their files
// with zeros for heads, which no scan takes for frames, and are synced there.
// Only then does the journal fill in their heads.
//
// While writes keep coming, the journal reuses its file from the start, in
// cycles. Overwriting changes no metadata that the file system must log, so it
// is much cheaper than appending.
type journal struct {
	*folder
	manifest *manifest
	// length is the size of the journal's file. Only the store's writer changes
	// it, or touches the fields that are not atomic.
	length atomic.Int64
	// size is how many bytes the present cycle has written. Any bytes after
	// those are left from earlier cycles.
	size     int64
	cycle    uint64
	unsynced map[fileID]bool
	// dirUnsynced says that a data file may have been created since the folder
	// was synced.
	dirUnsynced bool
	// failedWrites says how to undo a batch that failed, and may be partly in
	// the data files. For a head it has the zeros that erase the head. For any
	// other write it has only the offset at which to truncate.
	failedWrites []write
	// needsReplay says that the disk has failed since the last checkpoint. Data
	// files may then hold failed writes, or have lost writes that an fsync
	// could not save.
	needsReplay bool

	// replayErr is why Open could not replay the journal, or nil. Any goroutine
	// may read it. Until it is cleared, replayedLate has the files that later
	// replays have changed, whose tables must be rebuilt.
	replayErr    atomic.Pointer[error]
	replayedLate map[fileID]bool

	// recoveryFiles has the names of the recovery files. importCalls counts the
	// calls of [Store.importRecoveryFiles] since the last file was made, for
	// backoff.
	recoveryFiles []string
	importCalls   uint
	// droppedShards were dropped with a proof that covered their frames in the
	// recovery files, so those frames are not imported.
	droppedShards []span
	// unapplied is nil if no frame is waiting to be imported. Any goroutine may
	// read it.
	unapplied atomic.Pointer[unappliedFrames]
}

// testWrite finds out whether the disk works again, by writing and syncing a
// batch of zeros. The journal must be empty, and is left empty.
func (j *journal) testWrite() error {
	j.needsReplay = true
	j.length.Store(batchSize)
	return errors.Join(j.fs.WriteAt(j.journalFile, make([]byte, batchSize), 0), j.fs.Sync(j.journalFile), j.checkpoint())
}

// commit makes a batch durable. It writes and syncs the bodies that bypass the
// journal, logs and syncs frame, and then applies frame's writes to the data
// files. frame must have spare capacity for its parity. After a failure the
// journal takes nothing more until [journal.flush] succeeds.
func (j *journal) commit(bodies []write, frame []byte) (err error) {
	if err := j.checkWritable(); err != nil {
		return err
	}
	writes := parseWrites(frame[bodyStart:])
	defer func() {
		if j.needsReplay = err != nil; j.needsReplay {
			for _, w := range writes {
				j.failedWrites = append(j.failedWrites, write{fileID: w.fileID, off: w.off})
			}
		}
	}()
	if err := j.writeBodies(bodies); err != nil {
		return err
	}
	j.salt.renumber(frame, j.cycle)
	frame = j.salt.appendParity(frame, j.size, j.cycle)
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
				j.failedWrites = append(j.failedWrites, write{w.fileID, w.off, make([]byte, headSize)})
			}
		}
		return err
	}
	for _, w := range writes {
		j.manifest.recordWrite(w)
	}
	j.size += int64(len(frame))
	j.length.Store(max(j.length.Load(), j.size))
	return nil
}

// checkWritable returns nil if the journal may take more frames, which it may
// not while a replay is due.
func (j *journal) checkWritable() error {
	if j.needsReplay {
		return errNeedsReplay
	}
	return j.fault()
}

// writeBodies writes frames with zeroed heads straight to their data files, and
// syncs them, so that the journal need log only the heads.
func (j *journal) writeBodies(bodies []write) error {
	if len(bodies) == 0 {
		return nil
	}
	if j.length.Load() == 0 {
		// If the bodies' fsync fails, the next Open must distrust the data
		// files, and it does so only if the journal is not empty.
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

// apply makes a write in its data file, and notes that the file needs an fsync.
func (j *journal) apply(w write) error {
	j.unsynced[w.fileID] = true
	j.dirUnsynced = j.dirUnsynced || w.off == 0
	return j.fs.WriteAt(j.name(w.fileID), w.data, w.off)
}

// flush empties the journal. After a failed commit it also removes what that
// batch left in the data files.
func (j *journal) flush() error {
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
	// Until the journal is empty, a crash may replay the failed batch, which
	// would need its bodies. So for now the bodies only lose their heads.
	for _, w := range slices.Backward(j.failedWrites) {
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
	j.failedWrites = nil
	for id := range headless {
		_ = cut(id) // If the bodies stay, the next frames go in another file.
	}
	return nil
}

// checkpoint syncs the data files, saves the manifest, and empties the journal.
func (j *journal) checkpoint() error {
	if j.length.Load() == 0 && !j.needsReplay {
		return j.manifest.save()
	}
	err := j.syncAndEmpty()
	j.needsReplay = err != nil
	return err
}

// rewind syncs the data files, and begins a new cycle at the start of the
// journal's file. Until the new cycle has a frame, a crash replays the last
// one, so a checkpoint is still needed before any data file is removed.
func (j *journal) rewind() error {
	if err := j.checkWritable(); err != nil {
		return err
	}
	if err := errors.Join(j.syncUnsynced(), j.manifest.save()); err != nil {
		j.needsReplay = true
		return err
	}
	j.beginCycle()
	return nil
}

// parallelCalls is how many disk calls run at once. It lets a file system serve
// several fsyncs with one flush, and a disk put its seeks in order.
const parallelCalls = 8

// syncFiles fsyncs data files, and the folder too if any file may be new.
func (j *journal) syncFiles(ids []fileID) error {
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = j.name(id)
	}
	err := j.syncAll(names)
	if err == nil && j.dirUnsynced {
		err = j.fs.SyncDir()
		j.dirUnsynced = err != nil
	}
	return err
}

// syncUnsynced fsyncs the folder and every data file written in this cycle,
// after which the journal's copy of those writes is needless.
func (j *journal) syncUnsynced() error {
	j.dirUnsynced = true // An earlier process may have renamed a file, and died before its fsync.
	return j.syncFiles(slices.SortedFunc(maps.Keys(j.unsynced), byFile))
}

// beginCycle starts writing at the beginning of the journal's file again. Every
// write logged so far must be durable in its data file.
func (j *journal) beginCycle() {
	clear(j.unsynced)
	j.size, j.cycle = 0, j.cycle+1
}

// syncAndEmpty does the work of a checkpoint. After a disk failure an fsync of
// the data files is not enough, so it replays the journal instead.
func (j *journal) syncAndEmpty() error {
	save := j.syncUnsynced
	if j.needsReplay {
		save = j.replay
	}
	if err := save(); err != nil {
		return err
	}
	if err := j.manifest.save(); err != nil {
		return err
	}
	j.beginCycle()
	j.length.Store(0)
	err := errors.Join(disk.IgnoreMissing(j.fs.Truncate(j.journalFile, 0)), disk.IgnoreMissing(j.fs.Sync(j.journalFile)))
	if current := j.journalOf(folderVersion); err == nil && j.journalFile != current {
		// The new name makes earlier releases refuse the folder, whose history
		// they would overwrite.
		if err = disk.IgnoreMissing(j.fs.Rename(j.journalFile, current)); err == nil {
			j.journalFile = current
		}
	}
	return err
}
