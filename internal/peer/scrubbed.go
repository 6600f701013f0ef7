package peer

import (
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
