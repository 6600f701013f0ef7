package host

import (
	"syscall"
	"time"
)

func setTimerSlack(slack time.Duration) {
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(slack), 0) // it fails in a program that is linked with C
}
