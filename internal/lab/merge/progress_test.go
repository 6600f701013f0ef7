package merge

import (
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/lab/record"
)

func TestProgressTellsAStalledLoad(t *testing.T) {
	// Each load has a pulse every 10 s, with these thousandths of its bundles stored.
	for _, c := range []struct {
		bundles []int
		placed  bool
		nowS    int64
		want    string
	}{
		{nil, false, 5, "0%, starting"},
		{[]int{0, 0, 0}, false, 30, "starting"},
		{[]int{0, 0, 0, 0, 0, 0}, false, 60, "STALLED"},
		{[]int{50, 100, 150, 200, 250, 300, 350}, false, 70, "35%, moving"},
		{[]int{600, 602, 604, 606, 608, 610, 612}, false, 70, "STALLED"},
		{[]int{900, 900, 900, 900, 900, 905, 910}, false, 70, "moving"},
		{[]int{900, 900, 900, 900, 900, 900, 901}, false, 70, "STALLED"},
		{[]int{300, 600}, false, 90, "STALLED"},
		{[]int{500, 1000}, false, 200, "STALLED"},
		{[]int{500, 1000}, true, 200, "last copies"},
	} {
		r := &Record{Entries: []record.Entry{{At: -5000, Pulse: &record.Pulse{}}, {Milestone: new(record.Publishing)}}}
		for i, bundles := range c.bundles {
			r.add(record.Entry{At: record.MS(10_000 * (i + 1)), Pulse: &record.Pulse{Bundles: bundles}})
		}
		if c.placed {
			r.add(record.Entry{At: 20_000, Placed: &record.Placed{}})
		}
		if got := r.Progress(time.Unix(c.nowS, 0), nil); !strings.HasSuffix(got, c.want) {
			t.Errorf("%v at %d s gave %q, want %q", c.bundles, c.nowS, got, c.want)
		}
	}
}

func TestAMachineThatEndsWithoutAWordWasKilled(t *testing.T) {
	dir := t.TempDir()
	file, err := NewLife(dir)
	if err := errors.Join(err, Failure(dir), file.Close()); err != nil {
		t.Fatal(err)
	}
	if err := Await(t.Context(), dir, record.Published); !errors.Is(err, ErrKilled) {
		t.Errorf("the wait gave %v", err)
	}
	if r, err := Collect(dir); err != nil || !r.Killed || !strings.Contains(r.Progress(time.Now(), Failure(dir)), "KILLED") {
		t.Errorf("collected %+v, %v", r, err)
	}
	if err := errors.Join(Mark(dir, record.Swept), Failure(dir)); err != nil {
		t.Errorf("after a sweep: %v", err)
	}
}

func TestALatePulseSwellsNoRate(t *testing.T) {
	line := timeline{}
	line.add(10_000, &record.Pulse{Span: 10_000, PeersCPU: 4000})
	line.add(37_000, &record.Pulse{Span: 27_000, PeersCPU: 27_000, Serving: 2, Items: 10})
	moments := line.moments(1)
	for i, want := range []float64{40, 100, 100, 100} {
		if got := float64(moments[i].PeersCPU); len(moments) != 4 || math.Abs(got-want) > 1e-6 || i > 0 && moments[i].Items != 5 {
			t.Errorf("moment %d of %d is %+v, want %v%% of a core", i, len(moments), moments[i], want)
		}
	}
}
