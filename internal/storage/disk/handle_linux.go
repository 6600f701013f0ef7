package disk

import (
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readCached fills the start of p with bytes that the kernel has in memory, and
// returns their count. The call cannot wait for the disk, so Go's scheduler is
// not told of it. That would wake its monitor, which costs an idle process
// more than the read.
func (h *handle) readCached(p []byte, off int64) int {
	if len(p) == 0 || h.uncached.Load() {
		return 0
	}
	vector := unix.Iovec{Base: &p[0]}
	vector.SetLen(len(p))
	n, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, h.fd, uintptr(unsafe.Pointer(&vector)), 1,
		uintptr(off), uintptr(off>>32), unix.RWF_NOWAIT)
	if errno == 0 {
		return int(n)
	}
	if errno != unix.EAGAIN {
		h.uncached.Store(true)
	}
	return 0
}

// adviseRandom turns off the kernel's reading ahead. It takes the two reads of
// a bundle for the start of a stream, and fetches five times what is wanted.
func (h *handle) adviseRandom() { _ = unix.Fadvise(int(h.fd), 0, 0, unix.FADV_RANDOM) }

// setsAside reports whether a folder is on XFS. To a write that needs new blocks at a
// file's end, that adds as many as the file has, and keeps them while the file is open.
func setsAside(dir *os.File) bool {
	var device unix.Statfs_t
	return unix.Fstatfs(int(dir.Fd()), &device) == nil && device.Type == unix.XFS_SUPER_MAGIC
}

// allocate gives a write just the blocks that it needs. If the disk refuses, the write will say so.
func (h *handle) allocate(off int64, length int) {
	_ = unix.Fallocate(int(h.fd), unix.FALLOC_FL_KEEP_SIZE, off, int64(length))
}

func (h *handle) uncache() error {
	if err := unix.Fadvise(int(h.fd), 0, 0, unix.FADV_DONTNEED); err != nil {
		return &os.PathError{Op: "fadvise", Path: h.Name(), Err: err}
	}
	return nil
}

// syncData makes the file's bytes and length durable. It leaves out the time of
// the last change, which would cost a commit of the file system's own journal.
func (h *handle) syncData() error {
	for {
		if err := unix.Fdatasync(int(h.fd)); err == nil {
			return nil
		} else if !errors.Is(err, unix.EINTR) {
			return &os.PathError{Op: "sync", Path: h.Name(), Err: err}
		}
	}
}
