package host

import (
	"sync"
	"syscall"
	"testing"
	"time"
)

func TestTheSlackOfTimersIsSetOnlyOnce(t *testing.T) {
	current := func() time.Duration {
		ns, _, _ := syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_GET_TIMERSLACK, 0, 0)
		return time.Duration(ns)
	}
	if _, _, err := syscall.AllThreadsSyscall(syscall.SYS_GETPID, 0, 0, 0); err == syscall.ENOTSUP {
		t.Skip("the program is linked with C")
	}
	slackened = sync.Once{}
	if SlackenTimers(); current() != timerSlack {
		t.Errorf("the slack is %v", current())
	}
	setTimerSlack(time.Millisecond)
	// A change would stop every thread until a slow read had returned.
	if SlackenTimers(); current() != time.Millisecond {
		t.Errorf("the slack was set again, to %v", current())
	}
}
