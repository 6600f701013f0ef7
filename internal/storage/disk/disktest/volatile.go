package disktest

import (
	"errors"
	"io"
	"sync"

	"github.com/larchain/tracewell/internal/storage/disk"
)

// A Volatile is a [disk.FS] that keeps writes in its process's memory until
// they are synced. Killing the process then loses them, as power loss would.
// Changes to names and truncations go to the disk at once, which a real disk
// may also do.
type Volatile struct {
	disk.FS
	mu      sync.Mutex
	pending map[string][]extent // in order of writing
}

type extent struct {
	off  int64
	data []byte
}

func (e extent) end() int64 { return e.off + int64(len(e.data)) }

// NewVolatile wraps a disk.
func NewVolatile(fsys disk.FS) *Volatile { return &Volatile{FS: fsys, pending: map[string][]extent{}} }

// Flush hands every write to the disk, so that a kill will lose nothing.
func (v *Volatile) Flush() (err error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for name := range v.pending {
		err = errors.Join(err, v.flush(name))
	}
	return err
}

func (v *Volatile) flush(name string) error {
	for _, e := range v.pending[name] {
		if err := v.FS.WriteAt(name, e.data, e.off); err != nil {
			return err
		}
	}
	delete(v.pending, name)
	return nil
}

// size returns the size of a file that has this many bytes on the disk.
func (v *Volatile) size(name string, stored int64) int64 {
	for _, e := range v.pending[name] {
		stored = max(stored, e.end())
	}
	return stored
}

// ReadAt implements [disk.FS].
func (v *Volatile) ReadAt(name string, p []byte, off int64) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	stored, err := v.FS.Size(name)
	if err != nil {
		return err
	}
	end := off + int64(len(p))
	if end > v.size(name, stored) {
		return pathError(Read, name, io.ErrUnexpectedEOF)
	}
	clear(p)
	if off < stored {
		if err := v.FS.ReadAt(name, p[:min(end, stored)-off], off); err != nil {
			return err
		}
	}
	for _, e := range v.pending[name] {
		if from := max(off, e.off); from < min(end, e.end()) {
			copy(p[from-off:], e.data[from-e.off:])
		}
	}
	return nil
}

// WriteAt implements [disk.FS].
func (v *Volatile) WriteAt(name string, p []byte, off int64) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if err := v.FS.WriteAt(name, nil, min(off, 1)); err != nil || len(p) == 0 {
		return err
	}
	v.pending[name] = append(v.pending[name], extent{off, append([]byte(nil), p...)})
	return nil
}

// Truncate implements [disk.FS].
func (v *Volatile) Truncate(name string, size int64) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	var kept []extent
	for _, e := range v.pending[name] {
		if e.off < size {
			kept = append(kept, extent{e.off, e.data[:min(e.end(), size)-e.off]})
		}
	}
	v.pending[name] = kept
	return v.FS.Truncate(name, size)
}

// Sync implements [disk.FS].
func (v *Volatile) Sync(name string) error {
	v.mu.Lock()
	err := v.flush(name)
	v.mu.Unlock()
	if err != nil {
		return err
	}
	return v.FS.Sync(name)
}

// Rename implements [disk.FS].
func (v *Volatile) Rename(from, to string) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if err := v.FS.Rename(from, to); err != nil {
		return err
	}
	v.pending[to] = v.pending[from]
	delete(v.pending, from)
	return nil
}

// Remove implements [disk.FS].
func (v *Volatile) Remove(name string) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	delete(v.pending, name)
	return v.FS.Remove(name)
}

// Size implements [disk.FS].
func (v *Volatile) Size(name string) (int64, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	stored, err := v.FS.Size(name)
	return v.size(name, stored), err
}

// Walk implements [disk.FS].
func (v *Volatile) Walk(visit func(name string, size int64)) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.FS.Walk(func(name string, stored int64) { visit(name, v.size(name, stored)) })
}
