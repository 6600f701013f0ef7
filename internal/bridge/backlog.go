package bridge

import (
	"sync"

	"github.com/larchain/tracewell/internal/base/beat"
)

// A backlog is read in stretches from the newest back, but each stretch rises,
// since an archive node makes a block's state from that of the one before. Their
// length doubles from tipDepth. At maxStretch the jumps back cost a few percent.
const maxStretch = 2048

// A backlog is the blocks that wait for the backfill. It is safe for concurrent use.
type backlog struct {
	added chan struct{} // is signalled by add

	mu      sync.Mutex
	blocks  Ranges
	current [2]uint64 // what is left of a stretch: its next block, and the one after its last
	stretch uint64
}

func newBacklog() *backlog { return &backlog{added: make(chan struct{}, 1)} }

// add enters blocks, which go before all older ones that have not been taken.
func (b *backlog) add(blocks Ranges) {
	if len(blocks) == 0 {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if next, end := b.current[0], b.current[1]; next < end {
		b.blocks.addRun(next, end-1)
	}
	for _, run := range blocks {
		b.blocks.addRun(run[0], run[1])
	}
	b.current, b.stretch = [2]uint64{}, tipDepth
	beat.Signal(b.added)
}

// take removes the next block, if there is one.
func (b *backlog) take() (uint64, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.current[0] == b.current[1] {
		if len(b.blocks) == 0 {
			return 0, false
		}
		run := &b.blocks[len(b.blocks)-1]
		first := run[1] - min(run[1]-run[0], b.stretch-1)
		b.current, b.stretch = [2]uint64{first, run[1] + 1}, min(2*b.stretch, maxStretch)
		if run[1] = first - 1; first == run[0] {
			b.blocks = b.blocks[:len(b.blocks)-1]
		}
	}
	b.current[0]++
	return b.current[0] - 1, true
}

// drain takes and yields blocks until there are none.
func (b *backlog) drain(yield func(uint64) bool) {
	for {
		if block, ok := b.take(); !ok || !yield(block) {
			return
		}
	}
}
