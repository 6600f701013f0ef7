package host

import (
	"sync"
	"time"
)

// The kernel may end a thread's sleep timerSlack late. A thread that waits for a socket takes most of that
// back, so it is mainly the monitor's. It saves a peer 4% of its processor time (journal/fewer-sends.md).
const timerSlack = 4 * time.Millisecond

var slackened sync.Once

// SlackenTimers calms the runtime's monitor thread, which each write to the
// disk wakes, and which then asks to sleep for 20 µs at a time.
//
// It stops the program until every thread is out of the disk's hands. So it is
// for the start of a process, and later calls do nothing.
func SlackenTimers() { slackened.Do(func() { setTimerSlack(timerSlack) }) }
