package tracer

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"iter"
	"maps"
	"math"
	"os"
	"slices"
)

// setMemory is about the most that a [sortedSet] keeps in memory.
const setMemory = 1 << 20

// A sortedSet takes any number of records, and gives each once, in order. What does
// not fit in memory goes to a temporary file, in sorted runs. It leaves any failure in w.
type sortedSet struct {
	w     *writer
	limit int // on size
	held  map[string]struct{}
	size  int

	file *os.File
	runs []*run
	end  int64 // of the file
	// filed has the place of each record in the file, under the first free number from its hash on. So none is written twice.
	filed map[uint32]uint32
	seed  maphash.Seed
}

// A run is a sorted stretch of the file. Each record in it follows its length.
type run struct {
	next, end int64
	// The current record lies at start. Records can be megabytes long, so only the first bytes are kept.
	start  int64
	length int
	prefix []byte
}

const lengthSize, prefixSize, filedSize = 4, 256, 16

// newSortedSet returns a set, which its caller must close.
func newSortedSet(w *writer) *sortedSet {
	return &sortedSet{w: w, limit: setMemory, held: map[string]struct{}{}, filed: map[uint32]uint32{}, seed: maphash.MakeSeed()}
}

func (s *sortedSet) close() {
	s.w.kept -= s.size + filedSize*len(s.filed)
	if s.file != nil {
		_ = s.file.Close()           // nothing in it is wanted
		_ = os.Remove(s.file.Name()) // where that could not be done while it was open
	}
}

func (s *sortedSet) isEmpty() bool { return len(s.held) == 0 && s.file == nil }

func (s *sortedSet) add(record []byte) error {
	if _, seen := s.held[string(record)]; !seen && !s.isFiled(record) {
		s.held[string(record)] = struct{}{}
		s.size, s.w.kept = s.size+entrySize+len(record), s.w.kept+entrySize+len(record)
	}
	if s.size > s.limit && s.hasFile() {
		s.check(s.writeRun())
	}
	return s.w.err
}

func (s *sortedSet) isFiled(record []byte) bool {
	for key := uint32(maphash.Bytes(s.seed, record)); ; key++ {
		at, taken := s.filed[key]
		if !taken {
			return false
		}
		other := make([]byte, min(int64(lengthSize+len(record)), s.end-int64(at)))
		if s.read(other, int64(at)); int(binary.BigEndian.Uint32(other)) == len(record) && bytes.Equal(other[lengthSize:], record) {
			return true
		}
	}
}

// noteFiled notes that a record is the next in the file.
func (s *sortedSet) noteFiled(record string) {
	for key := uint32(maphash.String(s.seed, record)); s.end <= math.MaxUint32; key++ {
		if _, taken := s.filed[key]; !taken {
			s.filed[key], s.w.kept = uint32(s.end), s.w.kept+filedSize
			return
		}
	}
}

func (s *sortedSet) check(err error) {
	if err != nil {
		_ = s.w.fail(fmt.Errorf("sorting a large trace in a temporary file: %w", err)) // the writer keeps it
	}
}

// hasFile makes the file if need be. Where that cannot be done, as in a read-only container, the set stays in memory.
func (s *sortedSet) hasFile() bool {
	if s.file == nil {
		file, err := os.CreateTemp("", "tracewell-trace-")
		if err != nil {
			s.limit = math.MaxInt
			return false
		}
		s.file = file
		_ = os.Remove(file.Name()) // so that not even a kill leaves it behind
	}
	return true
}

// writeRun moves what is in memory to the file.
func (s *sortedSet) writeRun() error {
	out, start := bufio.NewWriterSize(s.file, chunk), s.end
	for _, record := range slices.Sorted(maps.Keys(s.held)) {
		// Flush reports a failure.
		_, _ = out.Write(binary.BigEndian.AppendUint32(out.AvailableBuffer(), uint32(len(record))))
		_, _ = out.WriteString(record)
		s.noteFiled(record)
		s.end += int64(lengthSize + len(record))
	}
	clear(s.held)
	s.runs, s.w.kept, s.size = append(s.runs, &run{next: start, end: s.end}), s.w.kept-s.size, 0
	return out.Flush()
}

// all yields the records in order, once only. Each is valid until the next.
func (s *sortedSet) all() iter.Seq[[]byte] {
	if s.file != nil {
		return s.merge
	}
	return func(yield func([]byte) bool) {
		for _, record := range slices.Sorted(maps.Keys(s.held)) {
			if !yield([]byte(record)) {
				return
			}
		}
	}
}

func (s *sortedSet) merge(yield func([]byte) bool) {
	s.check(s.writeRun())
	var queue []*run // by their current records, no two of which are the same
	buffers := make([]byte, 2*chunk)
	enqueue := func(r *run) {
		for s.advance(r) {
			if i, repeated := slices.BinarySearchFunc(queue, r, func(a, b *run) int { return s.compare(a, b, buffers) }); !repeated {
				queue = slices.Insert(queue, i, r)
				return
			}
		}
	}
	for _, r := range s.runs {
		enqueue(r)
	}
	var record []byte
	for len(queue) > 0 {
		r := queue[0]
		record = append(slices.Grow(record[:0], r.length), r.prefix...)[:r.length]
		if s.read(record[len(r.prefix):], r.start+int64(len(r.prefix))); s.w.err != nil || !yield(record) {
			return
		}
		queue = slices.Delete(queue, 0, 1)
		enqueue(r)
	}
}

// advance moves a run to its next record, and reports whether it has one.
func (s *sortedSet) advance(r *run) bool {
	if r.next == r.end {
		return false
	}
	head := make([]byte, min(lengthSize+prefixSize, r.end-r.next))
	if s.read(head, r.next); s.w.err != nil {
		return false
	}
	r.start, r.length = r.next+lengthSize, int(binary.BigEndian.Uint32(head))
	r.next, r.prefix = r.start+int64(r.length), head[lengthSize:][:min(r.length, prefixSize)]
	return true
}

// compare orders two runs by their current records.
func (s *sortedSet) compare(a, b *run, buffers []byte) int {
	order := bytes.Compare(a.prefix, b.prefix)
	for at, shared := prefixSize, min(a.length, b.length); order == 0 && at < shared; at += chunk {
		n := min(chunk, shared-at)
		p, q := buffers[:n], buffers[chunk:][:n]
		s.read(p, a.start+int64(at))
		s.read(q, b.start+int64(at))
		order = bytes.Compare(p, q)
	}
	return cmp.Or(order, a.length-b.length)
}

func (s *sortedSet) read(into []byte, at int64) {
	_, err := s.file.ReadAt(into, at)
	s.check(err)
}
