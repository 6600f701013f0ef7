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

// fitMirrors sets the level that this peer has room for, and the level that it offers. A spare copy that is wanted as a mirror counts as one.
func (p *Planner) fitMirrors(wanted []*choice) {
	m := &p.mirrors
	if m.reserved = 0; !m.willing {
		m.kept, m.offered, m.filling = 0, 0, false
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
	p.offerMirrors(wanted)
	m.reserved = p.local.Capacity / 100 * firstFreePercent
	for _, size := range bytes[:min(m.kept, hint.FirstMirrors)+1] {
		m.reserved += size
	}
}

// isFirst reports whether a choice, which may be nil, is for a site's only copy.
func (c *choice) isFirst() bool { return c != nil && c.level <= hint.FirstMirrors }

// offerMirrors sets the level to offer. It rises only as far as the mirrors are filled, or clients would ask for them in vain.
// Peers that start together offer first, since each would otherwise fill its disk as if it were alone at its site. They say that they are filling.
func (p *Planner) offerMirrors(wanted []*choice) {
	m := &p.mirrors
	var all, due [hint.AllMirrors + 1]int
	for _, c := range wanted {
		s, _ := p.find(c.shard)
		// A shard has no items if its sources claim none, or none has been found in time.
		filled := s != nil && (s.mostHere || !s.hasItems() && s.trustUntil != 0 && !p.before(s.trustUntil))
		for level := c.level; level <= m.kept; level++ {
			all[level], due[level] = all[level]+1, due[level]+int(bit(!filled))
		}
	}
	level, early := m.kept, m.size == 0 || p.before(p.startedAt.Add(2*usualTimeout))
	unchosen := m.own.Level == 0                                                  // a backfill or a queue has put off the look, so it cannot tell what is due
	for !early && level > m.offered && (unchosen || due[level] > all[level]/16) { // a few are always moving
		level--
	}
	// A client loses about as much by an empty mirror that is listed as by a filled one that is not.
	m.offered, m.filling = level, unchosen || due[level] > all[level]/2 || due[level] > all[level]/4 && m.filling
}

// hasSpares reports whether clients should count on this peer's spare copies. As with a level, that waits until 15 in 16 are filled.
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
