package record

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"sync"
	"time"
)

// A Writer appends entries to a history. It is safe for concurrent use.
type Writer struct {
	start time.Time

	mu    sync.Mutex
	out   *bufio.Writer
	lines *json.Encoder
	err   error
}

// NewWriter starts a history, and its clock.
func NewWriter(out io.Writer, run Run) *Writer { return NewWriterAt(out, run, time.Now()) }

// NewWriterAt starts a history whose clock reads zero at start.
func NewWriterAt(out io.Writer, run Run, start time.Time) *Writer {
	w := &Writer{start: start, out: bufio.NewWriterSize(out, 1<<16)}
	w.lines = json.NewEncoder(w.out)
	run.Version = Version
	w.Add(Entry{Run: &run})
	return w
}

// Time returns a moment as the history writes it.
func (w *Writer) Time(t time.Time) MS { return Millis(t.Sub(w.start)) }

// Add stamps an entry with the time, and appends it. Flush reports any error.
func (w *Writer) Add(e Entry) {
	e.At = w.Time(time.Now())
	w.Copy(e)
}

// Copy appends an entry that has its time already.
func (w *Writer) Copy(e Entry) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil {
		w.err = w.lines.Encode(e)
	}
}

// Flush writes out every entry, and returns the first error since the start.
func (w *Writer) Flush() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.err, w.out.Flush())
}

// Read yields a history's entries, and ends with an error if it is damaged.
func Read(in io.Reader) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		lines := json.NewDecoder(in)
		for n := 1; ; n++ {
			var e Entry
			err := lines.Decode(&e)
			if n > 1 && errors.Is(err, io.EOF) {
				return
			}
			if n == 1 && err == nil && (e.Run == nil || e.Run.Version != Version) {
				err = fmt.Errorf("not the start of a history of version %d", Version)
			}
			if err != nil {
				yield(Entry{}, fmt.Errorf("history entry %d: %w", n, err))
				return
			}
			if !yield(e, nil) {
				return
			}
		}
	}
}
