// Package disk is the folder in which a peer or a bridge keeps its files.
//
// The interface names files and has no handles, so a test disk that loses
// power, or a cap on the folder's size, is a few short methods.
package disk

import (
	"errors"
	"fmt"
	"io/fs"
)

var (
	// ErrFull marks a write for which there is no room, on the device or under a [Quota].
	ErrFull = errors.New("no room on disk")
	// ErrDetached says that a restart would not find what is written to a folder.
	ErrDetached = errors.New("the folder is detached")
)

// Unlimited is the room on a device that has no known size.
const Unlimited = 1 << 60

// Untold ends the [Birth] of a file that its file system cannot tell from a copy.
const Untold = "?"

// An FS is one flat folder. It is safe for concurrent use. Errors about a file
// that does not exist match [fs.ErrNotExist].
//
// A write survives power loss only after Sync. A file's creation, renaming or
// removal does so only after SyncDir.
//
// If Sync fails, Linux gives up on every write since the last Sync, reports that
// once, and may go on showing those bytes to reads, even to those of a later
// process. On ext4 it does not help to write them again while they are cached: the
// next Sync succeeds, and the medium has zeros. Uncache or Truncate must come first.
type FS interface {
	// ReadAt fills p, or fails; with [io.ErrUnexpectedEOF] if the file is too short.
	ReadAt(name string, p []byte, off int64) error
	// WriteAt creates the file only if off is zero, so one that was moved away is not made again by an append.
	// If it fails, any part of p may have been written.
	WriteAt(name string, p []byte, off int64) error
	// Truncate cuts a file down to size.
	Truncate(name string, size int64) error
	Sync(name string) error
	// Uncache makes the next reads of a file come from the medium, but for
	// what has been written since the last Sync, whether or not that failed.
	Uncache(name string) error
	// Rename replaces any file called to, in one step.
	Rename(from, to string) error
	Remove(name string) error
	SyncDir() error
	Size(name string) (int64, error)
	// Walk gives every file to visit, which must not use the FS.
	Walk(visit func(name string, size int64)) error
	// Probe returns the room that is left on the device. It fails if the folder
	// is read-only, with [ErrFull] if the device has no room for even a small
	// file, and with [ErrDetached] if a restart would not find it whole.
	Probe() (available int64, err error)
	// Unit returns the bytes in which the device hands out room. It does not wait for the disk.
	Unit() int64
}

// List returns the size of every file, by name. A peer's folder may have too many for that.
func List(fsys FS) (map[string]int64, error) {
	sizes := map[string]int64{}
	return sizes, fsys.Walk(func(name string, size int64) { sizes[name] = size })
}

// ReadFile returns the whole of a file.
func ReadFile(fsys FS, name string) ([]byte, error) {
	size, err := fsys.Size(name)
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	if err := fsys.ReadAt(name, data, 0); err != nil {
		return nil, err
	}
	return data, nil
}

// ReadSectors is [ReadFile], but if the disk fails the whole, it returns each sector that it can beside that error. The others are zeros.
func ReadSectors(fsys FS, name string) ([]byte, error) {
	const sectorSize = 4096
	size, err := fsys.Size(name)
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	err = fsys.ReadAt(name, data, 0)
	for off := int64(0); err != nil && off < size; off += sectorSize {
		if sector := data[off:min(off+sectorSize, size)]; fsys.ReadAt(name, sector, off) != nil {
			clear(sector)
		}
	}
	return data, err
}

// TempSuffix ends the name of a file that [Replace] has not finished.
const TempSuffix = ".tmp"

// Replace gives a file new contents, durably. After a crash the file is whole:
// either the old one or the new. Both take room until Replace returns. It fails in
// a folder that a restart would not find.
func Replace(fsys FS, name string, data []byte) error {
	return ReplaceWith(fsys, name, func(w *Writer) error {
		_, err := w.Write(data)
		return err
	})
}

// ReplaceWith is [Replace] for contents that fill writes piece by piece.
func ReplaceWith(fsys FS, name string, fill func(*Writer) error) error {
	w := &Writer{fsys: fsys, name: name + TempSuffix}
	if err := w.replace(name, fill); err != nil {
		_ = fsys.Remove(w.name) // If it stays, the next attempt starts it afresh.
		return fmt.Errorf("writing %s: %w", name, err)
	}
	return nil
}

// NoSync returns a view of a folder that syncs nothing, and does not look whether a restart would find it.
// A file that is replaced there may be torn after a power loss.
func NoSync(fsys FS) FS { return noSync{fsys} }

type noSync struct{ FS }

func (noSync) Sync(string) error     { return nil }
func (noSync) SyncDir() error        { return nil }
func (noSync) Probe() (int64, error) { return Unlimited, nil }

// A Writer appends to the file that [ReplaceWith] is making.
type Writer struct {
	fsys FS
	name string
	size int64
}

func (w *Writer) Write(p []byte) (int, error) {
	if err := w.fsys.WriteAt(w.name, p, w.size); err != nil {
		return 0, err
	}
	w.size += int64(len(p))
	return len(p), nil
}

func (w *Writer) replace(name string, fill func(*Writer) error) error {
	if _, err := w.Write(nil); err != nil {
		return err
	}
	if err := w.fsys.Truncate(w.name, 0); err != nil {
		return err
	}
	if err := fill(w); err != nil {
		return err
	}
	if err := w.fsys.Sync(w.name); err != nil {
		return err
	}
	if err := w.fsys.Rename(w.name, name); err != nil {
		return err
	}
	if err := w.fsys.SyncDir(); err != nil {
		return err
	}
	_, err := w.fsys.Probe()
	return err
}

// IgnoreMissing returns err, unless it says that a file does not exist.
func IgnoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
