package runqueue

import (
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"
)

func TestAProcessIsStarvedWhileItMostlyWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		threads := fstest.MapFS{}
		g := Gauge{threads: threads}
		for _, step := range []struct {
			name, first, second string
			want                bool
		}{
			{"the kernel keeps no count", "", "", false},
			{"short waits", "100 50 1\n", "100 50 1\n", false},
			{"one thread waits long", "200 100 2\n", "100 500 2\n", true},
			{"that has passed", "300 150 3\n", "100 500 2\n", false},
			{"a thread has ended", "310 2000 4\n", "", false},
		} {
			threads["7/schedstat"], threads["8/schedstat"] = &fstest.MapFile{Data: []byte(step.first)}, &fstest.MapFile{Data: []byte(step.second)}
			if time.Sleep(leastSpan); g.Starved() != step.want {
				t.Errorf("%s: starved is not %v", step.name, step.want)
			}
		}
	})
}
