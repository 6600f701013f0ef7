package host

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// BeFrugal tunes the Go runtime, for good, for a process that is a guest on its
// machine. GOMAXPROCS and GOGC in the environment override it.
func BeFrugal() {
	// Each processor has caches of its own, and lets one more block be replayed at once.
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), 2))
	}
	if os.Getenv("GOGC") == "" {
		retune(100)
	}
}

// retune sets the collector's target for the heap that is live now, and runs
// again after the next collection.
func retune(percent int) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	if next := gcPercent(live[0].Value.Uint64()); next != percent {
		percent = next
		debug.SetGCPercent(percent)
	}
	runtime.AddCleanup(new(*byte), retune, percent)
}

// gcPercent allows about the same amount of garbage at any size of heap, where
// the default would double a burst. Unlike a memory limit it never makes the
// collector run without pause, which would slow a peer when it is busiest.
func gcPercent(live uint64) int {
	const garbage = 6 << 20
	tenths := 10 * garbage / max(live, 1)
	return 10 * int(min(max(tenths, 3), 10))
}
