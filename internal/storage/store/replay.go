package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// openJournal finishes the writes that a crash interrupted. It believes nothing
// that the last process left to be durable, whatever reads show: that process
// may have ended before an fsync, or after one that failed. Linux gives up on
// the pages of a failed fsync, and may go on showing them to reads.
func openJournal(f *folder, m *manifest, found listing) *journal {
	j := &journal{folder: f, manifest: m, size: found.journalSize, salvaged: found.salvage, unsynced: map[fileID]bool{}, routes: map[fileID]route{}, mayBeTorn: true}
	if j.length.Store(j.size); j.size > 0 {
		// Which files a damaged frame named is unknown, so all are synced.
		for _, id := range found.data {
			j.unsynced[id.fileID] = true
		}
	}
	if err := j.checkpoint(); err != nil {
		// A disk that cannot be written can still be served from. Nothing is confirmed until it works.
		j.serveUnreplayed()
		j.late = map[fileID]bool{}
		j.unfinished.Store(new(fmt.Errorf("replaying the journal: %w", err)))
	} else {
		j.create()
	}
	return j
}

// create makes an empty journal if there is none, since its name tells earlier programs to
// refuse the folder. If the disk will not have it, the first commit makes it.
func (j *journal) create() {
	if _, err := j.fs.Size(j.journalFile); errors.Is(err, fs.ErrNotExist) && j.fs.WriteAt(j.journalFile, nil, 0) == nil {
		_ = j.fs.SyncDir()
	}
}

// replay puts the journal's writes on the medium, and reads them back from there.
// What it cannot put in place it salvages.
func (j *journal) replay() error {
	if j.routes != nil {
		if err := j.findRoutes(); err != nil {
			return err
		}
	}
	// A write to pages that have once failed may be lost with no error, so the
	// first round may only serve to get those out of the cache.
	for round := 1; ; round++ {
		if err := j.rewrite(); err != nil {
			return err
		}
		var frames []byte
		save := &finder{
			frame: func(h head, body []byte) error {
				frames = j.salt.appendFrame(frames, h.name, h.block, func(b []byte) []byte { return append(b, body...) })
				return nil
			},
			unread: func(w write, _ head) error {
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
			if ok, err := j.inPlace(w); ok || err != nil {
				return err
			}
			if again = round == 1; again {
				return nil
			}
			return j.eachFrameOf(w, save)
		}, save)
		if err != nil {
			return err
		} else if again {
			continue
		}
		j.fs.files.Store(nil)
		if unread > 1 || unread > 0 && j.journalFile == j.journalOf(tableVersion) { // which had no parity
			return j.salvageWhole()
		}
		return j.salvage(frames)
	}
}

// rewrite makes the journal's writes again, syncs them, and leaves none in the cache.
func (j *journal) rewrite() error {
	_, err := j.eachWrite(j.journalFile, j.size, func(w write) error {
		j.manifest.note(w)
		w, err := j.redirect(w)
		if err != nil {
			return err
		}
		if j.late != nil {
			if ok, _ := j.inPlace(w); !ok {
				j.late[w.fileID] = true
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

// redirect sends frames for a file that is missing to a stand-in, since the file may come back under its name.
// It does the same for a file that has other frames in their place.
func (j *journal) redirect(w write) (write, error) {
	_, err := j.fs.FS.Size(j.name(w.fileID))
	if r, ok := j.routes[w.fileID]; j.routes != nil && !w.isHead() && (!ok || w.off < r.from) {
		j.examine(w)
	}
	switch r := j.routes[w.fileID]; {
	case w.isHead():
	case errors.Is(err, fs.ErrNotExist):
		w.gen |= standIn
	case r.overtaken:
		w.gen, w.off = r.gen, w.off-r.from
	}
	return w, disk.IgnoreMissing(err)
}

// inPlace reports whether a read of the data file shows a write.
func (j *journal) inPlace(w write) (bool, error) {
	have := borrow(len(w.data))
	defer have.release()
	err := j.unpatched().readAt(j.name(w.fileID), have.b, w.off)
	return err == nil && bytes.Equal(have.b, w.data), ignoreCorrupt(err)
}

// reapply is apply, except that it leaves out the bytes that fall in sectors
// which can be neither written nor read.
func (j *journal) reapply(w write) error {
	if w.isHead() { // A replay salvages one that has no file.
		if size, err := j.unpatched().sizeOf(j.name(w.fileID)); err != nil || size == 0 {
			return err
		}
	} else if w.gen&standIn != 0 {
		if err := j.apply(write{fileID: w.fileID}); err != nil {
			return err
		}
	}
	if j.apply(w) == nil {
		return nil
	}
	for len(w.data) > 0 {
		n := min(int(sectorEnd(w.off)-w.off), len(w.data))
		if err := j.apply(write{w.fileID, w.off, w.data[:n]}); err != nil && !j.unpatched().unreadable(j.name(w.fileID), w.off) {
			return err
		}
		w.off, w.data = w.off+int64(n), w.data[n:]
	}
	return nil
}

// eachWrite calls visit for the writes in the first size bytes of a journal. It
// tells loose, unless that is nil, of each frame of an item or a blob that
// lies in no sound frame of writes. Their bytes are good until the calls return.
// The count is that of [folder.scan].
//
// Frames of writes have no name, and their lap in place of a block. After the last
// lap come what is left of earlier ones, and of the frames inside those.
func (f *folder) eachWrite(name string, size int64, visit func(write) error, loose *finder) (unread int, err error) {
	return f.eachWriteAt(name, size, func(w write, _ int64) error { return visit(w) }, loose)
}

// eachWriteAt also gives the offset of each write's data in the journal, or -1 if that was mended from the parity.
func (f *folder) eachWriteAt(name string, size int64, visit func(w write, at int64) error, loose *finder) (unread int, err error) {
	var lap uint64
	sound := int64(-1) // the offset of the last frame of writes that was
	return f.scan(name, 0, size, func(off int64, h head, body []byte) error {
		var writes []write
		e, isParity := guarded(h, off)
		if h.name == [32]byte{} { // as is that of block 0's bundle
			writes = parseWrites(body)
		}
		switch {
		case writes == nil && !isParity:
			return f.visitLoose(name, off, h, body, loose)
		case h.block < lap || isParity && e.off == sound:
			return nil
		case isParity:
			restored, err := f.restore(name, e, off, h, body)
			if err != nil {
				return err
			}
			lap, sound, writes = h.block, e.off, parseWrites(restored)
		default:
			lap, sound = h.block, off
		}
		next := off + bodyStart
		for _, w := range writes {
			at := next + writeHeadSize
			if next = at + int64(len(w.data)); isParity {
				at = -1
			}
			if err := visit(w, at); err != nil {
				return err
			}
		}
		return nil
	})
}

// visitLoose passes on what a scan has found in a journal, if that is a sound frame or the bare head of one.
func (f *folder) visitLoose(name string, off int64, h head, body []byte, loose *finder) error {
	if loose == nil {
		return nil
	}
	if body != nil {
		return loose.frame(h, body)
	}
	if off < writeHeadSize {
		return nil
	}
	// No checksum covers the write's own head, but only at the right place does the body's pass.
	b, err := f.read(name, off-writeHeadSize, writeHeadSize+headSize)
	if writes := parseWrites(b); err == nil && len(writes) == 1 {
		return f.eachFrameOf(writes[0], loose)
	}
	return err // The scan counts it, if the bytes are unread.
}

func parseWrites(body []byte) []write {
	var writes []write
	for r := codec.NewReader(body); r.Len() > 0; {
		table, at := tableID(r.Uint32()), r.Uint64()
		w := write{fileID{table, generation(at >> offsetBits)}, int64(at % (1 << offsetBits)), r.Take(int(r.Uint32()))}
		if r.Err() != nil || !table.known() {
			return nil
		}
		writes = append(writes, w)
	}
	return writes
}

// errUnsettled refuses a write to a journal that has failed, and has not been settled since.
var errUnsettled = errors.New("the disk has failed, and the journal is not yet replayed")

// fault returns why the start is unfinished, or nil.
func (j *journal) fault() error {
	if err := j.unfinished.Load(); err != nil {
		return *err
	}
	return nil
}

// catchUp finishes a start, once the journal is empty. It lists what has reached the data files since they were loaded.
func (s *Store) catchUp() error {
	for id := range s.journal.late {
		if err := s.relist(id.table, []segment{{gen: id.gen}}); err != nil {
			return err
		}
		delete(s.journal.late, id)
	}
	if s.journal.unfinished.Swap(nil) != nil {
		s.journal.late, s.journal.adoptions = nil, 0
	}
	return nil
}
