//go:build unix

package disk

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"syscall"
)

func (d *Dir) lock() error {
	err := syscall.Flock(int(d.dir.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return ErrLocked
	}
	return err
}

// available returns the room that a program may take on the device. It leaves
// a fiftieth of it, or a gigabyte if that is less, to the machine's own work.
func (d *Dir) available() (int64, error) {
	var device syscall.Statfs_t
	if err := syscall.Fstatfs(int(d.dir.Fd()), &device); err != nil {
		return 0, &fs.PathError{Op: "statfs", Path: d.path, Err: err}
	}
	d.spareFiles.Store(spareInodes(&device))
	room, err := roomOn(&device, d.unit)
	if err != nil {
		return 0, &fs.PathError{Op: "write", Path: d.path, Err: err}
	}
	return room, nil
}

func roomOn(device *syscall.Statfs_t, unit int64) (int64, error) {
	const readOnly = 1 // ST_RDONLY on Linux, and MNT_RDONLY on the BSDs
	if device.Flags&readOnly != 0 {
		return 0, syscall.EROFS
	}
	if device.Blocks == 0 {
		return Unlimited, nil // as ramfs and some FUSE file systems say
	}
	bytes := func(blocks uint64) int64 { return int64(min(float64(blocks)*blockUnit(device), Unlimited)) }
	// A store that fills its room stays well above this, so other programs have taken the rest.
	const least = 128 << 10
	if bytes(device.Bavail) < max(least, unit) {
		return 0, syscall.ENOSPC
	}
	if spareInodes(device) == 0 {
		return 0, nil
	}
	return max(bytes(device.Bavail)-min(bytes(device.Blocks)/50, 1e9), 0), nil
}

// spareInodes returns how many files a program may make on a device. It leaves the last to the machine's own work.
func spareInodes(device *syscall.Statfs_t) int64 {
	const maxKept = 1 << 10
	all, free := float64(device.Files), float64(device.Ffree)
	if all == 0 { // It does not count them.
		return Unlimited
	}
	return int64(min(free-min(free, all/50, maxKept), Unlimited))
}

// SpareFiles returns how many more files the device had room for at the last probe.
func (d *Dir) SpareFiles() int64 { return d.spareFiles.Load() }

// measureUnit returns the largest power of two that divides the room of a folder, and of its first files.
// statfs does not tell it: ext4 gives its block and not its cluster, and NFS the size of a transfer.
func measureUnit(root *os.Root) int64 {
	const sample, sector = 64, 512
	dir, err := root.Open(".")
	if err != nil {
		return blockSize
	}
	defer dir.Close()
	names, _ := dir.Readdirnames(sample)
	var sizes int64
	for _, name := range append(names, ".") {
		// A tiny file may lie in its inode.
		if info, err := root.Lstat(name); err == nil && info.Sys().(*syscall.Stat_t).Blocks*sector >= blockSize {
			sizes |= info.Sys().(*syscall.Stat_t).Blocks * sector
		}
	}
	return max(sizes&-sizes, blockSize)
}

// fileLimit returns how many files the process may have open.
func fileLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}

// inheritOwner sets the two apart, since anybody may give a file a group of their own, and only root an owner.
func inheritOwner(file *os.File, old fs.FileInfo) {
	owner := old.Sys().(*syscall.Stat_t)
	_, _ = file.Chown(-1, int(owner.Gid)), file.Chown(int(owner.Uid), -1)
}
