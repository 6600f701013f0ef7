package disk

import (
	"fmt"
	"sync"
)

const (
	// blockSize is the unit in which common file systems hand out room.
	blockSize = 4096
	// entrySize covers a file's share of the folder's own blocks.
	entrySize = 128
)

// Cost returns the room that a [Quota] charges for a file of this size: no
// less than either ls or du would show.
func Cost(size int64) int64 { return (size+blockSize-1)/blockSize*blockSize + entrySize }

// A Quota is an [FS] that refuses, with [ErrFull], any write that would take
// its folder past a capacity. All of the folder's writers must go through it,
// and no two may change the same file at once.
type Quota struct {
	FS
	capacity int64

	mu    sync.Mutex
	sizes map[string]int64
	used  int64
	// ceiling is the capacity, once the folder has been within it.
	ceiling int64
	waived  bool
}

// NewQuota caps fsys. A folder that is over capacity already may not pass its
// present size while its owner rewrites files to shrink it.
func NewQuota(fsys FS, capacity int64) (*Quota, error) {
	sizes, err := fsys.List()
	if err != nil {
		return nil, err
	}
	q := &Quota{FS: fsys, capacity: capacity, sizes: sizes, used: blockSize}
	for _, size := range sizes {
		q.used += Cost(size)
	}
	q.ceiling = q.used
	return q, nil
}

// Capacity returns the cap, in bytes.
func (q *Quota) Capacity() int64 { return q.capacity }

// Used returns the room that the folder takes.
func (q *Quota) Used() int64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.used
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
		q.waived, q.ceiling = false, max(q.ceiling, q.used)
	}
}

// WriteAt implements [FS].
func (q *Quota) WriteAt(name string, p []byte, off int64) error {
	if err := q.grow(name, off+int64(len(p))); err != nil {
		return err
	}
	// A write that fails stays charged, since some of it may have landed.
	return q.FS.WriteAt(name, p, off)
}

func (q *Quota) grow(name string, size int64) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	more := Cost(size)
	if old, ok := q.sizes[name]; ok {
		if size <= old {
			return nil
		}
		more -= Cost(old)
	}
	if q.used <= q.capacity {
		q.ceiling = q.capacity
	}
	if more > 0 && !q.waived && q.used+more > q.ceiling {
		return fmt.Errorf("%w: %s would take the folder past its %v", ErrFull, name, Bytes(q.capacity))
	}
	q.used += more
	q.sizes[name] = size
	return nil
}

// Truncate implements [FS].
func (q *Quota) Truncate(name string, size int64) error {
	if err := q.FS.Truncate(name, size); err != nil {
		return err
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.release(name)
	q.sizes[name] = size
	q.used += Cost(size)
	return nil
}

// Rename implements [FS].
func (q *Quota) Rename(from, to string) error {
	if err := q.FS.Rename(from, to); err != nil {
		return err
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.release(to)
	q.sizes[to] = q.sizes[from]
	delete(q.sizes, from)
	return nil
}

// Remove implements [FS].
func (q *Quota) Remove(name string) error {
	err := q.FS.Remove(name)
	if IgnoreMissing(err) == nil {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.release(name)
	}
	return err
}

func (q *Quota) release(name string) {
	if size, ok := q.sizes[name]; ok {
		q.used -= Cost(size)
		delete(q.sizes, name)
	}
}
