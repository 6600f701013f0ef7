package store

import (
	"bytes"
	"errors"
	"hash/crc32"
	"io/fs"
	"slices"
)

// A journal that is missing after a crash may come back. Meanwhile the store writes an interim
// one under another name, so that neither takes the other's place.

func (f *folder) interimJournal() string { return "interim." + f.tag }

// chooseJournal is for a start after the journal was found missing. If that is back, it
// empties the interim one, so that the start goes on as after the crash.
func (s *Store) chooseJournal(found listing) error {
	own, interim, err := "", s.interimJournal(), fs.ErrNotExist
	for i := 0; i < len(folderVersions) && errors.Is(err, fs.ErrNotExist); i++ {
		own = s.journalOf(folderVersions[i])
		_, err = s.fs.Size(own)
	}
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

// A route says where a start puts the journal's writes to one data file.
type route struct {
	// overtaken says that the file has gone on without them, as it does while the journal is away.
	overtaken bool
	// They then go to a file of this generation, which begins with the one for offset from.
	gen  generation
	from int64
}

// findRoutes is for each try to finish a start, since the last may not have been able to read everything.
// It comes before any write, since a file that is opened to be read makes no written one close.
func (j *journal) findRoutes() error {
	clear(j.routes)
	_, err := j.eachWrite(j.journalFile, j.size, func(w write) error {
		if !w.isHead() {
			j.examine(w)
		}
		return nil
	}, nil)
	return err
}

func (j *journal) examine(w write) {
	r, ok := j.routes[w.fileID]
	if !ok || w.off < r.from { // The next try must find the same file, and another journal another.
		r.gen, r.from = standIn|generation(crc32.ChecksumIEEE(appendUvarints(slices.Clone(w.data[:min(len(w.data), headSize)]), uint64(w.gen), uint64(w.off))))%standIn, w.off
	}
	r.overtaken = r.overtaken || j.isOvertaken(w)
	j.routes[w.fileID] = r
}

// isOvertaken reports whether another frame may lie in the place of one of a write's.
func (j *journal) isOvertaken(w write) bool {
	size, err := j.sizeOf(j.name(w.fileID))
	if err != nil || size <= w.off {
		return false
	}
	have := borrow(int(min(size-w.off, int64(len(w.data)))))
	defer have.release()
	if j.fs.FS.ReadAt(j.name(w.fileID), have.b, w.off) != nil {
		written := j.manifest.holding(w.table).files
		i := indexOf(written, w.gen)
		return i >= 0 && written[i].size > w.off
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
