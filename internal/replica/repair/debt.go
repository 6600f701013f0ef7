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
	debtFile    = "rebuild"
	debtVersion = 1
	// maxRanges bounds the record. Past it, blocks between the missed are read again.
	maxRanges = 1024
)

// A debt is the blocks whose heads a peer has yet to read, since it found a locator lost.
type debt struct {
	Version int `json:"version"`
	// Shards are those in which the loss was seen. They stay the peer's concern, whoever joins.
	Shards []item.Shard `json:"shards"`
	// Unread holds the blocks that this pass has yet to try, and Missed those that
	// it could not read. The ranges are taken in order, each from its newest block.
	Unread []store.Range `json:"unread"`
	Missed []store.Range `json:"missed"`
	// trying holds the blocks that have been taken, and are neither done nor missed.
	trying []uint64
}

func (d *debt) clone() debt {
	return debt{Shards: slices.Clone(d.Shards), Unread: slices.Clone(d.Unread), Missed: slices.Clone(d.Missed), trying: d.trying}
}

// loadDebt returns the debt in a folder, and whether it could tell.
func loadDebt(folder disk.FS) (d debt, known bool) {
	text, err := disk.ReadFile(folder, debtFile)
	if err != nil || json.Unmarshal(text, &d) != nil || d.Version != debtVersion || d.paid() {
		return debt{}, errors.Is(err, fs.ErrNotExist)
	}
	return d, true
}

// save may fail with the disk. The record there is then an older one, which only repeats work.
func (d *debt) save(folder disk.FS) {
	if d.Version = debtVersion; d.paid() {
		_ = folder.Remove(debtFile)
	} else if text, err := json.Marshal(d); err == nil {
		_ = disk.Replace(folder, debtFile, text)
	}
}

func (d *debt) paid() bool { return len(d.Unread)+len(d.Missed)+len(d.trying) == 0 }

// oweAll begins a pass over every block under a horizon. Those that are likely to be stored come first, from a block downward.
func (d *debt) oweAll(below uint64, likely store.Range, first uint64, shards []item.Shard) {
	d.Shards = slices.Compact(slices.Sorted(slices.Values(slices.Concat(d.Shards, shards))))
	edge := min(max(first+1, likely.From), likely.To)
	pass := []store.Range{{From: likely.From, To: edge}, {From: edge, To: likely.To}, {From: likely.To, To: below}, {From: 1, To: likely.From}}
	d.Unread, d.Missed = slices.DeleteFunc(pass, func(r store.Range) bool { return r.From >= r.To }), nil
}

// take removes up to so many blocks from the unread. They are owed until tried is called.
func (d *debt) take(count int) (blocks []uint64) {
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

// tried is done with the blocks that were taken, but for those that have been missed.
func (d *debt) tried() {
	if d.trying = nil; d.paid() {
		d.Shards = nil
	}
}

// miss keeps a block for the next pass.
func (d *debt) miss(block uint64) {
	if n := len(d.Missed); n >= maxRanges || n > 0 && d.Missed[n-1].From == block+1 {
		d.Missed[n-1] = store.Range{From: min(d.Missed[n-1].From, block), To: max(d.Missed[n-1].To, block+1)}
	} else {
		d.Missed = append(d.Missed, store.Range{From: block, To: block + 1})
	}
}

func (d *debt) willTry(block uint64) bool {
	return covers(d.Unread, block) || slices.Contains(d.trying, block)
}

func covers(ranges []store.Range, block uint64) bool {
	return slices.ContainsFunc(ranges, func(r store.Range) bool { return r.Has(block) })
}

// retry puts the missed blocks first among the unread.
func (d *debt) retry() { d.Unread, d.Missed = slices.Concat(d.Missed, d.Unread), nil }
