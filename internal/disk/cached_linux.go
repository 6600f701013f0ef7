package disk

import (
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
	n, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, h.Fd(), uintptr(unsafe.Pointer(&vector)), 1,
		uintptr(off), uintptr(off>>32), unix.RWF_NOWAIT)
	if errno == 0 {
		return int(n)
	}
	if errno != unix.EAGAIN {
		h.uncached.Store(true)
	}
	return 0
}
