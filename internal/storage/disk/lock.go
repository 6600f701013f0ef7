package disk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// ErrLocked says that another process has the folder open.
var ErrLocked = errors.New("another process is using this folder")

// Open holds the folder at path against other processes, until it is closed or
// this one ends. It makes the folder first if need be.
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
	// The last process may have ended between a rename and its fsync, and this
	// one will trust what it finds. A disk that fails here can still be read,
	// and fails again when a write needs it.
	_ = errors.Join(d.SyncDir(), syncParent(path))
	return d, nil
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
	return syncParent(path)
}

func syncParent(path string) error {
	parent, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer parent.Close()
	return parent.Sync()
}
