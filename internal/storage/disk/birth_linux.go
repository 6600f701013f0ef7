package disk

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// Tests replace these, to stand for file systems that keep less.
var (
	Statx          = unix.Statx
	NameToHandleAt = unix.NameToHandleAt
)

// Birth tells a file from every copy of it. A new file can get the inode of a removed one, but not its time of creation.
// Where that is not kept, the file's handle has the inode's generation. With neither, it ends in [Untold].
func Birth(path string) (string, error) {
	var s unix.Statx_t
	if err := Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &s); err != nil {
		return "", fmt.Errorf("statx %s: %w", path, err)
	}
	if s.Mask&unix.STATX_BTIME != 0 && s.Btime.Sec != 0 {
		return fmt.Sprintf("%d@%d.%09d", s.Ino, s.Btime.Sec, s.Btime.Nsec), nil
	}
	if handle, _, err := NameToHandleAt(unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW); err == nil {
		return fmt.Sprintf("%d#%x", s.Ino, handle.Bytes()), nil
	}
	return fmt.Sprint(s.Ino, Untold), nil
}
