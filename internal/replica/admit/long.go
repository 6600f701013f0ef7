package admit

import (
	"sync"

	"github.com/larchain/tracewell/internal/overlay/transport"
)

// A longSlot holds the one long item that a batch's peer is fetching. That may take many minutes. So its memory is the
// batch's, and not the transport's, where three slow peers would leave no room for any other's reply.
type longSlot struct {
	mu     sync.Mutex
	reply  []byte
	serial int
	closed bool
}

// hold returns a reply as a source, which fails once the slot has another or is closed.
func (s *longSlot) hold(reply []byte) transport.Source {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.serial++; !s.closed {
		s.reply = reply
	}
	return longSource{s, s.serial, len(reply)}
}

func (s *longSlot) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reply, s.closed = nil, true
}

type longSource struct {
	slot           *longSlot
	serial, length int
}

func (r longSource) Len() int  { return r.length }
func (longSource) Memory() int { return 0 }

func (r longSource) Fill(p []byte, off int) error {
	r.slot.mu.Lock()
	defer r.slot.mu.Unlock()
	if r.slot.closed || r.slot.serial != r.serial {
		return errWithheld
	}
	copy(p, r.slot.reply[off:])
	return nil
}
