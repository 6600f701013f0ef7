package membership

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAPeersLatenessFadesHoweverRarelyItIsPinged(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name                string
		lateness, gap, want time.Duration
	}{
		{"answers in quick succession", 0, time.Second, 4 * time.Second},
		{"an answer in every second round", 0, 2 * round, 2 * time.Second},
		{"the same in an overload", time.Second, 2 * round, 4 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			r, p := &roster{lateness: c.lateness}, &peer{}
			r.noteDelay(p, 8*time.Second, false)
			time.Sleep(c.gap)
			if r.noteDelay(p, 0, false); p.delay.worst != c.want {
				t.Errorf("%s: 8 s became %v, want %v", c.name, p.delay.worst, c.want)
			}
		})
	}
}
