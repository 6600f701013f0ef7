package transport

import (
	"net/netip"
	"time"

	"github.com/larchain/tracewell/internal/base/recent"
)

const (
	// minLane is the slowest uplink that is not flooded, in bytes a second.
	minLane = 64_000 / 8
	// A lane's tally is judged once it has speedSample pieces and has run for laneTally.
	laneTally = time.Second
	// The nth rise in a row is n 128ths, up to maxRises.
	maxRises = 32
	// A lane stays shut for laneMemory after a caller has shown that the link is faster.
	laneMemory = time.Minute
)

// A slowLane paces an uplink that is slower than [minCeiling]. Only callers' losses can show that, and those may
// be their own lines', or lies. So the lane holds only replies to hosts that have lost much at the link's least
// pace. Any other host is served at that pace, and shuts the lane if its reply keeps up.
type slowLane struct {
	pace   int       // zero while it is shut
	free   time.Time // when it will have sent all that it was given
	faster time.Time // when a caller last showed that it is not needed
	hosts  *recent.Map[netip.Prefix, struct{}]

	// era changes with each cut, and is never zero. Losses are told late, so only those of pieces sent in it count.
	era        uint8
	start      time.Time
	sent, lost int
	rises      int // since the last cut
}

func newSlowLane() slowLane {
	return slowLane{hosts: recent.New[netip.Prefix, struct{}](defaultMaxTransfers), era: 1}
}

// holds reports whether replies to a host go by the lane.
func (l *slowLane) holds(host netip.Prefix) bool {
	if l.pace == 0 {
		return false
	}
	_, held := l.hosts.Get(host)
	return held
}

// limit returns the speed of a link that would otherwise be taken to have the given one.
func (l *slowLane) limit(speed int) int {
	if l.pace == 0 {
		return speed
	}
	return min(l.pace, speed)
}

// repeated counts a piece that a host has pulled again.
func (l *slowLane) repeated(host netip.Prefix, t *transfer, seq int, link *uplink, now time.Time) {
	if t.eras != nil && t.eras[seq] == l.era {
		l.lost++
	}
	if t.repeated <= max(t.sent/8, minReordering) {
		return
	}
	if l.pace == 0 && link.floored() && now.Sub(l.faster) > laneMemory {
		l.cut(minCeiling, now)
	}
	if l.pace > 0 {
		l.hosts.Put(host, struct{}{})
	}
}

// sending books the lane for some pieces. Its pace drops to just under what got through
// once over a fifth are lost, which noise seldom explains. Otherwise it rises, ever faster, until the lane is not needed.
func (l *slowLane) sending(t *transfer, seqs []int, now time.Time) {
	if t.eras == nil {
		t.eras = make([]uint8, t.total)
	}
	for _, seq := range seqs {
		if seq < t.total {
			t.eras[seq] = l.era
		}
	}
	l.free = later(l.free, now).Add(timeFor(len(seqs)*MaxDatagram, l.pace))
	if l.sent += len(seqs); l.sent < speedSample || now.Sub(l.start) < laneTally {
		return
	}
	if l.lost > l.sent/5 {
		l.cut(l.pace*max(l.sent-l.lost, l.sent/2)/l.sent*15/16, now)
		return
	}
	l.rises = min(l.rises+1, maxRises)
	if l.pace += l.pace * l.rises / 128; l.pace > 2*minCeiling {
		l.pace = 0
	}
	l.start, l.sent, l.lost = now, 0, 0
}

func (l *slowLane) cut(pace int, now time.Time) {
	l.pace, l.era, l.rises = max(pace, minLane), l.era%255+1, 0
	l.start, l.sent, l.lost = now, 0, 0
}

// arrived takes the speed at which a caller says that its reply has come.
func (l *slowLane) arrived(speed int, now time.Time) {
	if speed > minCeiling/8*7 && speed > l.pace {
		l.pace, l.faster = 0, now
	}
}
