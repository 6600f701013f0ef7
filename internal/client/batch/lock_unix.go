//go:build unix

package batch

import (
	"errors"
	"os"
	"syscall"
)

// lock keeps other runs from a file, until it is closed or the process ends. It does not wait.
func lock(f *os.File) error {
	err := syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return errInUse
	}
	return err
}
