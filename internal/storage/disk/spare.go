package disk

import (
	"fmt"
	"io/fs"
	"strings"
	"sync"
)

// spareMargin is the room that a [Spare] leaves, beyond what [FS.Probe] leaves to the machine.
const spareMargin = 1 << 20

// A Spare is the files of a folder that can be made again, and so must never be in the way of its others. They do not take
// the last room, and are cut short when the others need theirs. Their loss or stall does not show in the folder's own [FS].
type Spare struct {
	FS
	prefix  string
	release func()
	// sizing is held to write or to cut, so that no write leaves a hole.
	sizing sync.Mutex
	// wanted is the size that all the files would have had after the last write that found no room.
	wanted int64
}

// NewSpare returns the view through which all the files of fsys with some prefix must be used. Close it before fsys.
func NewSpare(fsys FS, prefix string) *Spare {
	s := &Spare{FS: fsys, prefix: prefix, release: func() {}}
	if d, ok := fsys.(*Dir); ok {
		apart := d.apart()
		s.FS, s.release = apart, apart.closeFiles
	}
	return s
}

// Close lets go of the open files. A later use opens them again.
func (s *Spare) Close() { s.release() }

// WriteAt implements [FS]. A file that ends before off counts as missing.
func (s *Spare) WriteAt(name string, p []byte, off int64) error {
	s.sizing.Lock()
	defer s.sizing.Unlock()
	err := s.write(name, p, off)
	if isFull(err) {
		sizes := s.sizes()
		sizes[name] = max(sizes[name], off+int64(len(p)))
		s.wanted = total(sizes)
	}
	return err
}

// Shortage gives the error of a probe, or [ErrFull] while the files cannot grow as far as they last tried to.
func (s *Spare) Shortage() error {
	s.sizing.Lock()
	defer s.sizing.Unlock()
	room, err := s.Probe()
	if lacking := s.wanted - total(s.sizes()) + spareMargin - room; err == nil && lacking > 0 {
		return fmt.Errorf("%w: %s* needs at least %v more", ErrFull, s.prefix, Bytes(lacking))
	}
	return err
}

// sizes has those of the files that can be listed.
func (s *Spare) sizes() map[string]int64 {
	sizes := map[string]int64{}
	_ = s.Walk(func(name string, size int64) {
		if strings.HasPrefix(name, s.prefix) {
			sizes[name] = size
		}
	})
	return sizes
}

func total(sizes map[string]int64) (sum int64) {
	for _, size := range sizes {
		sum += size
	}
	return sum
}

func (s *Spare) write(name string, p []byte, off int64) error {
	room, err := s.Probe()
	if err != nil {
		return err
	}
	switch size, err := s.Size(name); {
	case IgnoreMissing(err) != nil:
		return err
	case size < off:
		return fmt.Errorf("%s has lost its end: %w", name, fs.ErrNotExist)
	case room < int64(len(p))+spareMargin:
		return fmt.Errorf("%w: %s would take what the folder's other files need", ErrFull, name)
	}
	return s.FS.WriteAt(name, p, off)
}

// YieldTo calls save, which writes other files of the folder. While that finds the disk full, it gives up room and calls it again.
func (s *Spare) YieldTo(save func() error) error {
	if err := save(); !isFull(err) {
		return err
	}
	_, _ = s.Probe() // closes the files that have been deleted, which keep their room until then
	for {
		if err := save(); !isFull(err) || !s.shrink() {
			return err
		}
	}
}

// shrink cuts off an end of the largest file, and reports whether it could.
func (s *Spare) shrink() bool {
	s.sizing.Lock()
	defer s.sizing.Unlock()
	largest, most := "", int64(-1)
	for name, size := range s.sizes() {
		if size > most || size == most && name < largest {
			largest, most = name, size
		}
	}
	if keep := most - max(most/64, spareMargin); keep > 0 && s.Truncate(largest, keep) == nil {
		return true
	}
	return largest != "" && s.Remove(largest) == nil
}
