package peer

import (
	"cmp"
	"encoding/binary"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/store"
)

// scrubbedFile holds the table and the offset to which an unfinished scrub has come, and the CRC-32 of both.
// A pass over a large folder may take longer than its machine ever runs.
const scrubbedFile = "scrubbed"

// loadScrubPlace returns the start if the file cannot be read.
func loadScrubPlace(folder disk.FS) store.ScrubPlace {
	saved, _ := disk.ReadFile(folder, scrubbedFile)
	r := codec.Unseal(saved)
	return store.ScrubPlace{Table: r.Uint32(), Offset: int64(r.Uint64())}
}

// saveScrubPlace may fail with the disk, which the store reports. An older place only repeats work.
func saveScrubPlace(folder disk.FS, place store.ScrubPlace) {
	switch place {
	case loadScrubPlace(folder):
	case store.ScrubPlace{}:
		_ = folder.Remove(scrubbedFile)
	default:
		_ = disk.Replace(folder, scrubbedFile, codec.Seal(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, place.Table), uint64(place.Offset))))
	}
}

// A firstLook checks the start of the folder beside a scrub that has gone on from further in. The code
// that all bundles share lies there, and a disk is likeliest to have been harmed while its peer was stopped.
type firstLook struct {
	at, until store.ScrubPlace
	steps     int
}

// step checks the next bytes, for [quickSteps] calls at most.
func (l *firstLook) step(s *store.Store) {
	if l.steps++; l.steps > quickSteps || cmp.Or(cmp.Compare(l.at.Table, l.until.Table), cmp.Compare(l.at.Offset, l.until.Offset)) >= 0 {
		return
	}
	defer s.ResumeScrub(s.ScrubPlace())
	s.ResumeScrub(l.at)
	if passed, _ := s.Scrub(scrubStep); passed { // The pass reports what cannot be checked.
		l.steps = quickSteps
	}
	l.at = s.ScrubPlace()
}
