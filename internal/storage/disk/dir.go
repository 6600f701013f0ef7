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

// maxCalls bounds the system calls that wait for the disk at once. Each
// holds a thread, so a stalled disk would otherwise take one for every
// request, until the process may have no more and dies. It is the depth of
// a SATA disk's queue: more would only wait in the kernel.
const maxCalls = 32

// A Dir is an [FS] on a folder of the operating system. It stays with the
// folder that it opened, whatever comes to be at its path.
type Dir struct {
	spareFiles atomic.Int64

	path  string
	root  *os.Root
	dir   *os.File // holds the lock
	self  fs.FileInfo
	mode  int
	calls chan struct{} // has a value for each call that may wait for the disk
	// setsAside says that the file system takes room past the end of a growing file.
	setsAside bool
	unit      int64
	// forgiving says that a file which another program removes or replaces is just let go.
	forgiving bool

	// naming is held while files are renamed or removed. No read waits for it.
	naming sync.Mutex
	// checked is the folder's time of change when its open files were last
	// found in it, and lost says that one was not. naming guards both.
	checked time.Time
	lost    error

	mu   sync.Mutex
	open map[string]*handle
	// closable has names in open: at least those with nothing unsynced, which may be very few of them.
	closable map[string]bool
	// renamings counts the renames and removals so far.
	renamings uint64
	// failed holds the failures of fsyncs that Sync has yet to report.
	failed map[string]error
}

// Inspect opens a folder for reading, whether or not another process holds it.
func Inspect(path string) (*Dir, error) {
	root, err := os.OpenRoot(path)
	if err != nil {
		return nil, err
	}
	d := newDir(path, root, os.O_RDONLY)
	if d.dir, err = root.Open("."); err == nil {
		d.setsAside, d.unit = setsAside(d.dir), measureUnit(root)
		d.self, err = d.dir.Stat()
	}
	if err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

func newDir(path string, root *os.Root, mode int) *Dir {
	return &Dir{
		path: path, root: root, mode: mode, calls: make(chan struct{}, maxCalls),
		open: map[string]*handle{}, closable: map[string]bool{}, failed: map[string]error{},
	}
}

// apart returns a forgiving view of the folder, with open files and turns of its own. It lasts as long as d.
func (d *Dir) apart() *Dir {
	view := newDir(d.path, d.root, d.mode)
	view.dir, view.self, view.setsAside, view.unit, view.forgiving = d.dir, d.self, d.setsAside, d.unit, true
	return view
}

// Close releases the folder. It syncs nothing.
func (d *Dir) Close() error {
	d.closeFiles()
	return errors.Join(d.dir.Close(), d.root.Close())
}

func (d *Dir) closeFiles() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, h := range d.open {
		h.release()
	}
	clear(d.open)
	clear(d.closable)
}

func isFull(err error) bool {
	return errors.Is(err, ErrFull) || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// call runs do, which may wait for the disk, when its turn comes.
func (d *Dir) call(do func() error) error {
	d.calls <- struct{}{}
	defer func() { <-d.calls }()
	err := do()
	if isFull(err) {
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
func (d *Dir) use(name string, need access, do func(*handle) error) error {
	h, err := d.acquire(name, need)
	if err != nil {
		return err
	}
	defer h.release()
	return d.call(func() error { return do(h) })
}

// withPath gives an error of d.root the whole path of its file.
func (d *Dir) withPath(err error) error {
	if e, ok := errors.AsType[*fs.PathError](err); ok {
		return &fs.PathError{Op: e.Op, Path: filepath.Join(d.path, e.Path), Err: e.Err}
	}
	return err
}

// ReadAt implements [FS].
func (d *Dir) ReadAt(name string, p []byte, off int64) error {
	h, err := d.acquire(name, reading)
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
func (d *Dir) change(name string, need access, do func(*handle) error) error {
	return d.use(name, need, func(h *handle) error {
		defer h.unsynced.Store(true)
		return do(h)
	})
}

// WriteAt implements [FS].
func (d *Dir) WriteAt(name string, p []byte, off int64) error {
	need := writing
	if off == 0 {
		need = creating
	}
	return d.change(name, need, func(h *handle) error {
		if d.setsAside {
			h.allocate(off, len(p))
		}
		_, err := h.WriteAt(p, off)
		return err
	})
}

// Truncate implements [FS].
func (d *Dir) Truncate(name string, size int64) error {
	return d.change(name, writing, func(h *handle) error { return h.Truncate(size) })
}

// Sync implements [FS].
func (d *Dir) Sync(name string) error {
	return d.use(name, reading, func(h *handle) error {
		d.sync(h)
		d.mu.Lock()
		defer d.mu.Unlock()
		err := d.failed[name]
		delete(d.failed, name)
		return err
	})
}

// Uncache implements [FS].
func (d *Dir) Uncache(name string) error { return d.use(name, reading, (*handle).uncache) }

// Rename implements [FS].
func (d *Dir) Rename(from, to string) error {
	return d.rename(func() error { return d.root.Rename(from, to) }, from, to)
}

// Remove implements [FS].
func (d *Dir) Remove(name string) error {
	return d.rename(func() error { return d.withPath(d.root.Remove(name)) }, name)
}

// Unit implements [FS].
func (d *Dir) Unit() int64 { return d.unit }

// SyncDir implements [FS].
func (d *Dir) SyncDir() error { return d.call(d.dir.Sync) }

// Size implements [FS].
func (d *Dir) Size(name string) (size int64, err error) {
	err = d.call(func() error {
		info, err := d.stat(name)
		if err == nil {
			size = info.Size()
		}
		return err
	})
	return size, err
}

// Walk implements [FS]. It leaves out what is neither a regular file nor a link.
// A link that cannot be followed has the size zero, and must not pass for no file.
func (d *Dir) Walk(visit func(name string, size int64)) error {
	return d.call(func() error {
		dir, err := d.root.Open(".")
		if err != nil {
			return d.withPath(err)
		}
		defer dir.Close()
		for {
			// An entry takes ten times the memory of its name, and a folder may have 100,000.
			const atOnce = 256
			entries, err := dir.ReadDir(atOnce)
			for _, e := range entries {
				if err := d.visitEntry(e, visit); err != nil {
					return err
				}
			}
			if errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return d.withPath(err)
			}
		}
	})
}

func (d *Dir) visitEntry(e fs.DirEntry, visit func(name string, size int64)) error {
	if info, err := e.Info(); IgnoreMissing(err) != nil {
		return err
	} else if err == nil && info.Mode().IsRegular() {
		visit(e.Name(), info.Size())
	} else if e.Type() == fs.ModeSymlink {
		var size int64
		if target, err := d.stat(e.Name()); err == nil {
			size = target.Size()
		}
		visit(e.Name(), size)
	}
	return nil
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
		if gone := err != nil || !os.SameFile(now, h.self); gone && d.forgiving {
			d.forget(name)
		} else if gone {
			d.lost = fmt.Errorf("%w: %s was removed or replaced by another program. Restart to use what is left", ErrDetached, h.Name())
		}
	}
	return nil
}
