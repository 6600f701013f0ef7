package disk

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// ErrLocked says that another process has the folder open.
var ErrLocked = errors.New("another process is using this folder")

// maxOpenFiles bounds the descriptors that a Dir keeps.
const maxOpenFiles = 512

// A Dir is an [FS] on a folder of the operating system, which it holds
// against other processes until it is closed or its process ends.
type Dir struct {
	path string
	dir  *os.File // holds the lock
	mode int

	mu   sync.Mutex
	open map[string]*handle
}

// A handle is closed when it has left Dir.open and its last user is done.
type handle struct {
	*os.File
	users int // guarded by Dir.mu; Dir.open counts as one
	// uncached says that readCached does not work on this file.
	uncached atomic.Bool
}

// Inspect opens a folder for reading, whether or not another process holds it.
func Inspect(path string) (*Dir, error) {
	dir, err := os.OpenFile(path, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	return &Dir{path: path, dir: dir, mode: os.O_RDONLY, open: map[string]*handle{}}, nil
}

// Open locks the folder at path, making it first if need be.
func Open(path string) (*Dir, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	if err := makeDurably(path); err != nil {
		return nil, err
	}
	d, err := Inspect(path)
	if err != nil {
		return nil, err
	}
	d.mode = os.O_RDWR
	// A process that was just killed, or a call of Held, lets go in a moment.
	for tries := 0; ; tries++ {
		if err = d.lock(); !errors.Is(err, ErrLocked) || tries == 20 {
			break
		}
		time.Sleep(25 * time.Millisecond)
	}
	if err != nil {
		d.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return d, nil
}

func (d *Dir) lock() error {
	err := syscall.Flock(int(d.dir.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return ErrLocked
	}
	return err
}

// Held reports whether some process has the folder at path open.
func Held(path string) (bool, error) {
	d, err := Inspect(path)
	if err != nil {
		return false, err
	}
	defer d.Close()
	if err = d.lock(); errors.Is(err, ErrLocked) {
		return true, nil
	}
	return false, err
}

// makeDurably makes a folder and its parents, so that they survive power loss.
func makeDurably(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := makeDurably(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	parent, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer parent.Close()
	return parent.Sync()
}

// Close releases the folder. It syncs nothing.
func (d *Dir) Close() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for name := range d.open {
		d.evict(name)
	}
	return d.dir.Close()
}

// use calls do with the file open.
func (d *Dir) use(name string, flag int, do func(*handle) error) error {
	h, err := d.acquire(name, flag)
	if err == nil {
		err = do(h)
		d.mu.Lock()
		h.release()
		d.mu.Unlock()
	}
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

func (d *Dir) acquire(name string, flag int) (*handle, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	h := d.open[name]
	if h == nil {
		f, err := os.OpenFile(filepath.Join(d.path, name), d.mode|flag, 0o600)
		if errors.Is(err, syscall.EROFS) {
			// A failing disk is often remounted read-only, and can still be served from.
			f, err = os.Open(filepath.Join(d.path, name))
		}
		if err != nil {
			return nil, err
		}
		for other := range d.open {
			if len(d.open) < maxOpenFiles {
				break
			}
			d.evict(other)
		}
		h = &handle{File: f, users: 1}
		d.open[name] = h
	}
	h.users++
	return h, nil
}

func (h *handle) release() {
	if h.users--; h.users == 0 {
		h.Close()
	}
}

func (d *Dir) evict(name string) {
	if h := d.open[name]; h != nil {
		delete(d.open, name)
		h.release()
	}
}

// ReadAt implements [FS].
func (d *Dir) ReadAt(name string, p []byte, off int64) error {
	return d.use(name, 0, func(f *handle) error {
		n := f.readCached(p, off)
		_, err := f.ReadAt(p[n:], off+int64(n))
		if errors.Is(err, io.EOF) {
			return fmt.Errorf("read %s: %w", f.Name(), io.ErrUnexpectedEOF)
		}
		return err
	})
}

// WriteAt implements [FS].
func (d *Dir) WriteAt(name string, p []byte, off int64) error {
	return d.use(name, os.O_CREATE, func(f *handle) error {
		_, err := f.WriteAt(p, off)
		return err
	})
}

// Truncate implements [FS].
func (d *Dir) Truncate(name string, size int64) error {
	return d.use(name, 0, func(f *handle) error { return f.Truncate(size) })
}

// Sync implements [FS].
func (d *Dir) Sync(name string) error { return d.use(name, 0, (*handle).syncData) }

// Rename implements [FS].
func (d *Dir) Rename(from, to string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.evict(from)
	d.evict(to)
	return os.Rename(filepath.Join(d.path, from), filepath.Join(d.path, to))
}

// Remove implements [FS].
func (d *Dir) Remove(name string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.evict(name)
	return os.Remove(filepath.Join(d.path, name))
}

// SyncDir implements [FS].
func (d *Dir) SyncDir() error { return d.dir.Sync() }

// Size implements [FS].
func (d *Dir) Size(name string) (int64, error) {
	info, err := os.Stat(filepath.Join(d.path, name))
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// List implements [FS]. It leaves out what is not a regular file.
func (d *Dir) List() (map[string]int64, error) {
	entries, err := os.ReadDir(d.path)
	if err != nil {
		return nil, err
	}
	sizes := make(map[string]int64, len(entries))
	for _, e := range entries {
		info, err := e.Info()
		if IgnoreMissing(err) != nil {
			return nil, err
		}
		if err == nil && info.Mode().IsRegular() {
			sizes[e.Name()] = info.Size()
		}
	}
	return sizes, nil
}
