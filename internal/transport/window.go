package transport

import "slices"

// Windows, in pieces.
const (
	minWindow = 4
	// maxFirstWindow lets a usual reply go in one paced flight. An endpoint
	// that meets congestion starts its later calls with less.
	maxFirstWindow = 192
	minFirstWindow = 16
	maxWindow      = 1024
	// A piece is lost once one that was asked for this many places later has come.
	reorderLimit = 3
	// pullEvery is the room that is worth a pull, if a quarter of the window is more. Each wakes the peer.
	pullEvery = 2 * MaxTrain
)

// A window is a caller's view of one long reply: what has come, what is on
// its way, and how much may be. It does no I/O and has no clock.
type window struct {
	have     []bool
	missing  int
	highest  int   // of the pieces that have come
	next     int   // the first piece never asked for
	flight   []int // pieces asked for, in that order; some may have come
	inFlight int   // those that have not
	lost     []int // to ask for again

	size      int
	slowStart bool
	losses    int // seen as gaps
	silences  int // since the last piece came
	// A round is one window's worth of pieces that came or were lost.
	roundLeft, roundLost int
	roundCut             bool
}

// newWindow returns the window of a reply whose request asked for first pieces.
func newWindow(total, first int) *window {
	w := &window{have: make([]bool, total), missing: total, size: max(first, minFirstWindow), slowStart: true, roundLeft: first}
	w.take(first)
	return w
}

// arrived records a piece, and reports whether it is new. One that is out of
// order and comes too soon to answer the last pull is a late first copy, and
// says nothing about the pieces that were asked for before its second.
func (w *window) arrived(seq int, tooSoon bool) bool {
	if w.have[seq] {
		return false
	}
	w.have[seq] = true
	w.missing--
	w.silences = 0
	for at, s := range w.flight {
		if s == seq {
			w.inFlight--
			if seq >= w.highest || !tooSoon {
				w.giveUp(at + 1 - reorderLimit)
			}
			break
		}
	}
	w.highest = max(w.highest, seq)
	for len(w.flight) > 0 && w.have[w.flight[0]] {
		w.flight = w.flight[1:]
	}
	if w.slowStart {
		w.size = min(w.size+1, maxWindow)
	}
	w.count(0)
	return true
}

// giveUp takes as lost what has not come of the first n pieces in flight.
func (w *window) giveUp(n int) {
	for ; n > 0; n-- {
		if seq := w.flight[0]; !w.have[seq] {
			w.lost = append(w.lost, seq)
			w.inFlight--
			w.count(1)
		}
		w.flight = w.flight[1:]
	}
}

// count halves the window once in a round that loses over 2%, and adds to it
// after one that does not. Rarer losses are taken for noise on the line.
func (w *window) count(lost int) {
	w.losses += lost
	if w.roundLost += lost; !w.roundCut && w.roundLost > 2+w.size/50 {
		w.size = max(w.size/2, minWindow)
		w.slowStart, w.roundCut = false, true
		w.roundLeft = w.inFlight + 1 // losses among these have the same cause
	}
	if w.roundLeft--; w.roundLeft <= 0 {
		if !w.roundCut && w.roundLost == 0 {
			w.size = min(w.size+2, maxWindow)
		}
		w.roundLeft, w.roundLost, w.roundCut = w.size, 0, false
	}
}

// silence returns the last pieces in flight, to be asked for again. If the
// flight is only waiting in the peer's queue that costs nothing, and if it was
// lost, their arrival shows so. Only silence that repeats cuts the window.
func (w *window) silence() []int {
	if w.silences++; w.silences > 3 {
		w.size, w.slowStart = max(w.size/2, minWindow), false
	}
	tail := slices.DeleteFunc(slices.Clone(w.flight), func(seq int) bool { return w.have[seq] })
	return tail[max(0, len(tail)-reorderLimit):]
}

// congested reports whether so much was lost that the first window was too large.
func (w *window) congested() bool { return w.losses > 4+(len(w.have)-w.missing)/16 }

// room returns how many pieces to ask for now.
func (w *window) room() int {
	free := min(w.size-w.inFlight, len(w.lost)+len(w.have)-w.next)
	last := free == len(w.have)-w.next
	if free <= 0 || len(w.lost) == 0 && !last && free < min(pullEvery, w.size/4) {
		return 0
	}
	return free
}

// take returns up to n pieces to ask for, lost ones first, and counts them as in flight.
func (w *window) take(n int) []int {
	start := len(w.flight)
	for len(w.flight)-start < n && (len(w.lost) > 0 || w.next < len(w.have)) {
		seq := w.next
		if len(w.lost) > 0 {
			seq, w.lost = w.lost[0], w.lost[1:]
		} else {
			w.next++
		}
		if !w.have[seq] {
			w.flight = append(w.flight, seq)
			w.inFlight++
		}
	}
	return w.flight[start:]
}
