package gateway

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
)

// A cursorFile is the path of a hash table of filters' positions, or empty for none. Processes share it without a lock.
//
// A record is a block (8 bytes), a log's index (4), and a tag that only the holder of the filter's ID can make. So the file need not be
// trusted: a record that is torn, forged or overwritten is as good as absent, and its filter then only repeats events. Nothing is synced.
type cursorFile string

const (
	// cursorSlots take 8 MiB once all are written. A record goes in cursorCopies of them, and is lost only if other filters write to all of those later.
	cursorSlots, cursorCopies = 1 << 18, 2
	cursorSize, positionSize  = 32, 12
)

func (key filterKey) offsets() (offsets [cursorCopies]int64) {
	sum := sha256.Sum256(key[:])
	for i := range offsets {
		offsets[i] = int64(binary.BigEndian.Uint32(sum[4*i:])%cursorSlots) * cursorSize
	}
	return offsets
}

func (key filterKey) record(p position) []byte {
	record := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, p.block), uint32(p.log))
	tag := sha256.Sum256(slices.Concat(key[:], record))
	return append(record, tag[:cursorSize-positionSize]...)
}

// merge saves a position unless it is the filter's start, and returns the later of it and the one that was saved.
// A disk that fails costs only repeats after a restart, so it is no reason to refuse a poll.
func (path cursorFile) merge(key filterKey, at position, moved bool) position {
	flags := os.O_RDWR
	switch info, err := os.Lstat(string(path)); {
	case path == "" || err == nil && !info.Mode().IsRegular() || err != nil && !moved:
		return at
	case err != nil:
		flags |= os.O_CREATE
		_ = os.MkdirAll(filepath.Dir(string(path)), 0o700)
	}
	f, err := os.OpenFile(string(path), flags, 0o600)
	if err != nil {
		return at
	}
	defer f.Close()
	var found [cursorCopies][cursorSize]byte
	for i, offset := range key.offsets() {
		record := found[i][:]
		_, _ = f.ReadAt(record, offset)
		saved := position{binary.BigEndian.Uint64(record), int(binary.BigEndian.Uint32(record[8:]))}
		if at.before(saved) && bytes.Equal(record, key.record(saved)) {
			at = saved
		}
	}
	record := key.record(at)
	for i, offset := range key.offsets() {
		if moved && !bytes.Equal(found[i][:], record) {
			_, _ = f.WriteAt(record, offset)
		}
	}
	return at
}
