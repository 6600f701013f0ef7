// Package indexer builds a chain's index from replays, for attesters and for the node, and gathers the attesters' signatures on it.
package indexer

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/base/pipeline"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/indexdisk"
)

// A Replay returns a block's header, and the hashes and executions that follow from that header. The header need not be proved.
type Replay func(ctx context.Context, block uint64) (larchain.Header, []larchain.Hash, []*vm.Execution, error)

// MaxReplays is the most calls of a [Replay] that are under way at once.
const MaxReplays = 12

// A Builder keeps the index of one history in a folder. What is damaged, or of another history, it builds again.
// One goroutine may call [Builder.Extend], while any others read.
type Builder struct {
	folder disk.FS
	files  *indexdisk.Builder
	// proved is how many first blocks are linked by their parents' hashes to a block that a caller has vouched for.
	proved atomic.Uint64
	// damaged is a table that could not be read, or nil.
	damaged atomic.Pointer[index.Table]
	// tried is the last run of blocks that was begun.
	tried blockset.Range
}

// Files returns the view through which an index shares a folder with files that matter more.
func Files(folder disk.FS) *disk.Spare { return disk.NewSpare(folder, indexdisk.FilePrefix) }

// Open carries on with the index in a folder, or starts one. None of it counts until [Builder.Extend] has reached it.
// One that cannot be written still opens, and that call reports it.
func Open(fsys disk.FS) (*Builder, error) {
	files, err := indexdisk.Open(fsys)
	if errors.Is(err, indexdisk.ErrDamaged) {
		files, err = indexdisk.Restart(fsys)
	}
	if files == nil {
		return nil, err
	}
	return &Builder{folder: fsys, files: files}, nil
}

// Size returns the number of blocks whose tables are durable, and known to be of the caller's history.
func (b *Builder) Size() uint64 { return b.proved.Load() }

// Extend indexes the first size blocks of the history in which the last of them has the given hash. It may be called again after any error.
func (b *Builder) Extend(ctx context.Context, size uint64, last larchain.Hash, replay Replay) error {
	if t := b.damaged.Swap(nil); t != nil {
		if err := b.cut(t.First()); err != nil {
			return err
		}
	}
	err := b.extend(ctx, size, last, replay)
	switch built := b.files.Size(); {
	case err == nil:
		b.proved.Store(max(b.Size(), size))
		return nil
	case errors.Is(err, indexdisk.ErrDamaged):
		// Files that have only lost their ends keep the rest.
		if failed := b.cut(built); b.files.Size() < built {
			return errors.Join(err, failed)
		}
		return errors.Join(err, b.cut(0))
	case errors.Is(err, history.ErrConflict):
		// Nothing says where the two histories part, so each attempt goes back an epoch.
		built = min(built, size)
		return errors.Join(err, b.cut(max(b.Size(), built-min(built, history.EpochSize))))
	default:
		return errors.Join(err, b.cut(built))
	}
}

func (b *Builder) cut(size uint64) error {
	b.proved.Store(min(b.Size(), size))
	err := b.files.Truncate(size)
	b.proved.Store(min(b.Size(), b.files.Size()))
	return err
}

func (b *Builder) extend(ctx context.Context, size uint64, last larchain.Hash, replay Replay) error {
	for built := b.files.Size(); built < size; built = b.files.Size() {
		if err := b.add(ctx, blockset.Range{From: built, To: min(size, built+history.EpochSize)}, replay); err != nil {
			return err
		}
	}
	hash, err := b.lastHash(size)
	if err == nil && hash != last {
		return fmt.Errorf("%w: the index was built from another block %d", history.ErrConflict, size-1)
	}
	return err
}

// lastHash returns that of the last among some first blocks of the index, or zero if there are none.
func (b *Builder) lastHash(size uint64) (larchain.Hash, error) {
	if size == 0 {
		return larchain.Hash{}, nil
	}
	s, err := b.files.Statement(index.Table{Number: size - 1})
	return s.LastHash, err
}

// add replays the next blocks side by side, and commits them.
func (b *Builder) add(ctx context.Context, blocks blockset.Range, replay Replay) error {
	// A failed write loses the whole run, so it is not replayed again for a disk that would fail it again.
	if spare, ok := b.folder.(*disk.Spare); ok && b.tried.To > 0 && b.tried.From == blocks.From {
		if err := spare.Shortage(); err != nil {
			return err
		}
	}
	b.tried = blocks
	parent, err := b.lastHash(blocks.From)
	if err != nil {
		return err
	}
	type noted struct {
		header larchain.Header
		notes  []index.Note
		err    error
	}
	note := func(ctx context.Context, block uint64) (n noted) {
		header, hashes, executions, err := replay(ctx, block)
		if n.header, n.err = header, err; err == nil {
			n.notes, n.err = chainindex.Notes(header, hashes, executions)
		}
		return n
	}
	next := blocks.From
	// Half the cores stay free for checkpoints and bundles.
	for n := range pipeline.Map(ctx, blockset.Of(blocks).Values(), min(max(runtime.GOMAXPROCS(0)/2, 2), MaxReplays), note) {
		if n.err != nil {
			return errors.Join(n.err, b.files.Commit())
		}
		if n.header.Number != next || next > 0 && n.header.ParentHash != parent {
			return fmt.Errorf("%w: block %d does not follow the one before it in the index", history.ErrConflict, next)
		}
		parent = n.header.Hash()
		if err := b.files.Add(ctx, next, parent, n.notes); err != nil {
			return err
		}
		next++
	}
	return errors.Join(b.files.Commit(), ctx.Err())
}

// statement returns what attesters sign about a table, if it is among the first [Builder.Size] blocks.
func (b *Builder) statement(t index.Table) (index.Statement, error) {
	if t.Last() >= b.Size() {
		return index.Statement{}, fmt.Errorf("%w: the %v is not built yet", history.ErrBehind, t)
	}
	s, err := b.files.Statement(t)
	return s, b.noteDamage(t, err)
}

// noteDamage returns the error of reading a table. If that shows damage, the next [Builder.Extend] mends it.
func (b *Builder) noteDamage(t index.Table, err error) error {
	if errors.Is(err, indexdisk.ErrDamaged) {
		b.damaged.Store(&t)
	}
	return err
}
