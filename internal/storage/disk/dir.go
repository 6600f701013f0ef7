package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// maxOpenFiles bounds the descriptors that a Dir keeps for files with
	// nothing unsynced. It covers the data and indexes of 250 shards.
	maxOpenFiles = 1100
	// maxCalls bounds the system calls that wait for the disk at once. Each
	// holds a thread, so a stalled disk would otherwise take one for every
	// request, until the process may have no more and dies. It is the depth of
	// a SATA disk's queue: more would only wait in the kernel.
	maxCalls = 32
)

// A Dir is an [FS] on a folder of the operating system. It stays with the
// folder that it opened, whatever comes to be at its path.
type Dir struct {
	path  string
	root  *os.Root
	dir   *os.File // holds the lock
	self  fs.FileInfo
	mode  int
	calls chan struct{} // has a value for each call that may wait for the disk

	// naming is held while names are changed or bound to handles, so that
	// reads of open files need not wait for that.
	naming sync.Mutex
	// checked is the folder's time of change when its open files were last
	// found in it, and lost says that one was not. naming guards both.
	checked time.Time
	lost    error

	mu   sync.Mutex
	open map[string]*handle
}

// A handle is closed when it has left Dir.open and its last user is done.
type handle struct {
	*os.File
	fd    uintptr
	self  fs.FileInfo
	users atomic.Int32 // Dir.open counts as one
	// unsynced keeps the file open. Once it is closed, the kernel may forget
	// that it failed to write it back, and the next fsync would succeed.
	unsynced atomic.Bool
	// uncached says that readCached does not work on this file.
	uncached atomic.Bool
}

func (h *handle) release() {
	if h.users.Add(-1) == 0 {
		h.Close()
	}
}

// Inspect opens a folder for reading, whether or not another process holds it.
func Inspect(path string) (*Dir, error) {
	root, err := os.OpenRoot(path)
	if err != nil {
		return nil, err
	}
	d := &Dir{path: path, root: root, mode: os.O_RDONLY, calls: make(chan struct{}, maxCalls), open: map[string]*handle{}}
	if d.dir, err = root.Open("."); err == nil {
		d.self, err = d.dir.Stat()
	}
	if err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

// Close releases the folder. It syncs nothing.
func (d *Dir) Close() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, h := range d.open {
		h.release()
	}
	clear(d.open)
	return errors.Join(d.dir.Close(), d.root.Close())
}

// call runs do, which may wait for the disk, when its turn comes.
func (d *Dir) call(do func() error) error {
	d.calls <- struct{}{}
	defer func() { <-d.calls }()
	err := do()
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

// callNaming is call with the naming lock held.
func (d *Dir) callNaming(do func() error) error {
	d.naming.Lock()
	defer d.naming.Unlock()
	return d.call(do)
}

// use calls do with the file open.
func (d *Dir) use(name string, flag int, do func(*handle) error) error {
	h, err := d.acquire(name, flag)
	if err != nil {
		return err
	}
	defer h.release()
	return d.call(func() error { return do(h) })
}

// acquire returns a file's handle, which the caller must release.
func (d *Dir) acquire(name string, flag int) (*handle, error) {
	if h := d.opened(name); h != nil {
		return h, nil
	}
	var h *handle
	err := d.callNaming(func() (err error) {
		if h = d.opened(name); h == nil {
			h, err = d.openFile(name, flag)
		}
		return err
	})
	return h, err
}

func (d *Dir) opened(name string) *handle {
	d.mu.Lock()
	defer d.mu.Unlock()
	h := d.open[name]
	if h != nil {
		h.users.Add(1)
	}
	return h
}

func (d *Dir) openFile(name string, flag int) (*handle, error) {
	f, err := d.root.OpenFile(name, d.mode|flag, 0o600)
	if errors.Is(err, syscall.EROFS) && flag&os.O_CREATE == 0 {
		// A failing disk is often remounted read-only, and can still be served from.
		f, err = d.root.Open(name)
	}
	if err != nil {
		return nil, d.withPath(err)
	}
	h := &handle{File: f, fd: f.Fd()}
	if h.self, err = f.Stat(); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	h.adviseRandom()
	h.users.Store(2)
	d.mu.Lock()
	defer d.mu.Unlock()
	for name, other := range d.open {
		if len(d.open) < maxOpenFiles {
			break
		}
		if other.users.Load() == 1 && !other.unsynced.Load() {
			delete(d.open, name)
			other.release()
		}
	}
	d.open[name] = h
	return h, nil
}

// withPath gives an error of d.root the whole path of its file.
func (d *Dir) withPath(err error) error {
	if e, ok := errors.AsType[*fs.PathError](err); ok {
		return &fs.PathError{Op: e.Op, Path: filepath.Join(d.path, e.Path), Err: e.Err}
	}
	return err
}

func (d *Dir) evict(name string) {
	d.mu.Lock()
	h := d.open[name]
	delete(d.open, name)
	d.mu.Unlock()
	if h != nil {
		h.release()
	}
}

// ReadAt implements [FS].
func (d *Dir) ReadAt(name string, p []byte, off int64) error {
	h, err := d.acquire(name, 0)
	if err != nil {
		return err
	}
	defer h.release()
	n := h.readCached(p, off)
	if n == len(p) {
		return nil
	}
	return d.call(func() error {
		_, err := h.ReadAt(p[n:], off+int64(n))
		if errors.Is(err, io.EOF) {
			return fmt.Errorf("read %s: %w", h.Name(), io.ErrUnexpectedEOF)
		}
		return err
	})
}

// change calls do with the file open for writing.
func (d *Dir) change(name string, flag int, do func(*handle) error) error {
	return d.use(name, flag, func(h *handle) error {
		defer h.unsynced.Store(true)
		err := do(h)
		if errors.Is(err, syscall.EBADF) || errors.Is(err, syscall.EINVAL) {
			d.evict(name) // It was opened while the disk was read-only, which may have ended.
		}
		return err
	})
}

// WriteAt implements [FS].
func (d *Dir) WriteAt(name string, p []byte, off int64) error {
	return d.change(name, os.O_CREATE, func(h *handle) error {
		_, err := h.WriteAt(p, off)
		return err
	})
}

// Truncate implements [FS].
func (d *Dir) Truncate(name string, size int64) error {
	return d.change(name, 0, func(h *handle) error { return h.Truncate(size) })
}

// Sync implements [FS].
func (d *Dir) Sync(name string) error {
	return d.use(name, 0, func(h *handle) error {
		h.unsynced.Store(false)
		return h.syncData()
	})
}

// Rename implements [FS].
func (d *Dir) Rename(from, to string) error {
	return d.callNaming(func() error {
		d.evict(from)
		d.evict(to)
		return d.root.Rename(from, to)
	})
}

// Remove implements [FS].
func (d *Dir) Remove(name string) error {
	return d.callNaming(func() error {
		d.evict(name)
		return d.withPath(d.root.Remove(name))
	})
}

// SyncDir implements [FS].
func (d *Dir) SyncDir() error { return d.call(d.dir.Sync) }

// Size implements [FS].
func (d *Dir) Size(name string) (size int64, err error) {
	err = d.call(func() error {
		info, err := d.root.Stat(name)
		if err == nil {
			size = info.Size()
		}
		return d.withPath(err)
	})
	return size, err
}

// List implements [FS]. It leaves out what is not a regular file.
func (d *Dir) List() (map[string]int64, error) {
	sizes := map[string]int64{}
	return sizes, d.call(func() error {
		entries, err := fs.ReadDir(d.root.FS(), ".")
		for _, e := range entries {
			if info, err := e.Info(); IgnoreMissing(err) != nil {
				return err
			} else if err == nil && info.Mode().IsRegular() {
				sizes[e.Name()] = info.Size()
			}
		}
		return d.withPath(err)
	})
}

// Probe implements [FS].
func (d *Dir) Probe() (available int64, err error) {
	err = d.callNaming(func() error {
		now, err := os.Stat(d.path)
		if IgnoreMissing(err) != nil {
			return err
		}
		if err != nil || !os.SameFile(now, d.self) {
			return fmt.Errorf("%w: %s was moved, unmounted or deleted. Put it back, or restart to use what is there now", ErrDetached, d.path)
		}
		if !now.ModTime().Equal(d.checked) && d.lost == nil {
			if err := d.findOpenFiles(); err != nil {
				return err
			}
			d.checked = now.ModTime()
		}
		available, err = d.available()
		return cmp.Or(d.lost, err)
	})
	return available, err
}

// findOpenFiles sets d.lost if an open file is no longer in the folder. Such a
// file takes writes and fsyncs as ever, and is gone when the process ends.
func (d *Dir) findOpenFiles() error {
	d.mu.Lock()
	open := maps.Clone(d.open)
	d.mu.Unlock()
	for name, h := range open {
		now, err := d.root.Stat(name)
		if IgnoreMissing(err) != nil {
			return d.withPath(err)
		}
		if err != nil || !os.SameFile(now, h.self) {
			d.lost = fmt.Errorf("%w: %s was removed or replaced by another program. Restart to use what is left", ErrDetached, h.Name())
		}
	}
	return nil
}
