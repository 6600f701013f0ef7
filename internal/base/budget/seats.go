package budget

import "time"

const (
	// A task is heavy once it holds over heavySize, which the replay of no ordinary block does.
	heavySize = 2 * ordinarySize
	// A heavy task that has not grown for settled is taken to have all that it needs.
	settled = time.Second
)

// seats let only as many tasks become heavy as are likely to fit when they have grown. A replay's size is not known
// until it has run. Were all let in, each would get a part of what it needs, and none could finish.
type seats struct {
	taken map[*Task]*seat
	// Recent heavy tasks have grown to likelySize, and taken likelyTime to begin their answers.
	// Each rises at once, falls by halves, and is forgotten when no task is heavy or waits.
	likelySize int
	likelyTime time.Duration
}

type seat struct {
	since, grown time.Time
	peak         int
}

// claims returns the bytes that other heavy tasks are likely still to take, and whether t is older than all that are growing.
func (s *seats) claims(t *Task, now time.Time) (bytes int, eldest bool) {
	eldest = true
	for other, seat := range s.taken {
		if other != t && now.Sub(seat.grown) < settled {
			bytes, eldest = bytes+max(s.likelySize-seat.peak, 0), eldest && byArrival(t, other) < 0
		}
	}
	return bytes, eldest
}

// grow notes what a heavy task holds, and seats it if it has no seat.
func (s *seats) grow(t *Task, now time.Time) {
	if s.taken[t] == nil {
		s.taken[t] = &seat{since: now, grown: now}
	}
	if seat := s.taken[t]; t.held > seat.peak {
		seat.peak, seat.grown, s.likelySize = t.held, now, max(s.likelySize, t.held)
	}
}

// leave frees the seat of a task that has ended, if it has one.
func (s *seats) leave(t *Task) {
	seat := s.taken[t]
	if seat == nil {
		return
	}
	delete(s.taken, t)
	if t.refused() {
		return // it would have taken more
	}
	s.likelySize = max(seat.peak, s.likelySize/2)
	if t.worked > 0 && !t.deadline.IsZero() {
		s.likelyTime = max(time.Since(seat.since), s.likelyTime/2)
	}
}

// tooLate reports whether a task that got a seat now would be unlikely to finish. In a long
// queue the first has always waited longest, so every seat would go to one that is about to be refused.
func (s *seats) tooLate(t *Task, now time.Time) bool { return t.lateAt(now.Add(2 * s.likelyTime)) }
