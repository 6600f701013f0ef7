package fetch

import (
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// firstRoom is what a client's link is taken to carry in a round trip and a queue of 160 ms together.
	firstRoom = downlink * 160 / 1000
	leastRoom = 256 << 10
	// The room grows by this part of each sound reply, and by half of it until the first cut.
	growthShare = 48
	// mostBooked bounds what one fetch books. A longer reply is pulled as it comes, or its size is a lie.
	mostBooked = 384 << 10
	// Losses with a backlog under standingQueue are noise, which taking turns would not mend.
	standingQueue = 5 * time.Millisecond
	// sharedFor is how long a line counts as shared after a fetch has waited for it.
	sharedFor = 3 * time.Second
)

// A line makes a client's fetches take turns once they would overflow its link.
// Replies that all come at once lose pieces and share the rest evenly, so the
// longest time out. In turn, few do either.
//
// The room, in bytes asked for that have not come, grows while fetches wait for
// it and shrinks when replies lose much.
type line struct {
	mu      sync.Mutex
	room    int
	booked  int
	waiting []*booking
	waited  time.Time  // when a fetch last had to
	cut     time.Time  // when the room last shrank
	loser   netip.Addr // the sender of the latest reply, if that lost much
}

// A booking is one fetch's claim on a line.
type booking struct {
	bytes    int
	deadline time.Time     // of the fetch, or zero
	turn     chan struct{} // closed when the fetch may begin
	began    time.Time     // set before that
}

func newLine() *line { return &line{room: firstRoom} }

// shared reports whether fetches have lately had to wait.
func (l *line) shared(now time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.waiting) > 0 || now.Sub(l.waited) < sharedFor
}

// book queues a fetch of so many bytes. The caller must leave the line.
func (l *line) book(bytes int, deadline, now time.Time) *booking {
	l.mu.Lock()
	defer l.mu.Unlock()
	b := &booking{bytes: min(bytes, mostBooked), deadline: deadline, turn: make(chan struct{})}
	l.waiting = append(l.waiting, b)
	if l.admit(now); len(l.waiting) > 0 {
		l.waited = now
	}
	return b
}

// expect says how many bytes a fetch that has begun still waits for. One that
// takes long books nothing, so that slow holders cannot keep the line idle.
func (l *line) expect(b *booking, bytes int, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if bytes = min(bytes, mostBooked); now.Sub(b.began) > crawl {
		bytes = 0
	}
	l.booked += bytes - b.bytes
	b.bytes = bytes
	l.admit(now)
}

// leave ends a booking, whether or not its turn has come.
func (l *line) leave(b *booking, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.Index(l.waiting, b); i >= 0 {
		l.waiting = slices.Delete(l.waiting, i, i+1)
		return
	}
	l.booked -= b.bytes
	l.admit(now)
}

// carried takes in how a reply fared. One host's losses may be its own, or feigned,
// so a cut takes those of two in a row. Replies that began before a cut met the same overflow.
func (l *line) carried(from netip.Addr, bytes int, congested bool, began, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	loser := l.loser
	l.loser = netip.Addr{}
	switch {
	case congested && loser.IsValid() && loser != from && began.After(l.cut):
		l.room, l.cut = max(l.room-l.room/5, leastRoom), now
	case congested:
		l.loser = from
	case len(l.waiting) == 0 && l.room >= firstRoom:
	case l.cut.IsZero():
		l.room += min(bytes, mostBooked) / 2
	default:
		l.room += min(bytes, mostBooked) / growthShare
	}
}

// admit gives turns while there is room: to the oldest fetch that has time left to use one, or else to the newest.
func (l *line) admit(now time.Time) {
	for len(l.waiting) > 0 && l.booked < l.room {
		i := slices.IndexFunc(l.waiting, func(b *booking) bool { return b.deadline.IsZero() || b.deadline.Sub(now) > crawl })
		if i < 0 {
			i = len(l.waiting) - 1
		}
		b := l.waiting[i]
		l.waiting = slices.Delete(l.waiting, i, i+1)
		l.booked += b.bytes
		b.began = now
		close(b.turn)
	}
}

// inTurn plans a run's transfers, unless it must wait for the line, and reports
// whether it has no need of more holders. Only a client's search books, once it has an
// offer, and only for a block that exists: no honest holder would end a false offer of anything else.
func (r *run) inTurn(now time.Time) bool {
	if r.booking == nil {
		h := r.cheapest(span{0, r.end})
		if r.f.directory == nil || r.search == nil || !r.exists() || h == nil {
			return r.plan(now)
		}
		deadline, _ := r.ctx.Deadline()
		r.booking = r.f.line.book(h.size(span{0, r.end}), deadline, now)
	}
	select {
	case <-r.booking.turn:
		r.turn = nil
	default:
		r.turn = r.booking.turn
		return true
	}
	moving := r.plan(now)
	r.f.line.expect(r.booking, r.expected(), now)
	return moving
}
