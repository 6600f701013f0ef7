package background

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// longSlice is several times the default. From Linux 6.12, a thread with a shorter slice goes first.
const longSlice = 10 * time.Millisecond

// giveWay makes the calling goroutine's thread a batch job until restore is called.
// It keeps its share of the core, so the collector never waits long for it, and no privilege is needed to undo it.
func giveWay() (restore func()) {
	runtime.LockOSThread()
	usual, err := unix.SchedGetAttr(0, 0)
	if err != nil || usual.Policy != unix.SCHED_NORMAL { // the operator has chosen another
		return runtime.UnlockOSThread
	}
	attr := unix.SchedAttr{Policy: unix.SCHED_BATCH, Flags: usual.Flags, Nice: usual.Nice, Runtime: uint64(longSlice)}
	_ = unix.SchedSetAttr(0, &attr, 0) // a sandbox may forbid it
	return func() {
		attr.Policy, attr.Runtime = unix.SCHED_NORMAL, 0
		_ = unix.SchedSetAttr(0, &attr, 0)
		runtime.UnlockOSThread()
	}
}
