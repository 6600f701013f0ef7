package overquic

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
)

// A Stream is what internal/overlay/fetch needs of a *transport.Stream.
type Stream interface {
	io.Reader
	Progress() transport.Progress
	Peer() (transport.Contact, transport.PublicKey)
	Finish() (transport.Reply, error)
	Close()
}

// A stream takes in a reply as fast as it comes, so that its progress does not
// depend on the reader.
type stream struct {
	from   transport.Contact
	cancel context.CancelFunc
	read   int // the reader's own

	mu      sync.Mutex
	changed sync.Cond
	body    []byte // nil until its length is known
	flow    transport.Progress
	err     error // io.EOF once all has come
}

func newStream(from transport.Contact, cancel context.CancelFunc) *stream {
	s := &stream{from: from, cancel: cancel}
	s.changed.L = &s.mu
	return s
}

// take reads the reply's length and its next bytes from r, unless err says why
// there is no r. It reports whether another reader should follow.
func (s *stream) take(r io.Reader, err error, last bool) bool {
	if err == nil {
		err = s.copyFrom(r)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.changed.Broadcast()
	switch {
	case s.body != nil && s.flow.Received == len(s.body):
		s.err = io.EOF
	case err != nil || last:
		s.err = fmt.Errorf("%w (%s)", transport.ErrReset, fmt.Sprint(err)) // never a lie, whatever the cause
	}
	return s.err == nil
}

func (s *stream) copyFrom(r io.Reader) error {
	var length uint32
	if err := binary.Read(r, binary.BigEndian, &length); err != nil {
		return err
	}
	s.mu.Lock()
	if s.body == nil && length <= transport.MaxReply {
		s.body = make([]byte, length)
		s.flow = transport.Progress{Total: int(length), First: time.Now(), Last: time.Now()}
	}
	body, at := s.body, s.flow.Received
	s.mu.Unlock()
	if len(body) != int(length) {
		return errors.New("the reply is too long, or has changed since its head")
	}
	for at < len(body) {
		n, err := r.Read(body[at:])
		at += n
		s.mu.Lock()
		s.flow.Received, s.flow.Last = at, time.Now()
		s.changed.Broadcast()
		s.mu.Unlock()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (s *stream) Read(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.read == s.flow.Received {
		if s.err != nil {
			return 0, s.err
		}
		s.changed.Wait()
	}
	n := copy(p, s.body[s.read:s.flow.Received])
	s.read += n
	return n, nil
}

func (s *stream) Progress() transport.Progress {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.flow
}

// Peer leaves the key out, which no read of a bundle looks at.
func (s *stream) Peer() (transport.Contact, transport.PublicKey) {
	return s.from, transport.PublicKey{}
}

func (s *stream) Finish() (transport.Reply, error) {
	defer s.Close()
	body, err := io.ReadAll(s)
	return transport.Reply{From: s.from, Body: body}, err
}

func (s *stream) Close() { s.cancel() }
