package planner

import (
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/replica/placement"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
)

// A peer's room goes to its places, then to its site's first mirrors, then to spare copies, and last to further mirrors.
// What stays free takes a load or a repair until copies have been proved and dropped.
const (
	// A site's only copy saves its clients a round trip to another continent, so it leaves only firstFreePercent
	// of the capacity. Any further mirror saves much less, and leaves [placement.SpareFreePercent].
	firstFreePercent = 10
	// A higher level must leave raisePercent more, or a peer near the line would copy and drop the same mirrors by turns.
	raisePercent = 2
)

// MirrorBytes has, for each level, the size of the mirrors that it adds to the level below.
type MirrorBytes [hint.AllMirrors + 1]int64

// Fit returns the highest level whose mirrors all fit in the room that places leave, for a peer that is now at some level.
func (b *MirrorBytes) Fit(room, capacity int64, now hint.Level) (fits hint.Level) {
	for level := hint.Level(1); level <= hint.AllMirrors; level++ {
		free := int64(firstFreePercent)
		if level > hint.FirstMirrors {
			free = placement.SpareFreePercent
		}
		if level > now {
			free += raisePercent
		}
		if room -= b[level]; room < capacity/100*free {
			break
		}
		fits = level
	}
	return fits
}

// fitMirrors sets the level that this peer has room for. A spare copy that is wanted as a mirror counts as one.
func (p *Planner) fitMirrors(wanted []*choice) {
	m := &p.mirrors
	if m.reserved = 0; !m.willing {
		m.kept = 0
		return
	}
	var bytes MirrorBytes
	spare := &bytes[hint.FirstMirrors+1] // the levels past the first mirrors get what spare copies leave
	room := p.room().all
	for _, s := range p.shards {
		if s.isSpare() {
			*spare += s.size
		} else if s.state.Owns() {
			room -= s.size
		}
	}
	for _, c := range wanted {
		switch s, _ := p.find(c.shard); {
		case s == nil || s.size == 0:
			bytes[c.level] += m.size
		case !s.isSpare():
			bytes[c.level] += s.size
		case c.isFirst():
			bytes[c.level] += s.size
			*spare -= s.size
		}
	}
	m.kept = bytes.Fit(room, p.local.Capacity, m.kept)
	m.reserved = p.local.Capacity / 100 * firstFreePercent
	for _, size := range bytes[:min(m.kept, hint.FirstMirrors)+1] {
		m.reserved += size
	}
}

// isFirst reports whether a choice, which may be nil, is for a site's only copy.
func (c *choice) isFirst() bool { return c != nil && c.level <= hint.FirstMirrors }

// hasSpares reports whether clients should count on this peer's spare copies. As with mirrors, that waits until 15 in 16 are filled.
// It ends when over an eighth are not, and with a backfill, which passes most of them over.
func (p *Planner) hasSpares() bool {
	m, filled, due := &p.mirrors, 0, 0
	if p.local.Filling || p.local.leaving() {
		return false
	}
	for _, id := range m.further {
		if s, _ := p.find(id); s != nil && s.mostHere && (s.state.Owns() || s.state == custody.Mirror) {
			filled++
		} else if due += int(bit(p.isOwnedNearby(id))); due > len(m.further)/8 {
			return false
		}
	}
	return filled > 0 && due <= (filled+due)>>(4-bit(m.spares))
}

// mayBeginMirror reports whether the room for mirrors is really free. Surplus may take it until it can be dropped.
func (p *Planner) mayBeginMirror() bool {
	return !p.local.Full && p.local.Free > p.local.Capacity/100*firstFreePercent
}
