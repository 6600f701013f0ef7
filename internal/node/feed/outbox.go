package feed

import (
	"net/http"
	"slices"
	"sync"
	"time"
)

const (
	// An answer is written in chunks. One that is no longer than a chunk is bounded by the server's 1,024 connections alone.
	chunk = 256 << 10
	// outboxBytes is room for 18 of the largest bundles.
	outboxBytes = 256 << 20
	// A reader has stalled once a chunk has taken this long. TCP does not tell a slow reader from one that has stopped.
	stalledAfter = time.Second
)

// An outbox bounds the memory of answers that wait for their readers. When it is full, a new answer takes the
// room of those whose readers have stalled, and is refused if too few have. It is safe for concurrent use.
type outbox struct {
	room int

	mu      sync.Mutex
	sending []*sending // the one whose chunk began first comes first
	bytes   int
}

type sending struct {
	bytes int
	since time.Time // when its chunk began
	cut   func()    // ends the write
}

// send writes a body. If it gives [errBusy], it has written nothing. A nil outbox has no bound.
func (o *outbox) send(w http.ResponseWriter, body []byte) error {
	if o == nil || len(body) <= chunk {
		_, err := w.Write(body)
		return err
	}
	s := &sending{bytes: len(body), cut: func() { _ = http.NewResponseController(w).SetWriteDeadline(time.Now()) }} // it fails only for a connection that has ended
	if !o.admit(s) {
		return errBusy
	}
	defer o.release(s)
	for piece := range slices.Chunk(body, chunk) {
		if _, err := w.Write(piece); err != nil {
			return err
		}
		o.moved(s)
	}
	return nil
}

// admit takes an answer of any size if no other is left.
func (o *outbox) admit(s *sending) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(o.sending) > 0 && o.bytes+s.bytes > o.room {
		slowest := o.sending[0]
		if time.Since(slowest.since) < stalledAfter {
			return false
		}
		slowest.cut()
		o.remove(slowest)
	}
	o.append(s)
	return true
}

func (o *outbox) moved(s *sending) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.remove(s) {
		o.append(s)
	}
}

func (o *outbox) release(s *sending) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.remove(s)
}

// append needs o.mu.
func (o *outbox) append(s *sending) {
	s.since, o.sending, o.bytes = time.Now(), append(o.sending, s), o.bytes+s.bytes
}

// remove needs o.mu, and reports whether s was there.
func (o *outbox) remove(s *sending) bool {
	i := slices.Index(o.sending, s)
	if i >= 0 {
		o.sending, o.bytes = slices.Delete(o.sending, i, i+1), o.bytes-s.bytes
	}
	return i >= 0
}
