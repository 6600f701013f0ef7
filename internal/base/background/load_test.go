package background

import (
	"runtime"
	"testing"
	"time"
)

func TestAGaugeGoesByTheTimeSinceItsLastReading(t *testing.T) {
	var g gauge
	now := time.Now()
	for i, step := range []struct {
		after time.Duration
		ticks cpuTicks
		want  bool
	}{
		{0, cpuTicks{}, false},
		{loadSpan, cpuTicks{100_000, 99_000}, false},
		{loadSpan, cpuTicks{101_000, 99_500}, true},
		{time.Second, cpuTicks{101_100, 99_600}, true},
		{loadSpan, cpuTicks{102_000, 100_200}, false},
	} {
		now = now.Add(step.after)
		if got := g.check(now, func() cpuTicks { return step.ticks }); got != step.want {
			t.Errorf("step %d: crowded is %v", i, got)
		}
	}
}

func TestLinuxTellsItsTicks(t *testing.T) {
	if ticks := readTicks(); runtime.GOOS == "linux" && ticks.all <= ticks.idle {
		t.Errorf("read %+v", ticks)
	}
}
