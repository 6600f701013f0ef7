package store

import (
	"bytes"
	"errors"
	"io/fs"
)

// A journal that is missing after a crash may come back. Meanwhile the store writes an interim
// one under another name, so that neither takes the other's place.

func (f *folder) interimJournal() string { return "interim." + f.tag }

// chooseJournal is for a start after the journal was found missing. If that is back, it
// empties the interim one, so that the start goes on as after the crash.
func (s *Store) chooseJournal(found listing) error {
	own, interim := s.journalOf(folderVersion), s.interimJournal()
	_, err := s.fs.Size(own)
	if s.journalFile != interim && s.fs.WriteAt(interim, nil, 0) == nil { // before any manifest speaks of it
		_ = s.fs.SyncDir() // The quota keeps the fault.
	}
	s.manifest.journalAway.Store(true)
	if s.journalFile = interim; errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer s.quota.Waive()()
	if found.journalSize == 0 || openJournal(&s.folder, s.manifest, found).fault() == nil {
		s.journalFile, s.manifest.obsolete, s.manifest.dirty = own, append(s.manifest.obsolete, interim), true
		s.manifest.journalAway.Store(false)
	}
	return nil
}

// findOvertaken notes the data files that have gone on without the journal's writes, as they do while it is away.
// It comes before any write, since a file that is opened to be read makes no written one close.
func (j *journal) findOvertaken() {
	_, _ = j.eachWrite(j.journalFile, j.size, func(w write) error { // The replay meets any error again.
		if !w.isHead() && j.isOvertaken(w) {
			j.overtaken[w.fileID] = true
		}
		return nil
	}, nil)
}

// isOvertaken reports whether another frame lies in the place of one of a write's.
func (j *journal) isOvertaken(w write) bool {
	size, err := j.sizeOf(j.name(w.fileID))
	if err != nil || size <= w.off {
		return false
	}
	have := borrow(int(min(size-w.off, int64(len(w.data)))))
	defer have.release()
	if j.fs.FS.ReadAt(j.name(w.fileID), have.b, w.off) != nil {
		return false
	}
	for at := 0; at+headSize <= len(have.b); {
		h, ok := j.salt.parseHead(have.b[at:])
		if !ok {
			break
		}
		if !bytes.Equal(have.b[at:at+headSize], w.data[at:at+headSize]) {
			return true
		}
		at += h.size
	}
	return false
}
