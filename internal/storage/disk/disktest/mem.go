// Package disktest has disks that lose power, fill up, fail and decay.
package disktest

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"

	"github.com/larchain/tracewell/internal/storage/disk"
)

// ErrPowerLost is the error of every use of a [Mem] after its PowerLoss.
var ErrPowerLost = errors.New("the disk has lost power")

// An Op names a method of [disk.FS], for a fault to choose by.
type Op string

// The operations.
const (
	Read     Op = "read"
	Write    Op = "write"
	Truncate Op = "truncate"
	Sync     Op = "sync"
	Rename   Op = "rename"
	Remove   Op = "remove"
	SyncDir  Op = "syncdir"
	Stat     Op = "stat" // Size, List, Probe and Uncache
)

// Changes reports whether the operation can change what is on the disk.
func (op Op) Changes() bool { return op != Read && op != Stat }

// A Mem is a [disk.FS] in memory that knows what has been synced.
//
// Like Linux, it gives up on the pages that a failed Sync should have saved.
// Reads still see them, but no later Sync saves one until it is written again.
// Like ext4, it does not even then if the page is new to the medium, unless it
// has first left the cache or been cut off.
type Mem struct {
	mu     sync.Mutex
	names  map[string]*file
	synced map[string]*file // names, as of the last SyncDir
	fault  func(Op, string) error
	size   int64 // of the device, or zero
}

type file struct {
	now, synced contents
	// abandoned is the file as it was when writing it back last failed, or passed over stuck pages.
	abandoned contents
	// stuck has the numbers of the pages that no Sync saves.
	stuck map[int]bool
	// unreported says that no Sync has told of a failure.
	unreported bool
}

// givenUp reports whether a page has not been written since it was abandoned.
func (f *file) givenUp(i int) bool {
	a, b := f.abandoned.page(i), f.now.page(i)
	return len(a) > 0 && len(b) > 0 && &a[0] == &b[0]
}

// writtenBack returns what the medium would hold once the dirty pages were on it.
func (f *file) writtenBack() contents {
	c := f.now.clone()
	for i := range min(len(f.abandoned.pages), len(c.pages)) {
		if f.stuck[i] || f.givenUp(i) {
			c.pages[i] = f.synced.page(i)
		}
	}
	c.resize(c.size)
	return c
}

// abandon gives up on the dirty pages.
func (f *file) abandon() {
	f.abandoned = f.now.clone()
	if f.stuck == nil {
		f.stuck = map[int]bool{}
	}
	for i, page := range f.now.pages {
		if page != nil && f.synced.page(i) == nil {
			f.stuck[i] = true
		}
	}
}

// uncache shows reads the medium in place of the pages that were given up on.
func (f *file) uncache() {
	for i := range min(len(f.abandoned.pages), len(f.now.pages)) {
		if f.givenUp(i) {
			f.now.pages[i] = f.synced.page(i)
			delete(f.stuck, i)
		}
	}
	f.now.resize(f.now.size)
}

// NewMem returns an empty disk.
func NewMem() *Mem { return &Mem{names: map[string]*file{}, synced: map[string]*file{}} }

// SetFault has fault called before every operation, which then fails with the
// error that it returns. A write that fails still lands its first half.
// fault must not use the disk. Nil removes it.
func (m *Mem) SetFault(fault func(op Op, name string) error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.fault = fault
}

// SetSize gives the device a size, past which writes fail with [disk.ErrFull].
func (m *Mem) SetSize(size int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.size = size
}

// FailWriteback gives up on every unsynced page, as when the kernel fails to
// write them in the background. The next Sync of each such file fails, once.
func (m *Mem) FailWriteback() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, f := range m.names {
		if !slices.EqualFunc(f.writtenBack().pages, f.synced.pages, slices.Equal) {
			f.abandon()
			f.unreported = true
		}
	}
}

// DropCaches makes reads see the medium in place of the pages that were given up on.
func (m *Mem) DropCaches() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, f := range m.names {
		f.uncache()
	}
}

// Clone returns a second disk in the same state, without the fault. It is what
// a process that was killed would leave. The two share unchanged pages.
func (m *Mem) Clone() *Mem {
	m.mu.Lock()
	defer m.mu.Unlock()
	copies := map[*file]*file{}
	clone := func(names map[string]*file) map[string]*file {
		names = maps.Clone(names)
		for name, f := range names {
			if copies[f] == nil {
				copies[f] = &file{f.now.clone(), f.synced, f.abandoned, maps.Clone(f.stuck), f.unreported}
			}
			names[name] = copies[f]
		}
		return names
	}
	return &Mem{names: clone(m.names), synced: clone(m.synced), size: m.size}
}

// PowerLoss ends m, and returns the disk as it comes back. If rng is nil,
// nothing that was not synced survives. Otherwise each unsynced name, size and
// page survives or not on its own.
func (m *Mem) PowerLoss(rng *rand.Rand) *Mem {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.fault = func(Op, string) error { return ErrPowerLost }
	survives := func() bool { return rng != nil && rng.IntN(2) == 0 }
	next := NewMem()
	next.size = m.size
	names := slices.AppendSeq(slices.Collect(maps.Keys(m.names)), maps.Keys(m.synced))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		f := m.synced[name]
		if survives() {
			f = m.names[name]
		}
		if f != nil {
			c := f.synced.mix(f.writtenBack(), survives)
			next.names[name] = &file{now: c.clone(), synced: c}
		}
	}
	next.synced = maps.Clone(next.names)
	return next
}

// Bytes returns the sum of the files' sizes.
func (m *Mem) Bytes() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.bytes()
}

func (m *Mem) bytes() (total int64) {
	for _, f := range m.names {
		total += f.now.size
	}
	return total
}

// Corrupt changes n bytes, each drawn evenly from all the bytes on the disk.
func (m *Mem) Corrupt(rng *rand.Rand, n int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	names, total := slices.Sorted(maps.Keys(m.names)), m.bytes()
	for ; n > 0 && total > 0; n-- {
		off, mask := rng.Int64N(total), byte(1+rng.IntN(255))
		for _, name := range names {
			f := m.names[name]
			if off < f.now.size {
				f.now.flip(off, mask)
				f.synced = f.synced.clone()
				f.synced.flip(off, mask)
				break
			}
			off -= f.now.size
		}
	}
}

// do runs an operation on a file that must exist, or on the folder if name is empty.
func (m *Mem) do(op Op, name string, run func(*file) error) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	err := m.faultFor(op, name)
	if err == nil && name != "" && m.names[name] == nil {
		err = fs.ErrNotExist
	}
	if err == nil {
		err = run(m.names[name])
	}
	return pathError(op, name, err)
}

func (m *Mem) faultFor(op Op, name string) error {
	if m.fault == nil {
		return nil
	}
	return m.fault(op, name)
}

func pathError(op Op, name string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: string(op), Path: name, Err: err}
}

// ReadAt implements [disk.FS].
func (m *Mem) ReadAt(name string, p []byte, off int64) error {
	return m.do(Read, name, func(f *file) error {
		if len(p) > 0 && off+int64(len(p)) > f.now.size {
			return io.ErrUnexpectedEOF
		}
		f.now.read(p, off)
		return nil
	})
}

// WriteAt implements [disk.FS].
func (m *Mem) WriteAt(name string, p []byte, off int64) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	err := m.faultFor(Write, name)
	if err != nil {
		p = p[:len(p)/2]
	}
	if m.names[name] == nil && off > 0 {
		return pathError(Write, name, cmp.Or(err, fs.ErrNotExist))
	} else if m.names[name] == nil {
		m.names[name] = &file{}
	}
	f := m.names[name]
	if growth := off + int64(len(p)) - f.now.size; m.size > 0 && growth > max(m.size-m.bytes(), 0) {
		return pathError(Write, name, disk.ErrFull)
	}
	f.now.write(p, off)
	return pathError(Write, name, err)
}

// Truncate implements [disk.FS].
func (m *Mem) Truncate(name string, size int64) error {
	return m.do(Truncate, name, func(f *file) error {
		f.now.resize(size)
		maps.DeleteFunc(f.stuck, func(i int, _ bool) bool { return i >= len(f.now.pages) })
		return nil
	})
}

// Sync implements [disk.FS].
func (m *Mem) Sync(name string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	f, err := m.names[name], m.faultFor(Sync, name)
	switch {
	case f == nil:
		err = cmp.Or(err, fs.ErrNotExist)
	case errors.Is(err, ErrPowerLost):
	case err != nil:
		f.abandon()
		f.unreported = false
	case f.unreported:
		f.unreported, err = false, syscall.EIO
	default:
		if f.synced = f.writtenBack(); len(f.stuck) > 0 {
			f.abandoned = f.now.clone()
		}
	}
	return pathError(Sync, name, err)
}

// Uncache implements [disk.FS].
func (m *Mem) Uncache(name string) error {
	return m.do(Stat, name, func(f *file) error {
		f.uncache()
		return nil
	})
}

// Rename implements [disk.FS].
func (m *Mem) Rename(from, to string) error {
	return m.do(Rename, from, func(f *file) error {
		delete(m.names, from)
		m.names[to] = f
		return nil
	})
}

// Remove implements [disk.FS].
func (m *Mem) Remove(name string) error {
	return m.do(Remove, name, func(*file) error {
		delete(m.names, name)
		return nil
	})
}

// SyncDir implements [disk.FS].
func (m *Mem) SyncDir() error {
	return m.do(SyncDir, "", func(*file) error {
		m.synced = maps.Clone(m.names)
		return nil
	})
}

// Size implements [disk.FS].
func (m *Mem) Size(name string) (size int64, err error) {
	err = m.do(Stat, name, func(f *file) error {
		size = f.now.size
		return nil
	})
	return size, err
}

// Walk implements [disk.FS].
func (m *Mem) Walk(visit func(name string, size int64)) error {
	return m.do(Stat, "", func(*file) error {
		for name, f := range m.names {
			visit(name, f.now.size)
		}
		return nil
	})
}

// Unit implements [disk.FS].
func (*Mem) Unit() int64 { return 4096 }

// Probe implements [disk.FS].
func (m *Mem) Probe() (available int64, err error) {
	err = m.do(Stat, "", func(*file) error {
		if available = disk.Unlimited; m.size > 0 {
			available = max(m.size-m.bytes(), 0)
		}
		if available == 0 {
			return disk.ErrFull
		}
		return nil
	})
	return available, err
}
