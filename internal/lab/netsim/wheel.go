package netsim

import (
	"slices"
	"sync"
	"time"
)

// A wheel holds packets until their tick, with one timer for all of them.
type wheel struct {
	network *Network

	mu      sync.Mutex
	slots   []slot // by time; a few hundred at most, as delays are under a second
	timer   *time.Timer
	turning bool // turn is running, and will set the timer when it ends
	late    Lateness
}

type slot struct {
	at      time.Duration
	packets queue
}

// add holds p until the first tick that is after now and not before p.due.
func (w *wheel) add(p *packet, now time.Duration) {
	tick := w.network.tick
	at := (max(p.due, now+1) + tick - 1).Truncate(tick)
	w.mu.Lock()
	defer w.mu.Unlock()
	i, found := slices.BinarySearchFunc(w.slots, at, func(s slot, at time.Duration) int { return int(s.at - at) })
	if !found {
		w.slots = slices.Insert(w.slots, i, slot{at: at})
	}
	w.slots[i].packets.push(p)
	switch {
	case found || i > 0 || w.turning:
	case w.timer == nil:
		w.timer = time.AfterFunc(at-now, w.turn)
	default:
		w.timer.Reset(at - now)
	}
}

// turn advances every packet that is due, in order.
func (w *wheel) turn() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.turning {
		return
	}
	w.turning = true
	for len(w.slots) > 0 {
		s, now := w.slots[0], w.network.now()
		if s.at > now {
			w.timer.Reset(s.at - now)
			break
		}
		w.slots[0] = slot{}
		w.slots = w.slots[1:]
		w.late.observe(now-s.at, s.packets.len)
		w.mu.Unlock()
		for s.packets.len > 0 {
			p := s.packets.pop()
			if p.conn != nil {
				p.conn.noteLateness(now - s.at)
			}
			w.network.advance(p)
		}
		w.mu.Lock()
	}
	w.turning = false
}

func (w *wheel) lateness() Lateness {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.late
}
