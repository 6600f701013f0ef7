package repair

import (
	"encoding/json"
	"errors"
	"io/fs"
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/store"
)

const (
	rebuildFile    = "rebuild"
	rebuildVersion = 1
	// maxRanges bounds pendingRebuild.Missed. Past it, ranges are merged, so
	// some blocks are read again.
	maxRanges = 1024
)

// A pendingRebuild is the progress of a rebuild of locators: the blocks whose
// heads the peer has yet to read. It is saved in the folder, so that a restart
// resumes it.
type pendingRebuild struct {
	Version int `json:"version"`
	// Shards are those in which the loss was seen. The peer rebuilds them even
	// if nearer peers join.
	Shards []item.Shard `json:"shards"`
	// Unread holds the blocks that this pass has yet to try, and Missed those that
	// it could not read. The ranges are taken in order, each from its newest block.
	Unread []store.Range `json:"unread"`
	Missed []store.Range `json:"missed"`
	// trying holds the blocks that have been taken, and are neither done nor missed.
	trying []uint64
}

func (d *pendingRebuild) clone() pendingRebuild {
	return pendingRebuild{Shards: slices.Clone(d.Shards), Unread: slices.Clone(d.Unread), Missed: slices.Clone(d.Missed), trying: d.trying}
}

// loadPendingRebuild returns the saved progress, which is empty if there is no
// file. known is false if the file is unreadable or invalid.
func loadPendingRebuild(folder disk.FS) (d pendingRebuild, known bool) {
	text, err := disk.ReadFile(folder, rebuildFile)
	if err != nil || json.Unmarshal(text, &d) != nil || d.Version != rebuildVersion || d.done() {
		return pendingRebuild{}, errors.Is(err, fs.ErrNotExist)
	}
	return d, true
}

// save writes the progress to the folder, or removes the file if the rebuild is
// done. It ignores errors, since an older record only repeats work.
func (d *pendingRebuild) save(folder disk.FS) {
	if d.Version = rebuildVersion; d.done() {
		_ = folder.Remove(rebuildFile)
	} else if text, err := json.Marshal(d); err == nil {
		_ = disk.Replace(folder, rebuildFile, text)
	}
}

func (d *pendingRebuild) done() bool { return len(d.Unread)+len(d.Missed)+len(d.trying) == 0 }

// beginPass schedules every block under below for reading. The blocks that are
// likely to be stored come first, from first downward.
func (d *pendingRebuild) beginPass(below uint64, likely store.Range, first uint64, shards []item.Shard) {
	d.Shards = slices.Compact(slices.Sorted(slices.Values(slices.Concat(d.Shards, shards))))
	edge := min(max(first+1, likely.From), likely.To)
	pass := []store.Range{{From: likely.From, To: edge}, {From: edge, To: likely.To}, {From: likely.To, To: below}, {From: 1, To: likely.From}}
	d.Unread, d.Missed = slices.DeleteFunc(pass, func(r store.Range) bool { return r.From >= r.To }), nil
}

// take removes up to count blocks from Unread. They stay pending until
// finishTaken is called.
func (d *pendingRebuild) take(count int) (blocks []uint64) {
	for len(blocks) < count && len(d.Unread) > 0 {
		r := &d.Unread[0]
		if r.From < r.To {
			r.To--
			blocks = append(blocks, r.To)
		}
		if r.From >= r.To {
			d.Unread = d.Unread[1:]
		}
	}
	d.trying = blocks
	return blocks
}

// finishTaken marks the blocks from take as done, except those passed to miss.
func (d *pendingRebuild) finishTaken() {
	if d.trying = nil; d.done() {
		d.Shards = nil
	}
}

// miss keeps a block for the next pass.
func (d *pendingRebuild) miss(block uint64) {
	if n := len(d.Missed); n >= maxRanges || n > 0 && d.Missed[n-1].From == block+1 {
		d.Missed[n-1] = store.Range{From: min(d.Missed[n-1].From, block), To: max(d.Missed[n-1].To, block+1)}
	} else {
		d.Missed = append(d.Missed, store.Range{From: block, To: block + 1})
	}
}

func (d *pendingRebuild) willTry(block uint64) bool {
	return covers(d.Unread, block) || slices.Contains(d.trying, block)
}

func covers(ranges []store.Range, block uint64) bool {
	return slices.ContainsFunc(ranges, func(r store.Range) bool { return r.Has(block) })
}

// retry puts the missed blocks first among the unread.
func (d *pendingRebuild) retry() { d.Unread, d.Missed = slices.Concat(d.Missed, d.Unread), nil }
