package host

import (
	"syscall"
	"time"
)

// timerSlack is how late the kernel may end a thread's sleep. Go's own timers are coarser.
const timerSlack = 500 * time.Microsecond

// SlackenTimers calms the runtime's monitor thread, which each write to the
// disk wakes, and which then asks to sleep for 20 µs at a time. It does nothing
// in a program that is linked with C.
func SlackenTimers() {
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}
