package machine

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// A Disk is an ext4 file system in a file, whose power can be cut.
type Disk struct {
	Dir string
}

// NewDisk makes an empty disk and mounts it.
func NewDisk(dir string) (Disk, error) {
	d := Disk{Dir: dir}
	if err := os.Mkdir(dir, 0o755); err != nil {
		return d, err
	}
	if err := tool("mkfs.ext4", "-q", "-b", "4096", "-m", "0", d.image(), "1200M"); err != nil {
		return d, err
	}
	return d, d.mount()
}

func (d Disk) image() string   { return d.Dir + ".img" }
func (d Disk) ballast() string { return filepath.Join(d.Dir, "ballast") }

// mount turns off what ext4 does unasked for programs that forget to sync.
func (d Disk) mount() error {
	return tool("mount", "-o", "loop,noauto_da_alloc,commit=300", d.image(), d.Dir)
}

// Remove unmounts the disk and deletes it.
func (d Disk) Remove() error {
	return errors.Join(unix.Unmount(d.Dir, unix.MNT_DETACH), os.Remove(d.image()), os.Remove(d.Dir))
}

// CutPower loses all that was not synced, and mounts the disk again. No process may have it open.
func (d Disk) CutPower() error {
	const shutdown, withoutFlushing = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH
	dir, err := os.Open(d.Dir)
	if err != nil {
		return err
	}
	if err := errors.Join(unix.IoctlSetPointerInt(int(dir.Fd()), shutdown, withoutFlushing), dir.Close()); err != nil {
		return err
	}
	// A child that another goroutine is starting holds copies of our descriptors for a moment.
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		err := unix.Unmount(d.Dir, 0)
		if err == nil {
			return d.mount()
		}
		if !errors.Is(err, unix.EBUSY) || time.Now().After(deadline) {
			return fmt.Errorf("unmount %s: %w", d.Dir, err)
		}
	}
}

// Sync makes all writes durable.
func (d Disk) Sync() error { return tool("sync", "-f", d.Dir) }

// Fill takes all of the free room, until Free.
func (d Disk) Fill() error {
	file, err := os.Create(d.ballast())
	if err != nil {
		return err
	}
	defer file.Close()
	// A failed allocation keeps what it got.
	if err := unix.Fallocate(int(file.Fd()), 0, 0, 2<<30); !errors.Is(err, unix.ENOSPC) {
		return errors.Join(errors.New("the disk did not fill"), err)
	}
	return nil
}

// Free gives back the room that Fill took.
func (d Disk) Free() error { return os.Remove(d.ballast()) }

// FolderSize adds up the files of a folder that may be changing.
func FolderSize(dir string) int64 {
	var size int64
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				size += info.Size()
			}
		}
		return nil
	})
	return size
}

// Damage changes one byte of a file in place, unless the file is empty or gone.
func Damage(path string, r *rand.Rand) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	at, b := r.Int64N(info.Size()), []byte{0}
	if n, _ := file.ReadAt(b, at); n == 1 {
		b[0] ^= 1 << r.IntN(8)
		_, err = file.WriteAt(b, at)
	}
	return err
}
