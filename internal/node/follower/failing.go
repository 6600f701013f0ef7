package follower

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// OnFailedWrite has every Pebble database that is opened from now on call fail, which must end the program, if it cannot write.
// Pebble would panic, often without naming the cause. A follower's folder survives an end at any moment.
//
// go-ethereum lets nobody choose Pebble's file system, so this replaces the default one.
func OnFailedWrite(fail func(error)) { vfs.Default = watchedFS{vfs.Default, fail} }

type watchedFS struct {
	vfs.FS
	fail func(error)
}

func (w watchedFS) check(err error) error {
	if err != nil && !errors.Is(err, fs.ErrClosed) { // which says nothing of the disk
		w.fail(err)
	}
	return err
}

func (w watchedFS) watch(f vfs.File, err error) (vfs.File, error) {
	if w.check(err) != nil {
		return nil, err
	}
	return watchedFile{f, w}, nil
}

func (w watchedFS) Unwrap() vfs.FS { return w.FS }

func (w watchedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return w.watch(w.FS.Create(name, category))
}

func (w watchedFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return w.watch(w.FS.ReuseForWrite(from, to, category))
}

// OpenDir is for a folder that will be synced.
func (w watchedFS) OpenDir(name string) (vfs.File, error) { return w.watch(w.FS.OpenDir(name)) }

func (w watchedFS) Rename(from, to string) error { return w.check(w.FS.Rename(from, to)) }

// A watchedFile leaves Preallocate alone, since Pebble goes on where a file system lacks it.
type watchedFile struct {
	vfs.File
	fs watchedFS
}

func (f watchedFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	return n, f.fs.check(err)
}

func (f watchedFile) Sync() error     { return f.fs.check(f.File.Sync()) }
func (f watchedFile) SyncData() error { return f.fs.check(f.File.SyncData()) }
func (f watchedFile) Close() error    { return f.fs.check(f.File.Close()) }

func (f watchedFile) SyncTo(length int64) (bool, error) {
	whole, err := f.File.SyncTo(length)
	return whole, f.fs.check(err)
}
