// Package indexdisk builds a chain's index in a folder, and reads its pages back.
//
// Each level has two files, which only grow. One has the entries of its tables in order,
// and the other a record of fixed size for each table. A third file says how many
// blocks are durable, and all past those is cut off when the folder is opened. The files
// follow from the blocks alone, so two builders write the same bytes.
//
// Entries are kept whole, even in a row that overflows, so a table is merged from its children with no replay.
package indexdisk

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"sort"
	"sync/atomic"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// FilePrefix begins the name of each of an index's files.
const FilePrefix = "index-"

const (
	sizeFile = FilePrefix + "size"
	version  = 1
)

var (
	// ErrDamaged marks files that are not as they were written. The index follows from the chain, so it can be built again.
	ErrDamaged = errors.New("the index's files are damaged")
	// ErrNotBuilt marks a table whose last block is not yet committed.
	ErrNotBuilt = errors.New("the table is not built yet")
)

// A Builder keeps the index of a chain from block 0 on. One goroutine may call
// [Builder.Add], [Builder.Commit] and [Builder.Truncate], while any others read committed tables.
//
// Its memory does not depend on the blocks. Most of it is the tree of a table of the top level: 19 MB, while that is merged.
type Builder struct {
	fs        disk.FS
	committed atomic.Uint64
	added     uint64
	levels    [index.Levels]levelWriter
	failed    error
}

// Open carries on with the index in a folder, or starts one.
func Open(fsys disk.FS) (*Builder, error) {
	b, err := Inspect(fsys)
	if err != nil {
		return nil, err
	}
	return b, b.Truncate(b.Size())
}

// Restart starts an index in place of whatever one a folder has.
func Restart(fsys disk.FS) (*Builder, error) {
	b := &Builder{fs: fsys, failed: errReadOnly}
	return b, b.Truncate(0)
}

// Inspect opens an index only to read it, and changes nothing in the folder.
func Inspect(fsys disk.FS) (*Builder, error) {
	size, err := readSize(fsys)
	if err != nil {
		return nil, err
	}
	b := &Builder{fs: fsys, failed: errReadOnly}
	b.committed.Store(size)
	return b, nil
}

var errReadOnly = errors.New("the index is open only for reading")

// Truncate drops all but some first blocks, any that are not committed, and any whose files have lost their ends. It clears an earlier failure.
func (b *Builder) Truncate(size uint64) error {
	size, err := covered(b.fs, min(size, b.Size()))
	if err == nil && (size != b.added || b.failed != nil) {
		err = b.cutFiles(size)
	}
	b.failed = err
	return err
}

// cutFiles saves the size last, since that needs room.
func (b *Builder) cutFiles(size uint64) error {
	b.added, b.levels = size, [index.Levels]levelWriter{}
	b.committed.Store(size)
	for l := range index.Level(index.Levels) {
		if err := b.levels[l].open(b.fs, l, l.Tables(size)); err != nil {
			return err
		}
	}
	// Even if it is the same: what a killed process left may be readable, and still not survive a power loss.
	return b.saveSize()
}

// covered returns how many of some first blocks the files reach.
func covered(fsys disk.FS, size uint64) (_ uint64, failed error) {
	lacks := func(size uint64) bool {
		for l := range index.Level(index.Levels) {
			if _, err := entriesEnd(fsys, l, l.Tables(size)); err != nil {
				if !errors.Is(err, ErrDamaged) {
					failed = err
				}
				return true
			}
		}
		return false
	}
	if lacks(size) {
		size = uint64(sort.Search(int(size), func(n int) bool { return lacks(uint64(n) + 1) }))
	}
	return size, failed
}

func (b *Builder) saveSize() error {
	return disk.Replace(b.fs, sizeFile, codec.Seal(binary.AppendUvarint([]byte{version}, b.added)))
}

func readSize(fsys disk.FS) (uint64, error) {
	data, err := disk.ReadFile(fsys, sizeFile)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, damageIn(sizeFile, err)
	}
	r := codec.Unseal(data)
	if v := r.Uvarint(); r.Err() == nil && v != version {
		return 0, fmt.Errorf("the index has version %d, and this program reads version %d", v, version)
	}
	size := r.Uvarint()
	if r.Finish() != nil || size > index.MaxBlocks {
		return 0, fmt.Errorf("%w: %s", ErrDamaged, sizeFile)
	}
	return size, nil
}

// Size returns the number of blocks that are committed.
func (b *Builder) Size() uint64 { return b.committed.Load() }

// Add adds the next block, and merges each table that ends with it. It reorders the notes.
// After an error from Add or Commit, only [Builder.Truncate] works.
func (b *Builder) Add(ctx context.Context, block uint64, hash [32]byte, notes []index.Note) error {
	if b.failed != nil {
		return b.failed
	}
	if block != b.added {
		return fmt.Errorf("the index needs block %d next, not %d", b.added, block)
	}
	b.failed = b.add(ctx, hash, notes)
	return b.failed
}

func (b *Builder) add(ctx context.Context, hash [32]byte, notes []index.Note) error {
	w := &b.levels[0]
	for e := range index.Entries(notes) {
		w.add(e)
	}
	err := w.finish(hash)
	b.added++
	for l := index.Level(1); err == nil && l < index.Levels && b.added%l.Blocks() == 0; l++ {
		t := index.Table{Level: l, Number: l.Tables(b.added) - 1}
		if err = b.merge(ctx, t); err == nil {
			err = b.levels[l].finish(hash)
		}
	}
	if err != nil {
		return fmt.Errorf("indexing block %d: %w", b.added-1, err)
	}
	return nil
}

// Commit makes the blocks that were added durable, and their tables readable.
func (b *Builder) Commit() error {
	if b.failed == nil {
		b.failed = b.commit()
	}
	return b.failed
}

func (b *Builder) commit() error {
	for l := range b.levels {
		if err := b.levels[l].sync(); err != nil {
			return err
		}
	}
	// The files must be there before the size that counts on them.
	if err := b.fs.SyncDir(); err != nil {
		return err
	}
	if err := b.saveSize(); err != nil {
		return err
	}
	b.committed.Store(b.added)
	return nil
}
