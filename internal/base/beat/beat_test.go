package beat

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestWaitsEndOnTheNextBeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ms = time.Millisecond
		time.Sleep(30 * ms)
		for wait, want := range map[time.Duration]time.Duration{0: 70 * ms, 70 * ms: 70 * ms, 71 * ms: 170 * ms} {
			if got := Align(wait); got != want {
				t.Errorf("Align(%v) = %v, want %v", wait, got, want)
			}
		}
	})
}
