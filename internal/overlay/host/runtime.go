package host

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/base/background"
)

// TuneRuntime tunes the Go runtime, for good, for a process that is a guest on its
// machine. GOMAXPROCS, GOGC and GOMEMLIMIT in the environment override it.
func TuneRuntime() {
	background.Enable(os.Getenv("GOMAXPROCS") == "")
	if os.Getenv("GOGC")+os.Getenv("GOMEMLIMIT") == "" {
		retune(tuning{})
	}
	SlackenTimers()
	releaseProgram()
}

const (
	// Garbage may take the runtime's memory to usualMemory, which with the program is 51 MB resident. It is never
	// held under minGarbage, nor let past quietGarbage unless that would take a collection more often than every restfulGap.
	usualMemory              = 31 << 20
	minGarbage, quietGarbage = 4 << 20, 6 << 20
	restfulGap               = time.Minute
)

// Past smallNetwork, each peer in the table adds peerMemory to usualMemory, up to mostForPeers. What is kept about those
// peers would otherwise take the room of the garbage, and there is more to scan: see journal/cost-of-upkeep.md.
const smallNetwork, peerMemory, mostForPeers = 256, 5 << 10, 16 << 20

var knownPeers atomic.Int64

// NotePeers tells the collector's tuning how many peers the process knows.
func NotePeers(n int) { knownPeers.Store(int64(n)) }

// memoryFor returns what garbage may take the runtime's memory to, among so many peers.
func memoryFor(peers int64) uint64 {
	return usualMemory + uint64(min(max(peers-smallNetwork, 0)*peerMemory, mostForPeers))
}

// A tuning is what the collector has been told.
type tuning struct {
	percent int
	limit   int64
	garbage uint64
	at      time.Time // of the collection before
}

// retune sets the collector's target for the heap that is live now, and runs
// again after the next collection. Each setting stops the world, so one that
// has not changed is left alone.
func retune(old tuning) {
	live, beside := memoryInUse()
	garbage := garbageFor(memoryFor(knownPeers.Load()), live, beside, old.garbage, time.Since(old.at))
	next := tuning{gcPercent(live, garbage), memoryLimit(live+garbage, beside), garbage, time.Now()}
	if next.percent != old.percent {
		debug.SetGCPercent(next.percent)
	}
	if next.limit != old.limit {
		debug.SetMemoryLimit(next.limit)
	}
	runtime.AddCleanup(new(*byte), retune, next)
}

// memoryInUse returns the live heap, and what the runtime holds beside the heap: stacks,
// its own tables, and the gaps between objects, which are several MB in a backfill.
func memoryInUse() (live, beside uint64) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	beside = samples[1].Value.Uint64()
	for _, heap := range samples[2:] {
		beside -= heap.Value.Uint64()
	}
	return samples[0].Value.Uint64(), beside
}

// garbageFor returns what may pile up before the next collection, given the time that the last garbage took.
func garbageFor(memory, live, beside, last uint64, gap time.Duration) uint64 {
	room := max(memory-min(live+beside, memory), minGarbage)
	restful := float64(last) * restfulGap.Seconds() / max(gap, time.Millisecond).Seconds()
	return min(room, max(uint64(restful), min(quietGarbage, 2*live)))
}

// gcPercent allows about the same amount of garbage at any size of heap, where
// the default would double a burst, and collect a small heap twice as often.
// Unlike a fixed limit it never makes the collector run without pause, which
// would slow a peer when it is busiest.
func gcPercent(live, garbage uint64) int {
	tenths := 10 * garbage / max(live, 1)
	return 10 * int(min(max(tenths, 3), 50))
}

// memoryLimit has the runtime hand back the free pages that a burst leaves,
// before it takes more. It stays well above all that is in use, for the same reason.
func memoryLimit(heap, beside uint64) int64 {
	const least, slack = 24 << 20, 1 << 20 // the runtime keeps that much clear of a limit
	return int64(max(least, heap+beside+slack))
}
