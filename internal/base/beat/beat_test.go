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

func TestChoresShareABeatAndNeverSpin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		for i := range 40 {
			time.Sleep(170 * time.Millisecond)
			wait := choreInterval + time.Duration(i)*230*time.Millisecond
			got := Chore(wait)
			if (got-wait).Abs() > choreInterval/2 || (time.Since(began)+got)%choreInterval != 0 {
				t.Errorf("after %v, Chore(%v) = %v", time.Since(began), wait, got)
			}
		}
	})
}
