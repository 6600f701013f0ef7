package idle

import (
	"testing"
	"time"
)

func TestTotalCountsOnlyAllowedProcessors(t *testing.T) {
	const stat = "cpu  9 9 9 900 90 0\ncpu0 1 2 3 100 10 6\ncpu1 1 2 3 200 20 6\ncpu2 1 2 3 400 40 6\ncpu3 1\nintr 1 2 3 4 5\n"
	if got, want := total(stat, func(cpu int) bool { return cpu != 1 }), 5500*time.Millisecond; got != want {
		t.Errorf("total = %v, want %v", got, want)
	}
}
