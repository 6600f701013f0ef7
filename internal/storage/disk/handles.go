package disk

import (
	"errors"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"
)

const (
	// maxOpenFiles bounds the descriptors that a Dir keeps for files with
	// nothing unsynced. It covers the data and indexes of 250 shards.
	maxOpenFiles = 1100
	// maxHandles bounds them with the others, which each take most of a KB.
	maxHandles = 2 * maxOpenFiles
	// A Dir that runs short of descriptors syncs up to earlySyncs files, so
	// that it can close them. parallelSyncs of those share a flush.
	earlySyncs, parallelSyncs = 256, 16
)

// A handle is closed when it has left Dir.open and its last user is done.
type handle struct {
	*os.File
	name     string
	fd       uintptr
	self     fs.FileInfo
	writable bool
	users    atomic.Int32 // Dir.open counts as one
	// unsynced keeps the file open. Once it is closed, the kernel may forget
	// that it failed to write it back, and the next fsync would succeed.
	unsynced atomic.Bool
	// syncing is held from an fsync until its failure is in Dir.failed, since
	// the kernel tells only one caller.
	syncing sync.Mutex
	// uncached says that readCached does not work on this file.
	uncached atomic.Bool
}

func (h *handle) release() {
	if h.users.Add(-1) == 0 {
		h.Close()
	}
}

// An access is what a caller needs of a file.
type access int

const (
	reading access = iota
	writing
	creating // and writing
)

// acquire returns a file's handle, which the caller must release. To read, it
// waits for no write. A Dir keeps to half of the process's limit on open files,
// and to less if the process has run out.
func (d *Dir) acquire(name string, need access) (*handle, error) {
	for {
		d.mu.Lock()
		h, renamings, count := d.open[name], d.renamings, len(d.open)
		if h != nil && (h.writable || need == reading) {
			h.users.Add(1)
			d.mu.Unlock()
			return h, nil
		}
		d.mu.Unlock()
		limit := fileLimit()
		if need != reading && count >= min(limit/2, maxHandles) {
			d.syncEarly()
		}
		d.closeIdle(min(maxOpenFiles, limit/4) - 1)
		err := d.call(func() (err error) {
			h, err = d.openFile(name, need)
			return err
		})
		if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
			if need != reading {
				d.syncEarly()
			}
			if d.closeIdle(0) {
				continue
			}
		}
		if err != nil || d.keep(h, renamings) {
			return h, err
		}
		h.Close()
	}
}

func (d *Dir) openFile(name string, need access) (*handle, error) {
	flag := d.mode
	if need == creating {
		flag |= os.O_CREATE
	}
	f, err := d.root.OpenFile(name, flag, 0o600)
	writable := err == nil
	if need == reading && (errors.Is(err, syscall.EROFS) || errors.Is(err, fs.ErrPermission)) {
		// A failing disk is often remounted read-only, and can still be served from.
		f, err = d.root.Open(name)
	}
	if d.leadsOut(name, err) {
		err = &fs.PathError{Op: "open", Path: name, Err: errLeadsOut}
	}
	if err != nil {
		return nil, d.withPath(err)
	}
	h := &handle{File: f, name: name, fd: f.Fd(), writable: writable}
	if h.self, err = f.Stat(); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	h.adviseRandom()
	return h, nil
}

// keep puts a new handle in d.open, unless another caller was first, or its
// name may have passed to another file while it was being opened.
func (d *Dir) keep(h *handle, renamings uint64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	old := d.open[h.name]
	if d.renamings != renamings || old != nil && (old.writable || !h.writable) {
		return false
	}
	if old != nil {
		old.release()
	}
	h.users.Store(2)
	d.open[h.name], d.closable[h.name] = h, true
	return true
}

// closeIdle closes files that are neither in use nor unsynced, until at most
// keep are open. It reports whether it closed any.
func (d *Dir) closeIdle(keep int) (closed bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for name := range d.closable {
		if len(d.open) <= keep {
			break
		}
		if h := d.open[name]; h.users.Load() == 1 {
			if delete(d.closable, name); h.unsynced.Load() {
				continue
			}
			delete(d.open, name)
			h.release()
			closed = true
		}
	}
	return closed
}

// syncEarly syncs some files before their writers ask for that.
func (d *Dir) syncEarly() {
	var chosen []*handle
	d.mu.Lock()
	for _, h := range d.open {
		if h.unsynced.Load() && len(chosen) < earlySyncs {
			h.users.Add(1)
			chosen = append(chosen, h)
		}
	}
	d.mu.Unlock()
	var syncs errgroup.Group
	syncs.SetLimit(parallelSyncs)
	for _, h := range chosen {
		syncs.Go(func() error {
			defer h.release()
			return d.call(func() error { d.sync(h); return nil })
		})
	}
	_ = syncs.Wait()
}

// sync keeps its failure for the next [Dir.Sync] of the file.
func (d *Dir) sync(h *handle) {
	h.syncing.Lock()
	defer h.syncing.Unlock()
	h.unsynced.Store(false)
	err := h.syncData()
	d.mu.Lock()
	defer d.mu.Unlock()
	if err != nil {
		d.failed[h.name] = err
	}
	if d.open[h.name] == h {
		d.closable[h.name] = true
	}
}

// rename runs a call that takes names from their files, and then forgets those.
func (d *Dir) rename(do func() error, names ...string) error {
	return d.callNaming(func() error {
		err := do()
		if IgnoreMissing(err) != nil {
			return err
		}
		d.forget(names...)
		return err
	})
}

// forget lets go of the files that had these names.
func (d *Dir) forget(names ...string) {
	d.mu.Lock()
	var old []*handle
	for _, name := range names {
		if h := d.open[name]; h != nil {
			old = append(old, h)
		}
		delete(d.open, name)
		delete(d.closable, name)
		delete(d.failed, name)
	}
	d.renamings++
	d.mu.Unlock()
	for _, h := range old {
		h.release() // which frees a removed file's blocks, and may take long
	}
}
