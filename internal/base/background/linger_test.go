package background

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheSecondProcessorGoesBetweenAuditsAndStaysInATransfer(t *testing.T) {
	for resting != nil && runtime.GOMAXPROCS(0) != 1 { // an earlier test's timer has yet to fire
		time.Sleep(linger)
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	synctest.Test(t, func(t *testing.T) {
		Enable(true)
		for _, step := range []struct {
			pause time.Duration
			want  int
		}{{100 * time.Millisecond, 2}, {100 * time.Millisecond, 2}, {time.Second, 1}, {100 * time.Millisecond, 2}, {time.Second, 1}} {
			Run(func() {})
			if time.Sleep(step.pause); runtime.GOMAXPROCS(0) != step.want {
				t.Errorf("%v after the work there are %d processors", step.pause, runtime.GOMAXPROCS(0))
			}
		}
	})
	enabled.Store(false)
	resting = nil
}
