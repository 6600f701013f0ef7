package archive

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// birth tells a file from every copy of it. A new file can get the inode of a removed one, but not its time of creation.
func birth(path string) (string, error) {
	var s unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &s); err != nil {
		return "", fmt.Errorf("statx %s: %w", path, err)
	}
	return fmt.Sprintf("%d@%d.%09d", s.Ino, s.Btime.Sec, s.Btime.Nsec), nil
}
