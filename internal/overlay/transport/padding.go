package transport

import (
	"bytes"
	"sync"
	"time"
)

const (
	// paddingDelay lets the asks of calls that are opened together go before any of their padding.
	paddingDelay = time.Millisecond
	// paddingTrain is the copies of an ask that go together. Each train wakes the peer, and holds up the line for 4 ms at 10 Mbit/s.
	paddingTrain = 4
)

// A payer sends the padding of an endpoint's calls, by turns. It is paced, so that
// it waits here and not in a router, where later asks and pulls would queue behind it.
// Its lock is taken after a Stream's.
type payer struct {
	mu      sync.Mutex
	waiting []*Stream
	paying  bool        // a turn is under way, or its timer is set
	bought  speedometer // of the pieces that padding has paid for
}

func (p *payer) add(s *Stream) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.waiting = append(p.waiting, s); !p.paying {
		p.paying = true
		p.bought.pause()
		time.AfterFunc(paddingDelay, p.turn)
	}
}

func (p *payer) turn() {
	for s := p.next(); s != nil; s = p.next() {
		if sent := s.pay(); sent > 0 {
			time.AfterFunc(timeFor(sent, p.pace(s.e.line.usable())), p.turn)
			return
		}
	}
}

// pace returns the speed at which to pay. Any faster would buy replies sooner than the downlink
// takes them, or fill an uplink that has brought them only so fast. A half more lets a faster one show.
func (p *payer) pace(downlink int) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if best := p.bought.best; best > 0 {
		downlink = min(downlink, max(best+best/2, minCeiling))
	}
	return price(downlink)
}

func (p *payer) arrived(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.bought.add(now, sampleTime)
}

// Uplink returns the best speed at which padding has lately reached peers, in bytes a
// second, or zero until some has. The endpoint's line is at least that fast.
func (e *Endpoint) Uplink() int {
	e.payer.mu.Lock()
	defer e.payer.mu.Unlock()
	return price(e.payer.bought.best)
}

func (p *payer) next() (s *Stream) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.paying = len(p.waiting) > 0; p.paying {
		s, p.waiting[0], p.waiting = p.waiting[0], nil, p.waiting[1:]
	}
	return s
}

// pay sends a train of padding, and returns its bytes. Padding is copies of the ask, so
// any of them starts the call if the ask itself is lost. Once the reply has begun, a pull does more.
func (s *Stream) pay() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.confine()
	n := min(s.unpaid, paddingTrain)
	if n == 0 || !s.sendCopies(n) {
		return 0
	}
	s.bought += n * amplification
	if s.unpaid -= n; s.unpaid > 0 {
		s.e.payer.add(s)
	}
	return n * MaxDatagram
}

// sendCopies sends copies of the ask, and reports false if it is too late for them. The caller holds s.mu.
func (s *Stream) sendCopies(n int) bool {
	if s.ended || s.window != nil {
		return false
	}
	copied := s.request
	copied.flags |= flagPadding
	s.e.send(bytes.Repeat(copied.encode(s.id, s.size), n), s.to.Addr, Background)
	return true
}
