package bridge

import (
	"sync"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/blockset"
)

// A backlog is read in stretches from the newest back, but each stretch rises,
// since an archive node makes a block's state from that of the one before. Their
// length doubles from tipDepth. At maxStretch the jumps back cost a few percent.
const maxStretch = 2048

// A backlog is the blocks that wait for the backfill. It is safe for concurrent use.
type backlog struct {
	added chan struct{} // is signalled by add

	mu      sync.Mutex
	blocks  blockset.Set
	current blockset.Range // what is left of a stretch
	stretch uint64
}

func newBacklog() *backlog { return &backlog{added: make(chan struct{}, 1)} }

// add enters blocks, which go before all older ones that have not been taken.
func (b *backlog) add(blocks blockset.Set) {
	if len(blocks) == 0 {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.blocks.Add(b.current)
	b.blocks, b.current, b.stretch = b.blocks.Union(blocks), blockset.Range{}, tipDepth
	beat.Signal(b.added)
}

// take removes the next block, if there is one.
func (b *backlog) take() (uint64, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.current.Len() == 0 {
		if len(b.blocks) == 0 {
			return 0, false
		}
		run := b.blocks[len(b.blocks)-1]
		b.current, b.stretch = blockset.Range{From: run.To - min(run.Len(), b.stretch), To: run.To}, min(2*b.stretch, maxStretch)
		b.blocks = b.blocks.Minus(blockset.Of(b.current))
	}
	b.current.From++
	return b.current.From - 1, true
}

// drain takes and yields blocks until there are none.
func (b *backlog) drain(yield func(uint64) bool) {
	for {
		if block, ok := b.take(); !ok || !yield(block) {
			return
		}
	}
}
