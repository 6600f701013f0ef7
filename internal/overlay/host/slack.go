package host

import (
	"sync"
	"time"
)

// The kernel may end a thread's sleep usualSlack late, which is finer than Go's own timers. In a backfill it may take
// bulkSlack, which saves a twentieth of the processor time, and delays a client's answer by that much for each timer.
const usualSlack, bulkSlack = 500 * time.Microsecond, 4 * time.Millisecond

// slack is the process's setting, or zero while that is the kernel's own.
var slack struct {
	sync.Mutex
	now time.Duration
}

// SlackenTimers calms the runtime's monitor thread, which each write to the
// disk wakes, and which then asks to sleep for 20 µs at a time.
func SlackenTimers() {
	slack.Lock()
	defer slack.Unlock()
	slack.now = usualSlack
	setTimerSlack(usualSlack)
}

// SetBulk says whether the process's work is mostly a backfill. It does nothing before [SlackenTimers].
// A change stops the program until every thread is out of the disk's hands, so make it just after the disk has worked.
func SetBulk(bulk bool) {
	want := usualSlack
	if bulk {
		want = bulkSlack
	}
	slack.Lock()
	defer slack.Unlock()
	if slack.now != 0 && slack.now != want {
		slack.now = want
		setTimerSlack(want)
	}
}
