package host

import (
	"sync"
	"time"
)

// The kernel may end a thread's sleep usualSlack late, which is the step of Go's own timers. With less, a timer wakes its thread twice,
// since Go rounds the first wait down. A process that only backfills gives it bulkSlack, which saves a twentieth of the processor time.
const usualSlack, bulkSlack = time.Millisecond, 4 * time.Millisecond

var slackened sync.Once

// SlackenTimers calms the runtime's monitor thread, which each write to the
// disk wakes, and which then asks to sleep for 20 µs at a time.
//
// It stops the program until every thread is out of the disk's hands. So it is
// for the start of a process, and later calls do nothing.
func SlackenTimers(bulk bool) {
	slack := usualSlack
	if bulk {
		slack = bulkSlack
	}
	slackened.Do(func() { setTimerSlack(slack) })
}
