// Package disktest has disks that lose power, fill up, fail and decay.
package disktest

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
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
	Stat     Op = "stat" // Size and List
)

// Changes reports whether the operation can change what is on the disk.
func (op Op) Changes() bool { return op != Read && op != Stat }

// A Mem is a [disk.FS] in memory that knows what has been synced.
type Mem struct {
	mu     sync.Mutex
	names  map[string]*file
	synced map[string]*file // names, as of the last SyncDir
	fault  func(Op, string) error
}

type file struct{ now, synced contents }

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
				copies[f] = &file{f.now.clone(), f.synced}
			}
			names[name] = copies[f]
		}
		return names
	}
	return &Mem{names: clone(m.names), synced: clone(m.synced)}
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
	names := slices.AppendSeq(slices.Collect(maps.Keys(m.names)), maps.Keys(m.synced))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		f := m.synced[name]
		if survives() {
			f = m.names[name]
		}
		if f != nil {
			c := f.synced.mix(f.now, survives)
			next.names[name] = &file{c.clone(), c}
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
	if m.names[name] == nil {
		m.names[name] = &file{}
	}
	m.names[name].now.write(p, off)
	return pathError(Write, name, err)
}

// Truncate implements [disk.FS].
func (m *Mem) Truncate(name string, size int64) error {
	return m.do(Truncate, name, func(f *file) error {
		f.now.resize(size)
		return nil
	})
}

// Sync implements [disk.FS].
func (m *Mem) Sync(name string) error {
	return m.do(Sync, name, func(f *file) error {
		f.synced = f.now.clone()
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

// List implements [disk.FS].
func (m *Mem) List() (map[string]int64, error) {
	sizes := map[string]int64{}
	err := m.do(Stat, "", func(*file) error {
		for name, f := range m.names {
			sizes[name] = f.now.size
		}
		return nil
	})
	return sizes, err
}
