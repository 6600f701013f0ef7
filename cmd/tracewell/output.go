package main

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

const (
	// lineTimeout is how long a line is waited for, so that the last ones before a crash are out.
	lineTimeout = 250 * time.Millisecond
	// exitTimeout is how long a program that has ended waits for a reader that is behind.
	exitTimeout = 2 * time.Second
	// maxSpooled bounds the bytes that wait for a reader.
	maxSpooled = 1 << 20
)

// stdout and stderr are for commands that must go on while nobody reads them. A result goes straight to [os.Stdout].
var stdout, stderr = &spool{to: os.Stdout}, &spool{to: os.Stderr}

// A spool is a writer that a stalled reader holds up only once, for [lineTimeout]. What does not fit is
// lost, and a line then says how much. It never fails, and is safe for concurrent use.
type spool struct {
	to io.Writer

	mu      sync.Mutex
	waiting bytes.Buffer
	lost    int
	// drained is closed when all has been written, and is nil while nothing waits.
	drained chan struct{}
	late    bool // somebody has given up on drained
}

func (s *spool) Write(p []byte) (int, error) {
	s.mu.Lock()
	if s.lost > 0 || s.waiting.Len()+len(p) > maxSpooled {
		s.lost++
	} else {
		s.waiting.Write(p)
	}
	if s.drained == nil {
		s.drained = make(chan struct{})
		go s.drain()
	}
	late := s.late
	s.mu.Unlock()
	if !late {
		s.flush(lineTimeout)
	}
	return len(p), nil
}

// drain ends when nothing waits, or with the program.
func (s *spool) drain() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.waiting.Len() > 0 || s.lost > 0 {
		text := s.waiting.Bytes()
		if s.lost > 0 {
			text = fmt.Appendf(text, "tracewell: warning: %d lines were lost while nobody read this output\n", s.lost)
		}
		s.waiting, s.lost = bytes.Buffer{}, 0
		s.mu.Unlock()
		_, _ = s.to.Write(text) // there is nowhere to report that
		s.mu.Lock()
	}
	close(s.drained)
	s.drained, s.late = nil, false
}

// flush waits until all has been written, but no longer than timeout.
func (s *spool) flush(timeout time.Duration) {
	s.mu.Lock()
	drained := s.drained
	s.mu.Unlock()
	if drained == nil {
		return
	}
	select {
	case <-drained:
	case <-time.After(timeout):
		s.mu.Lock()
		defer s.mu.Unlock()
		s.late = s.late || s.drained == drained
	}
}

// barOutput is where a service draws a progress bar, which needs the terminal itself.
func barOutput() io.Writer {
	if isTerminal(os.Stderr) {
		return os.Stderr
	}
	return stderr
}
