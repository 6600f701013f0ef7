package store

import (
	"crypto/rand"

	"github.com/larchain/tracewell/internal/storage/disk"
)

// A journal that is missing after a crash may come back. Meanwhile the store writes an interim
// one under another name, so that neither takes the other's place.

func (f *folder) interimJournal() string { return "interim." + f.tag }

// chooseJournal is for a start after the journal was found missing. If it is back, it becomes a file of salvage:
// the data files have gone on without its writes, which a replay would make over newer ones.
func (s *Store) chooseJournal() error {
	own, interim := s.journalOf(folderVersion), s.interimJournal()
	_, err := s.fs.Size(own)
	if s.journalFile != interim && s.fs.WriteAt(interim, nil, 0) == nil { // before any manifest speaks of it
		_ = s.fs.SyncDir() // The quota keeps the fault.
	}
	if s.journalFile = interim; err != nil {
		return disk.IgnoreMissing(err)
	}
	// After a crash between these steps the journal seems to be away again, and nothing is lost.
	if s.fs.Rename(own, s.salvageFile(rand.Text()[:8])) == nil && s.fs.SyncDir() == nil {
		s.manifest.journalAway.Store(false)
	}
	return nil
}
