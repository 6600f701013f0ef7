package disk

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"io/fs"
	"sync"
)

const (
	// blockSize is the least [FS.Unit], and the usual one.
	blockSize = 4096
	// entrySize covers a file's share of the folder's own blocks. On exFAT, a name of 60 characters takes all of it.
	entrySize = 192

	// fewFiles covers those that are made or removed while the device is probed.
	fewFiles      = 8
	plentyOfFiles = 1 << 15
)

// A Quota is an [FS] that refuses, with [ErrFull], any write that would take
// its folder past a capacity. All of the folder's writers must go through it,
// and no two may change the same file at once. So it also knows whether the
// disk has failed any of them.
type Quota struct {
	FS
	timed    *Timed
	capacity int64

	mu    sync.Mutex
	files ledger
	used  int64
	// stretch is the room that is allowed beyond the capacity.
	stretch int64
	waived  bool
	// device is the size at which the folder would fill its device, as of the last Probe.
	device int64
	// spareFiles is how many more files the device has inodes for, and countSpare how many it had at the last Probe.
	spareFiles int64
	countSpare func() int64
	// ranOutAt is how many files the folder needed when they ran out, or zero once others have freed clearly more than that.
	// Meanwhile each spare one counts for one unit of room, or every drop would seem to free the whole capacity.
	ranOutAt int64
	fault    error
}

// NewQuota caps fsys, which may be over the capacity already.
func NewQuota(fsys FS, capacity int64) (*Quota, error) {
	timed := NewTimed(fsys)
	q := &Quota{FS: timed, timed: timed, capacity: capacity, files: ledger{seed: maphash.MakeSeed()}, used: fsys.Unit(), device: Unlimited}
	q.spareFiles, q.countSpare = Unlimited, func() int64 { return Unlimited }
	if counting, ok := fsys.(interface{ SpareFiles() int64 }); ok {
		q.countSpare = counting.SpareFiles
	}
	if err := fsys.Walk(func(name string, size int64) { q.charge(name, q.Cost(size)) }); err != nil {
		return nil, err
	}
	_, _ = q.Probe() // A folder that fails here has a Fault, and can still be read.
	return q, nil
}

// Cost returns the room that is charged for a file of this size: no less than either ls or du would show.
func (q *Quota) Cost(size int64) int64 {
	unit := q.Unit()
	return (size+unit-1)/unit*unit + entrySize
}

// Capacity returns the cap, in bytes.
func (q *Quota) Capacity() int64 { return q.capacity }

// Usable returns the capacity, or as much of it as the device has room for.
func (q *Quota) Usable() int64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.ranOutAt > 0 {
		return min(q.capacity, q.device, q.used+max(q.spareFiles, 0)*q.Unit())
	}
	return min(q.capacity, q.device)
}

// AdmitFiles gives [ErrFull] unless the device has room for so many more files.
func (q *Quota) AdmitFiles(count int) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	if count == 0 || int64(count) <= q.spareFiles {
		return nil
	}
	q.ranOutAt = max(q.ranOutAt, q.files.count()+int64(count))
	return fmt.Errorf("%w: the device has too few free inodes", ErrFull)
}

// Fault returns the disk's last failure to change or probe the folder, until
// ClearFault is called; or [ErrStalled] while that lasts.
func (q *Quota) Fault() error {
	q.mu.Lock()
	defer q.mu.Unlock()
	return cmp.Or(q.timed.Stalled(), q.fault)
}

// ClearFault is for whoever has seen the disk work again.
func (q *Quota) ClearFault() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.fault = nil
}

// watch keeps the error of a call to the disk for Fault, unless that is only of a missing file.
func (q *Quota) watch(err error) error {
	if IgnoreMissing(err) != nil {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.fault = err
	}
	return err
}

// Probe implements [FS].
func (q *Quota) Probe() (available int64, err error) {
	available, err = q.FS.Probe()
	if q.watch(err) == nil || errors.Is(err, ErrFull) {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.device, q.spareFiles = q.used+available, q.countSpare()
		if own := q.files.count(); q.spareFiles == 0 {
			q.ranOutAt = max(q.ranOutAt, own+1)
		} else if own+q.spareFiles >= q.ranOutAt+q.ranOutAt/32+fewFiles || q.spareFiles >= plentyOfFiles {
			q.ranOutAt = 0
		}
	}
	return available, err
}

// Sync implements [FS].
func (q *Quota) Sync(name string) error { return q.watch(q.FS.Sync(name)) }

// SyncDir implements [FS].
func (q *Quota) SyncDir() error { return q.watch(q.FS.SyncDir()) }

// Used returns the room that the folder takes.
func (q *Quota) Used() int64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.used
}

// Notice charges for a file that another program has put in the folder, even past the capacity.
func (q *Quota) Notice(name string, size int64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.charge(name, q.Cost(size))
}

// Waive refuses no write until end is called. It is for finishing writes that
// were admitted under an earlier capacity, before anything else writes.
func (q *Quota) Waive() (end func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waived = true
	return func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.waived = false
	}
}

// Stretch allows so many bytes beyond the capacity, for a folder that needs room to shrink in.
func (q *Quota) Stretch(extra int64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.stretch = extra
}

// WriteAt implements [FS].
func (q *Quota) WriteAt(name string, p []byte, off int64) error {
	if err := q.grow(name, off+int64(len(p))); err != nil {
		return err
	}
	// A write that fails stays charged, since some of it may have landed.
	err := q.watch(q.FS.WriteAt(name, p, off))
	if errors.Is(err, fs.ErrNotExist) {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.charge(name, 0)
	}
	return err
}

func (q *Quota) grow(name string, size int64) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	more := q.Cost(size) - q.files.cost(name)
	if more <= 0 {
		return nil
	}
	if !q.waived && q.used+more > q.capacity+q.stretch {
		return fmt.Errorf("%w: %s would take the folder past its %v", ErrFull, name, Bytes(q.capacity))
	}
	q.charge(name, q.Cost(size))
	return nil
}

// Truncate implements [FS].
func (q *Quota) Truncate(name string, size int64) error {
	if err := q.watch(q.FS.Truncate(name, size)); err != nil {
		return err
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.charge(name, q.Cost(size))
	return nil
}

// Rename implements [FS].
func (q *Quota) Rename(from, to string) error {
	if err := q.watch(q.FS.Rename(from, to)); err != nil {
		return err
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	cost := q.files.cost(from)
	q.charge(from, 0)
	q.charge(to, cost)
	return nil
}

// Remove implements [FS].
func (q *Quota) Remove(name string) error {
	err := q.watch(q.FS.Remove(name))
	if IgnoreMissing(err) == nil {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.charge(name, 0)
	}
	return err
}

// charge sets the [Quota.Cost] of a file, which is zero if there is none.
func (q *Quota) charge(name string, cost int64) {
	old := q.files.cost(name)
	q.used, q.spareFiles = q.used+cost-old, q.spareFiles+min(old, 1)-min(cost, 1)
	q.files.set(name, cost)
}
