package attester

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/larchain/tracewell/internal/storage/disk"
)

// supersede calls replace, which durably puts another file at path. If a hard link keeps the old file, as some backups do,
// that then gets text too, so it no longer names its own birth. Until then it has a second name, by which it is found after a crash.
func supersede(path string, text []byte, replace func() error) error {
	second := path + ".old" + disk.TempSuffix
	var present, left unix.Stat_t
	linked := unix.Stat(path, &present) == nil && present.Nlink > 1
	err := unix.Stat(second, &left)
	if err == nil && left.Ino != present.Ino {
		err = overwriteAfter(second, text, func() error { return syncFolder(filepath.Dir(path)) })
	}
	if err == nil {
		err = os.Remove(second)
	}
	if err = disk.IgnoreMissing(err); err == nil && linked {
		err = os.Link(path, second)
	}
	if err == nil {
		err = overwriteAfter(path, text, replace)
	}
	if err != nil || !linked {
		return err
	}
	return os.Remove(second)
}

// overwriteAfter calls first, and then writes text to the file that was at path, if that still has a name.
func overwriteAfter(path string, text []byte, first func() error) error {
	old, denied := os.OpenFile(path, os.O_WRONLY, 0)
	if errors.Is(denied, fs.ErrPermission) && os.Chmod(path, 0o644) == nil { // a link shares the backup's mode
		old, denied = os.OpenFile(path, os.O_WRONLY, 0)
	}
	var s unix.Stat_t
	if denied != nil {
		if unix.Stat(path, &s) == nil && s.Nlink > 1 {
			return denied
		}
		return first()
	}
	defer old.Close()
	if err := errors.Join(first(), unix.Fstat(int(old.Fd()), &s)); err != nil || s.Nlink == 0 {
		return err
	}
	_, err := old.Write(text)
	return errors.Join(err, old.Truncate(int64(len(text))), old.Sync())
}

// createUnnamed makes a file that its folder does not list. Its Name is a path to it all the same.
func createUnnamed(dir string) (*os.File, error) {
	fd, err := unix.Open(dir, unix.O_TMPFILE|unix.O_WRONLY|unix.O_CLOEXEC, 0o644)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fd), fmt.Sprint("/proc/self/fd/", fd))
	if _, err := os.Stat(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func nameFile(unnamed *os.File, path string) error {
	if err := unix.Linkat(unix.AT_FDCWD, unnamed.Name(), unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW); err != nil {
		return &os.PathError{Op: "link", Path: path, Err: err}
	}
	return nil
}
