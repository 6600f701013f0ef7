// Package background keeps a peer's long computations behind its clients' reads.
//
// Two schedulers would put a read behind them. Go's looks at the network only every 10 ms
// while all its processors are busy, and then takes goroutines in turns of 10 ms. The
// kernel's does the same with the processes that share a core. journal/clients-first.md has the measurements.
package background

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// The second processor outlasts the work by linger, which spans the gaps in one transfer, since each change stops the world.
// Any longer, and an audit every few seconds keeps it for good: see journal/cost-of-upkeep.md. A process also has it for startUp.
const linger, startUp = 200 * time.Millisecond, 5 * time.Second

var (
	enabled    atomic.Bool
	lastClient atomic.Int64 // in seconds since 1970

	mu sync.Mutex // held during the work
	// resting is nil unless the package sets GOMAXPROCS. It runs while there are two processors.
	resting *time.Timer
)

// Enable makes [Run] take effect, for the rest of the process's life. With setProcs, Go gets one processor for
// everything else, and a second while there is background work. An idle one would be woken for each packet.
func Enable(setProcs bool) {
	mu.Lock()
	defer mu.Unlock()
	if enabled.Store(true); setProcs {
		runtime.GOMAXPROCS(2)
		resting = time.AfterFunc(startUp, func() {
			mu.Lock()
			defer mu.Unlock()
			if resting.Stop() { // work has begun meanwhile
				resting.Reset(linger)
			} else {
				runtime.GOMAXPROCS(1)
			}
		})
	}
}

// Run calls work, which must only compute. Once [Enable] has been called, one
// such call runs at a time, and on Linux any thread that wakes takes the core from it.
func Run(work func()) {
	if enabled.Load() {
		mu.Lock()
		defer mu.Unlock()
		if resting != nil && !resting.Reset(linger) {
			runtime.GOMAXPROCS(2)
		}
		if runtime.GOMAXPROCS(0) > 1 { // otherwise the whole process would give way
			defer giveWay()()
		}
	}
	work()
}

// RunBulk is [Run] for work that fills the machine for as long as it lasts. On a lone
// core the second processor costs time, so there it gives way only while it [HasClients].
func RunBulk(work func()) {
	if runtime.NumCPU() == 1 && !HasClients() {
		work()
	} else {
		Run(work)
	}
}

// NoteClient says that a client has asked for something.
func NoteClient() { lastClient.Store(time.Now().Unix()) }

// HasClients reports whether one has in the last minute.
func HasClients() bool { return time.Now().Unix()-lastClient.Load() <= 60 }
