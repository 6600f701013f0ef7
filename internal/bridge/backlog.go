package bridge

import (
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/blockset"
)

// A backlog is read in stretches from the newest back, but each stretch rises,
// since an archive node makes a block's state from that of the one before. Their
// length doubles from tipDepth. At maxStretch the jumps back cost a few percent.
const maxStretch = 2048

// A backlog is the blocks that wait to be read. It is safe for concurrent use.
type backlog struct {
	added chan struct{} // is signalled by add
	// runLength is a power of two. No run that is taken goes across a multiple of it.
	runLength uint64

	mu      sync.Mutex
	blocks  blockset.Set
	stretch uint64
	out     int // runs that have been taken, and not yet ended
}

func newBacklog(runLength uint64, blocks blockset.Set) *backlog {
	b := &backlog{added: make(chan struct{}, 1), runLength: runLength}
	b.add(blocks)
	return b
}

// add enters blocks, which go before all older ones that have not been taken.
func (b *backlog) add(blocks blockset.Set) {
	if len(blocks) == 0 {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.blocks, b.stretch = b.blocks.Union(blocks), tipDepth
	beat.Signal(b.added)
}

// take removes the next run within some blocks, if there is one.
func (b *backlog) take(within blockset.Range) (run blockset.Range, ok bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	mine := b.blocks.Within(within)
	if len(mine) == 0 {
		return run, false
	}
	if run = mine[len(mine)-1]; run.Len() > b.stretch {
		run.From, b.stretch = max(run.From, (run.To-b.stretch)&-b.runLength), min(2*b.stretch, maxStretch)
	}
	run.To = min(run.To, run.From&-b.runLength+b.runLength)
	b.blocks, b.out = b.blocks.Minus(blockset.Set{run}), b.out+1
	return run, true
}

// end follows each take. It puts back a run that has not been read.
func (b *backlog) end(run blockset.Range, read bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.out--; !read {
		b.blocks.Add(run)
	}
}

// left returns the blocks that have not been taken, and whether every block has been read.
func (b *backlog) left() (blocks blockset.Set, done bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.blocks), len(b.blocks)+b.out == 0
}
