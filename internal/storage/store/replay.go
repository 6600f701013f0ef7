package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// openJournal replays the journal, to finish the writes that a crash
// interrupted. It takes nothing that the last process wrote to be durable,
// whatever reads show: that process may have ended before an fsync, or after
// one that failed.
func openJournal(f *folder, m *manifest, found listing) *journal {
	j := &journal{folder: f, manifest: m, size: found.journalSize, recoveryFiles: found.recoveryFiles, unsynced: map[fileID]bool{}, needsReplay: true}
	if j.length.Store(j.size); j.size > 0 {
		// A damaged frame of the journal may have named any data file, so all
		// are synced.
		for id := range found.data {
			j.unsynced[id] = true
		}
	}
	if err := j.checkpoint(); err != nil {
		// A disk that cannot be written can still be served from. Apply what
		// writes it will take, and confirm nothing new until it works.
		_, _ = j.eachWrite(j.journalFile, j.size, func(w write) error {
			m.recordWrite(w)
			if w, err := j.redirect(w); err == nil {
				if ok, _ := j.isApplied(w); !ok {
					_ = j.reapply(w)
				}
			}
			return nil
		}, nil)
		j.replayedLate = map[fileID]bool{}
		j.replayErr.Store(new(fmt.Errorf("replaying the journal: %w", err)))
	} else {
		j.create()
	}
	return j
}

// create makes an empty journal if there is none, since its name tells earlier
// releases to refuse the folder. If that fails, the first commit makes the
// file.
func (j *journal) create() {
	if _, err := j.fs.Size(j.journalFile); errors.Is(err, fs.ErrNotExist) && j.fs.WriteAt(j.journalFile, nil, 0) == nil {
		_ = j.fs.SyncDir()
	}
}

// replay makes the journal's writes again, and reads them back past the page
// cache to verify them. Frames that did not reach their data files are saved in
// a recovery file, so that the journal can be emptied without loss.
func (j *journal) replay() error {
	// A write to pages that have once failed may be lost with no error. The
	// first round may only evict those pages from the cache, so a mismatch gets
	// a second round.
	for round := 1; ; round++ {
		if err := j.rewrite(); err != nil {
			return err
		}
		var frames []byte
		save := &frameVisitor{
			frame: func(h head, body []byte) error {
				frames = j.salt.appendFrame(frames, h.name, h.block, func(b []byte) []byte { return append(b, body...) })
				return nil
			},
			unreadable: func(w write, _ head) error {
				frames = appendWrite(frames, w.fileID, w.off, func(b []byte) []byte { return append(b, w.data...) })
				return nil
			},
		}
		again := false
		unread, err := j.eachWrite(j.journalFile, j.size, func(w write) error {
			w, err := j.redirect(w)
			if err != nil {
				return err
			}
			if ok, err := j.isApplied(w); ok || err != nil {
				return err
			}
			if again = round == 1; again {
				return nil
			}
			return j.eachFrameOf(w, save)
		}, save)
		switch {
		case err != nil:
			return err
		case again:
		case unread > 1, unread > 0 && j.journalFile == j.journalOf(tableVersion): // version 2 had no parity
			return j.keepAsRecoveryFile()
		default:
			return j.saveForRecovery(frames)
		}
	}
}

// rewrite is one round of a replay. It makes the journal's writes again,
// records them in the manifest, syncs the files, and evicts them from the page
// cache.
func (j *journal) rewrite() error {
	_, err := j.eachWrite(j.journalFile, j.size, func(w write) error {
		j.manifest.recordWrite(w)
		w, err := j.redirect(w)
		if err != nil {
			return err
		}
		if w.gen&substituteBit != 0 {
			j.manifest.recordWrite(w)
		}
		if j.replayedLate != nil {
			if ok, _ := j.isApplied(w); !ok {
				j.replayedLate[w.fileID] = true
			}
		}
		return j.reapply(w)
	}, nil)
	if err == nil {
		err = j.syncUnsynced()
	}
	for id := range j.unsynced {
		if err == nil {
			err = disk.IgnoreMissing(j.fs.Uncache(j.name(id)))
		}
	}
	return err
}

// redirect sends a write for a missing data file to a substitute file, so that
// the original can still be restored under its own name.
func (j *journal) redirect(w write) (write, error) {
	_, err := j.fs.Size(j.name(w.fileID))
	if errors.Is(err, fs.ErrNotExist) && !w.isHead() {
		w.gen |= substituteBit
	}
	return w, disk.IgnoreMissing(err)
}

// isApplied reports whether the data file has the write's bytes at the write's
// offset.
func (j *journal) isApplied(w write) (bool, error) {
	have := getBuffer(len(w.data))
	defer have.release()
	err := j.readAt(j.name(w.fileID), have.b, w.off)
	return err == nil && bytes.Equal(have.b, w.data), ignoreCorrupt(err)
}

// reapply is [journal.apply] for a replay. If the write fails, it tries each
// sector alone and skips those that can be neither written nor read, so that
// one bad sector does not block the replay.
func (j *journal) reapply(w write) error {
	if w.isHead() { // A head whose file is missing is skipped here. The replay saves it in a recovery file.
		if size, err := j.sizeOf(j.name(w.fileID)); err != nil || size == 0 {
			return err
		}
	} else if w.gen&substituteBit != 0 {
		if err := j.apply(write{fileID: w.fileID}); err != nil {
			return err
		}
	}
	if j.apply(w) == nil {
		return nil
	}
	for len(w.data) > 0 {
		n := min(int(sectorEnd(w.off)-w.off), len(w.data))
		if err := j.apply(write{w.fileID, w.off, w.data[:n]}); err != nil && !j.unreadable(j.name(w.fileID), w.off) {
			return err
		}
		w.off, w.data = w.off+int64(n), w.data[n:]
	}
	return nil
}

// eachWrite calls visit for each write in the first size bytes of a journal or
// recovery file, restoring damaged frames from their parity. It tells loose, if
// not nil, of each frame of an item or blob that lies outside every intact
// frame of writes. The bytes are valid until each call returns. unread is the
// count that [folder.scan] returns.
//
// A frame of writes has a zero name, and its cycle in place of a block number.
// Frames of earlier cycles may follow the last cycle, and their writes are
// skipped.
func (f *folder) eachWrite(name string, size int64, visit func(write) error, loose *frameVisitor) (unread int, err error) {
	var cycle uint64
	lastIntact := int64(-1) // the offset of the last intact frame of writes
	return f.scan(name, 0, size, func(off int64, h head, body []byte) error {
		var writes []write
		e, isParity := protectedFrame(h, off)
		if h.name == [32]byte{} { // block 0's bundle has a zero name too
			writes = parseWrites(body)
		}
		switch {
		case writes == nil && !isParity:
			return f.visitLoose(name, off, h, body, loose)
		case h.block < cycle || isParity && e.off == lastIntact:
			return nil
		case isParity:
			restored, err := f.restore(name, e, off, h, body)
			if err != nil {
				return err
			}
			cycle, lastIntact, writes = h.block, e.off, parseWrites(restored)
		default:
			cycle, lastIntact = h.block, off
		}
		for _, w := range writes {
			if err := visit(w); err != nil {
				return err
			}
		}
		return nil
	})
}

// visitLoose tells loose of a frame that a scan found outside any intact frame
// of writes. If only a head was found, it parses the write just before the
// head, to look for the body in its data file.
func (f *folder) visitLoose(name string, off int64, h head, body []byte, loose *frameVisitor) error {
	if loose == nil {
		return nil
	}
	if body != nil {
		return loose.frame(h, body)
	}
	if off < writeHeadSize {
		return nil
	}
	// No checksum covers the write's own header, but if that is wrong, the
	// body's checksum will fail.
	b, err := f.read(name, off-writeHeadSize, writeHeadSize+headSize)
	if writes := parseWrites(b); err == nil && len(writes) == 1 {
		return f.eachFrameOf(writes[0], loose)
	}
	return err // The scan counts the bytes if they are unreadable.
}

// parseWrites decodes the body of a journal's frame. It returns nil if the body
// is not a list of writes.
func parseWrites(body []byte) []write {
	var writes []write
	for r := codec.NewReader(body); r.Len() > 0; {
		table, at := scopeNumbered(r.Uint32()), r.Uint64()
		w := write{fileID{table, generation(at >> offsetBits)}, int64(at % (1 << offsetBits)), r.Take(int(r.Uint32()))}
		if r.Err() != nil || !table.valid() {
			return nil
		}
		writes = append(writes, w)
	}
	return writes
}

// errNeedsReplay refuses a write to a journal that has failed, and has not been
// flushed since.
var errNeedsReplay = errors.New("the disk has failed, and the journal is not yet replayed")

// fault returns why the replay that Open began is still unfinished, or nil.
func (j *journal) fault() error {
	if err := j.replayErr.Load(); err != nil {
		return *err
	}
	return nil
}

// finishLateReplay completes an Open whose replay failed, once a later flush
// has succeeded. It rebuilds the tables whose files that flush changed, and
// clears the fault.
func (s *Store) finishLateReplay() error {
	for id := range s.journal.replayedLate {
		if err := s.rebuildTable(id); err != nil {
			return err
		}
		delete(s.journal.replayedLate, id)
	}
	if s.journal.replayErr.Swap(nil) != nil {
		s.journal.replayedLate, s.journal.importCalls = nil, 0
	}
	return nil
}
