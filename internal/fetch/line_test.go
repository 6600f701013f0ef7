package fetch

import (
	"net/netip"
	"testing"
	"time"
)

var lineStart = time.Unix(1e9, 0)

func (b *booking) hasTurn() bool {
	select {
	case <-b.turn:
		return true
	default:
		return false
	}
}

// fullLine returns a line that one booking fills.
func fullLine() (*line, *booking) {
	l := &line{room: leastRoom}
	return l, l.book(mostBooked, time.Time{}, lineStart)
}

func TestFetchesTakeTurnsInOrder(t *testing.T) {
	l, first := fullLine()
	if !first.hasTurn() || l.shared(lineStart) {
		t.Fatal("a lone fetch has to wait")
	}
	gone := l.book(leastRoom, time.Time{}, lineStart)
	second, third := l.book(leastRoom, time.Time{}, lineStart), l.book(leastRoom, time.Time{}, lineStart)
	if l.leave(gone, lineStart); second.hasTurn() || !l.shared(lineStart) {
		t.Fatal("a fetch began on a full line")
	}
	if l.expect(first, leastRoom-1, lineStart); !second.hasTurn() || third.hasTurn() {
		t.Errorf("with room for one, turns are %v and %v", second.hasTurn(), third.hasTurn())
	}
	for _, b := range []*booking{first, second, third} {
		l.leave(b, lineStart)
	}
	if l.booked != 0 || l.shared(lineStart.Add(sharedFor)) {
		t.Errorf("an empty line has %d bytes booked, or is shared", l.booked)
	}
}

func TestASlowFetchDoesNotHoldTheLine(t *testing.T) {
	l, slow := fullLine()
	next := l.book(1, time.Time{}, lineStart)
	if l.expect(slow, 1<<30, lineStart.Add(crawl+1)); !next.hasTurn() {
		t.Error("the next fetch still waits")
	}
}

func TestATurnGoesToAFetchWithTimeToUseIt(t *testing.T) {
	l, first := fullLine()
	soon := lineStart.Add(crawl / 2)
	doomed, timely, newest := l.book(leastRoom, soon, lineStart), l.book(leastRoom, soon.Add(crawl), lineStart), l.book(leastRoom, soon, lineStart)
	for i, b := range []*booking{timely, newest, doomed} {
		if l.leave(first, lineStart); !b.hasTurn() {
			t.Fatalf("turn %d went to another", i)
		}
		first = b
	}
}

func TestOnlyTheLossesOfTwoHostsShrinkTheLine(t *testing.T) {
	a, b := netip.MustParseAddr("127.1.0.1"), netip.MustParseAddr("127.1.0.2")
	l, later := newLine(), lineStart.Add(time.Second)
	for range 10 {
		l.carried(a, 1000, true, lineStart, later)
	}
	if l.room != firstRoom {
		t.Fatalf("one host took the room to %d", l.room)
	}
	for _, from := range []netip.Addr{b, a, b, a} {
		l.carried(from, 1000, true, lineStart, later)
	}
	cut := l.room
	if cut != firstRoom*4/5 {
		t.Fatalf("one overflow took the room to %d", cut)
	}
	if l.carried(a, mostBooked, false, later, later); l.room <= cut {
		t.Error("the room does not recover")
	}
}
