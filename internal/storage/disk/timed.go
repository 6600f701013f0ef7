package disk

import (
	"errors"
	"slices"
	"sync"
	"time"
)

// stallTime is twice as long as Linux waits for a disk before it resets it.
const stallTime = time.Minute

// ErrStalled says that the disk has neither done nor refused what it was asked.
var ErrStalled = errors.New("the disk has not answered for over a minute")

// A Timed is an [FS] that knows when a call hangs. It times each by itself, since one file
// can hang while the others answer, and leaves out the time for which the process is paused.
type Timed struct {
	fsys FS

	mu sync.Mutex
	// seconds goes up while calls are open. A pause of any length adds one.
	seconds int
	ticking bool
	calls   []int // the second in which each open one began, in order
}

// NewTimed times the calls to fsys.
func NewTimed(fsys FS) *Timed { return &Timed{fsys: fsys} }

// Stalled returns [ErrStalled] while any call has waited too long, and otherwise nil.
func (t *Timed) Stalled() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.calls) > 0 && time.Duration(t.seconds-t.calls[0])*time.Second > stallTime {
		return ErrStalled
	}
	return nil
}

func (t *Timed) begin() (began int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.ticking {
		t.ticking = true
		time.AfterFunc(time.Second, t.tick)
	}
	t.calls = append(t.calls, t.seconds)
	return t.seconds
}

func (t *Timed) tick() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ticking = len(t.calls) > 0; t.ticking {
		t.seconds++
		time.AfterFunc(time.Second, t.tick)
	}
}

func (t *Timed) end(began int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := slices.Index(t.calls, began)
	t.calls = slices.Delete(t.calls, i, i+1)
}

// ReadAt implements [FS].
func (t *Timed) ReadAt(name string, p []byte, off int64) error {
	defer t.end(t.begin())
	return t.fsys.ReadAt(name, p, off)
}

// WriteAt implements [FS].
func (t *Timed) WriteAt(name string, p []byte, off int64) error {
	defer t.end(t.begin())
	return t.fsys.WriteAt(name, p, off)
}

// Truncate implements [FS].
func (t *Timed) Truncate(name string, size int64) error {
	defer t.end(t.begin())
	return t.fsys.Truncate(name, size)
}

// Sync implements [FS].
func (t *Timed) Sync(name string) error {
	defer t.end(t.begin())
	return t.fsys.Sync(name)
}

// Uncache implements [FS].
func (t *Timed) Uncache(name string) error {
	defer t.end(t.begin())
	return t.fsys.Uncache(name)
}

// Rename implements [FS].
func (t *Timed) Rename(from, to string) error {
	defer t.end(t.begin())
	return t.fsys.Rename(from, to)
}

// Remove implements [FS].
func (t *Timed) Remove(name string) error {
	defer t.end(t.begin())
	return t.fsys.Remove(name)
}

// SyncDir implements [FS].
func (t *Timed) SyncDir() error {
	defer t.end(t.begin())
	return t.fsys.SyncDir()
}

// Size implements [FS].
func (t *Timed) Size(name string) (int64, error) {
	defer t.end(t.begin())
	return t.fsys.Size(name)
}

// Walk implements [FS]. It times the wait for each file, since a folder may have very many.
func (t *Timed) Walk(visit func(name string, size int64)) error {
	call := t.begin()
	defer func() { t.end(call) }()
	return t.fsys.Walk(func(name string, size int64) {
		t.end(call)
		call = t.begin()
		visit(name, size)
	})
}

// Probe implements [FS].
func (t *Timed) Probe() (available int64, err error) {
	defer t.end(t.begin())
	return t.fsys.Probe()
}

// Unit implements [FS].
func (t *Timed) Unit() int64 { return t.fsys.Unit() }
