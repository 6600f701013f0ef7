package budget

import "time"

// breath is how long work may keep the only thread.
const breath = 50 * time.Millisecond

var breathed time.Time

// breathe lets JavaScript deliver requests, replies and timers, which it does only while every goroutine waits.
func breathe() {
	if time.Since(breathed) > breath {
		time.Sleep(time.Millisecond)
		breathed = time.Now()
	}
}
