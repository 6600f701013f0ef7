package jsonrpc

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/larchain/tracewell/internal/base/budget"
)

const (
	// sendSize is how much goes to the caller at a time, and writeTimeout how long that may take.
	sendSize     = 32 << 10
	writeTimeout = 30 * time.Second
	// minCompressed is about one packet. A shorter response would arrive no sooner.
	minCompressed = 1400
	// compressorSize is the memory of a gzip.Writer at its fastest level.
	compressorSize = 1 << 20
)

var compressors = sync.Pool{New: func() any {
	z, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // the level is valid
	return z
}}

// A sender writes a response's body, compressed if the caller allows it and there is the memory.
type sender struct {
	w       http.ResponseWriter
	request *budget.Task
	meter   Meter // may be nil
	zip     *gzip.Writer
	task    *budget.Task // that is sending

	mu       sync.Mutex // for the rest, until begun is set
	begun    bool       // with the answer
	compress bool       // until the first bytes are sent
}

// probeEvery is how often a caller that has closed its sending side is tested, while it waits for its answer.
const probeEvery = 100 * time.Millisecond

// watch calls hungUp if the caller goes before its answer begins; after that a write fails. It returns a function that ends the watch.
//
// A request's context also ends if the caller has only closed its sending side, as nc and socat do. Nothing
// but a write tells the two apart, so such a caller is sent spaces, which JSON allows before a value.
func (s *sender) watch(r *http.Request, hungUp func()) (stop func()) {
	over, done := make(chan struct{}), make(chan struct{})
	unwatch := context.AfterFunc(r.Context(), func() {
		defer close(done)
		for onSocket := r.Context().Value(http.ServerContextKey) != nil; onSocket; onSocket = s.probe() == nil {
			select {
			case <-over:
				return
			case <-time.After(probeEvery):
			}
		}
		hungUp()
	})
	return func() {
		if close(over); !unwatch() {
			<-done
		}
	}
}

func (s *sender) probe() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.begun {
		return nil
	}
	s.compress = false
	conn := http.NewResponseController(s.w)
	_ = conn.SetWriteDeadline(time.Now().Add(writeTimeout))
	_, err := s.w.Write([]byte(" "))
	return errors.Join(err, conn.Flush())
}

// acceptsGzip reads an Accept-Encoding header.
func acceptsGzip(header string) bool {
	for entry := range strings.SplitSeq(strings.ToLower(strings.ReplaceAll(header, " ", "")), ",") {
		if name, weight, weighted := strings.Cut(entry, ";q="); name == "gzip" {
			return !weighted || strings.Trim(weight, "0.") != ""
		}
	}
	return false
}

// send has a task send some pieces of the body.
func (s *sender) send(task *budget.Task, pieces ...[]byte) error {
	s.mu.Lock()
	s.begun, s.task = true, task
	s.mu.Unlock()
	size := 0
	for _, p := range pieces {
		size += len(p)
	}
	if s.compress && size >= minCompressed && s.request.TryTake(compressorSize) {
		s.w.Header().Set("Content-Encoding", "gzip")
		s.zip = compressors.Get().(*gzip.Writer)
		s.zip.Reset(s)
	}
	s.compress = false
	write := s.Write
	if s.zip != nil {
		write = s.zip.Write
	}
	for _, p := range pieces {
		if _, err := write(p); err != nil {
			return err
		}
	}
	return nil
}

// Write passes p to the caller as it is.
func (s *sender) Write(p []byte) (int, error) {
	// A writer without deadlines, such as a test's recorder, cannot stall.
	conn := http.NewResponseController(s.w)
	for piece := range slices.Chunk(p, 2*sendSize) {
		_ = conn.SetWriteDeadline(time.Now().Add(writeTimeout))
		if err := s.task.AwaitCaller(s.hangUp, func() error {
			n, err := s.w.Write(piece)
			if s.meter != nil {
				s.meter.Sent(n)
			}
			return err
		}); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

func (s *sender) hangUp() { _ = http.NewResponseController(s.w).SetWriteDeadline(time.Now()) }

// close sends the last of the body.
func (s *sender) close(task *budget.Task, rest []byte) error {
	if err := s.send(task, rest); err != nil || s.zip == nil {
		return err
	}
	err := s.zip.Close()
	s.zip.Reset(nil)
	compressors.Put(s.zip)
	return err
}
