package budget

import (
	"syscall/js"
	"time"
)

// breath is how long work may keep the only thread.
const breath = 50 * time.Millisecond

var breathed time.Time

// breathe lets JavaScript deliver requests, replies and timers, which it does only while every goroutine waits.
// A sleep would not do: once its time has come, each reply that is delivered would first resume the work.
func breathe() {
	if time.Since(breathed) <= breath {
		return
	}
	resumed := make(chan struct{})
	resume := js.FuncOf(func(js.Value, []js.Value) any {
		close(resumed)
		return nil
	})
	defer resume.Release()
	js.Global().Get("setTimeout").Invoke(resume)
	<-resumed
	breathed = time.Now()
}
