package host

import (
	"os"
	"runtime"
	"runtime/debug"
)

// SteadyHeap has the collector run whenever the heap reaches a size, or twice what is live if that is more.
// A large GOGC would collect as seldom. But its goal swings with the live heap, so pages are
// handed back to the system and then faulted in again. GOGC in the environment overrides it.
func SteadyHeap(size uint64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	const leastLive = 4 << 20 // below which Go's own least goal applies, times the same ratio
	live, _ := memoryInUse()
	debug.SetGCPercent(int(max(100*size/max(live, leastLive), 200)) - 100)
	runtime.AddCleanup(new(*byte), SteadyHeap, size)
}
