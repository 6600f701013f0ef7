package transport

import (
	"slices"
	"time"
)

// Windows, in pieces.
const (
	minWindow = 4
	// fewPieces is what a router keeps in [lineQueue] at 300 kbit/s.
	fewPieces = 3
	// maxFirstWindow lets a usual reply go in one flight. It is safe only because the peer
	// paces it at the speed of its uplink, and the caller asks for no more than its downlink takes.
	maxFirstWindow = 192
	// maxWindow fills 100 Mbit/s at a round trip of 100 ms. It also bounds what is kept for a slow reader.
	maxWindow = 1024
	// A piece is lost once one this many places later has come (RFC 9002, section 6.1.1).
	minReordering = 3
	// pullEvery is the room that is worth a pull, if a quarter of the window is more. Each wakes the peer.
	pullEvery = 2 * MaxTrain
)

// A window is a caller's view of one long reply: what has come, what is on
// its way, and how much may be. It does no I/O, and is told the time.
//
// The peer sends new pieces in order, so judged <= front <= limit.
type window struct {
	have    []bool
	hurried bool // silence has had pieces pulled again
	missing int
	limit   int    // pieces below it have been asked for
	front   int    // pieces below it have been sent
	judged  int    // pieces below it have come, or are holes
	holes   []hole // in order

	reordering int // places by which a piece may be late
	size       int
	slowStart  bool
	losses     int // seen as gaps
	silences   int // since the last piece came
	// A round is one window's worth of pieces that came or were lost.
	roundLeft, roundLost int
	roundFlight          int // the size before this round cut it, or zero
}

// A hole is a lost piece.
type hole struct {
	seq   int
	asked time.Time // zero until it is pulled again
	// limit is the window's when it was. Repeats are sent first, so pieces past that show it lost once more.
	limit int
}

// newWindow returns the window of a reply whose request asked for first pieces.
func newWindow(total, first int) *window {
	return &window{
		have: make([]bool, total), missing: total, limit: min(first, total),
		reordering: minReordering, size: maxFirstWindow, slowStart: true, roundLeft: maxFirstWindow,
	}
}

// wants reports whether a piece has been asked for, and has not come.
func (w *window) wants(seq int) bool { return seq < w.limit && !w.have[seq] }

// arrived records a piece that it wants. One that fills a hole which was pulled after
// tooRecent is the late first copy, and shows that the path reorders so much.
func (w *window) arrived(seq int, tooRecent time.Time) {
	w.have[seq] = true
	w.missing--
	w.silences = 0
	if i, found := slices.BinarySearchFunc(w.holes, seq, func(h hole, seq int) int { return h.seq - seq }); found {
		if w.holes[i].asked.After(tooRecent) {
			w.reordering = min(max(w.reordering, w.front-seq), MaxTrain)
		}
		w.holes = slices.Delete(w.holes, i, i+1)
	}
	if w.front = max(w.front, seq+1); w.front == len(w.have) {
		w.allSent()
	}
	w.judge(w.front - w.reordering)
	if w.slowStart {
		w.size = min(w.size+1, maxWindow)
	}
	w.count(0)
}

// allSent takes as lost whatever has not come, since nothing later will show it.
func (w *window) allSent() {
	w.front = w.limit
	w.judge(w.front)
}

// judge takes as lost what has not come of the pieces below end.
func (w *window) judge(end int) {
	for ; w.judged < end; w.judged++ {
		if !w.have[w.judged] {
			w.holes = append(w.holes, hole{seq: w.judged})
			w.count(1)
		}
	}
}

// count halves the window in a round that loses over 2%, or cuts it to what got through if that is
// less, and adds to it after a round that loses nothing. Rarer losses are taken for noise on the line.
func (w *window) count(lost int) {
	w.losses += lost
	if w.roundLost += lost; w.roundFlight == 0 && w.roundLost > 2+w.size/50 {
		w.slowStart, w.roundFlight = false, min(w.size, len(w.have))
		w.roundLeft = min(w.limit-w.judged+len(w.holes), w.size) // losses among these have the same cause
	}
	if w.roundFlight > 0 {
		w.size = max(min(w.size, w.roundFlight/2, w.roundFlight-w.roundLost), minWindow)
	}
	if w.roundLeft--; w.roundLeft <= 0 {
		if w.roundLost == 0 {
			w.size = min(w.size+2, maxWindow)
		}
		w.roundLeft, w.roundLost, w.roundFlight = w.size, 0, 0
	}
}

// lossy reports whether enough pieces have been lost to slow the reply.
func (w *window) lossy() bool { return w.losses > maxSpares/2 && w.losses > w.front/16 }

// fit keeps the window to what a line of under [minCeiling] carries in a round trip, and a short queue. No pace goes so
// low, and a window that small loses a third of its pieces before it is cut, which their sender would blame on its own link.
func (w *window) fit(speed int, rtt time.Duration) {
	if speed > 0 && speed < minCeiling && rtt > 0 {
		w.size = min(w.size, fewPieces+int(float64(speed)*rtt.Seconds())/dataPayload)
	}
}

// lostAgain has a hole pulled once more.
func (w *window) lostAgain(h *hole) {
	if !h.asked.IsZero() {
		h.asked = time.Time{}
		w.count(1)
	}
}

// needless reports whether a piece that it does not want shows that silence was taken for loss too soon.
func (w *window) needless(seq int) bool { return w.hurried && seq < w.limit && w.have[seq] }

// idle reports whether all that has been asked for has come.
func (w *window) idle() bool { return w.limit == len(w.have)-w.missing }

// silence returns the last piece in flight, to be asked for again. If the
// flight is only waiting in a queue that costs little, and if it was
// lost, the arrival of that piece shows so. Only silence that repeats cuts the window.
func (w *window) silence() []int {
	if w.silences++; w.silences > 3 {
		w.size, w.slowStart = max(w.size/2, minWindow), false
	}
	w.judge(w.front)
	for i := range w.holes {
		w.lostAgain(&w.holes[i])
	}
	if w.hurried = true; w.front < w.limit {
		return []int{w.limit - 1}
	}
	return nil
}

// unpulled returns how many holes have yet to be pulled again.
func (w *window) unpulled() (n int) {
	for _, h := range w.holes {
		if h.asked.IsZero() {
			n++
		}
	}
	return n
}

// repair returns the holes to pull now, and the room that the window has left after them. With heavy, the first [heavyLoss] need no room.
func (w *window) repair(now time.Time, heavy bool) (lost []int, room int) {
	inFlight := w.limit - w.front
	for i := range w.holes {
		if h := &w.holes[i]; w.judged > h.limit {
			w.lostAgain(h)
		} else if !h.asked.IsZero() {
			inFlight++
		}
	}
	room = w.size - inFlight
	for i := range w.holes {
		if h := &w.holes[i]; h.asked.IsZero() && (room > 0 || heavy && len(lost) < heavyLoss) && len(lost) < maxRuns-1 {
			h.asked, h.limit, lost = now, w.limit, append(lost, h.seq)
			room--
		}
	}
	return lost, room
}

// worthPulling returns how many new pieces below end to ask for, given the room.
func (w *window) worthPulling(room, end int) int {
	n := min(room, end-w.limit)
	if n <= 0 || w.limit+n < len(w.have) && !w.idle() && n < min(pullEvery, w.size/4) {
		return 0
	}
	return n
}
