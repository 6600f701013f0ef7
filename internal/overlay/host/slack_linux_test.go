package host

import (
	"syscall"
	"testing"
	"time"
)

func TestTimersAreSlackestOnlyInBulk(t *testing.T) {
	current := func() time.Duration {
		ns, _, _ := syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_GET_TIMERSLACK, 0, 0)
		return time.Duration(ns)
	}
	if _, _, err := syscall.AllThreadsSyscall(syscall.SYS_GETPID, 0, 0, 0); err == syscall.ENOTSUP {
		t.Skip("the program is linked with C")
	}
	SlackenTimers()
	for _, step := range []struct {
		bulk bool
		want time.Duration
	}{{false, usualSlack}, {true, bulkSlack}, {false, usualSlack}} {
		if SetBulk(step.bulk); current() != step.want {
			t.Errorf("with bulk %v, the slack is %v", step.bulk, current())
		}
	}
}
