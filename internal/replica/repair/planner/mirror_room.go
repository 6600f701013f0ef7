package planner

import "github.com/larchain/tracewell/internal/overlay/hint"

// Mirrors have the room that owned shards leave, but for these shares of the capacity, in percent. What stays free
// takes a load or a repair until mirrors have been proved and dropped. Durable copies leave less: see [placement.Fit].
const (
	// A site's only copy saves its clients a round trip to another continent, so it may take room that
	// the places past the eighth leave free. Any further copy saves much less, and leaves as much as they do.
	firstFreePercent, furtherFreePercent = 10, 24
	// A higher level must leave raisePercent more, or a peer near the line would copy and drop the same mirrors by turns.
	raisePercent = 2
)

// MirrorBytes has, for each level, the size of the mirrors that it adds to the level below.
type MirrorBytes [hint.AllMirrors + 1]int64

// Fit returns the highest level whose mirrors all fit in the room that owned shards leave, for a peer that is now at some level.
func (b *MirrorBytes) Fit(room, capacity int64, now hint.Level) (fits hint.Level) {
	for level := hint.Level(1); level <= hint.AllMirrors; level++ {
		free := int64(firstFreePercent)
		if level > hint.FirstMirrors {
			free = furtherFreePercent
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

// fitMirrors sets the level that this peer has room for, if it owns so many bytes, and the level that it offers.
func (p *Planner) fitMirrors(wanted []*choice, owned int64) {
	m := &p.mirrors
	if !m.willing {
		m.kept, m.offered = 0, 0
		return
	}
	var bytes MirrorBytes
	for _, c := range wanted {
		if s, _ := p.find(c.shard); s != nil && s.size > 0 {
			bytes[c.level] += s.size
		} else {
			bytes[c.level] += m.size
		}
	}
	room, _ := p.room()
	m.kept = bytes.Fit(room-owned, p.local.Capacity, m.kept)
	m.offered = p.filledLevel(wanted)
}

// filledLevel returns the level to offer. It rises only as far as the mirrors are filled, or clients would ask for them in vain.
// Peers that start together offer first, since each would otherwise fill its disk as if it were alone at its site.
func (p *Planner) filledLevel(wanted []*choice) hint.Level {
	m := &p.mirrors
	if m.offered >= m.kept || m.size == 0 || p.before(p.startedAt.Add(2*usualPatience)) {
		return m.kept
	}
	var all, due [hint.AllMirrors + 1]int
	for _, c := range wanted {
		s, _ := p.find(c.shard)
		// A shard has no items if its sources claim none, or none has been found in time.
		filled := s != nil && (s.mostHere || !s.hasItems() && s.trustUntil != 0 && !p.before(s.trustUntil))
		for level := c.level; level <= m.kept; level++ {
			all[level], due[level] = all[level]+1, due[level]+int(bit(!filled))
		}
	}
	level := m.kept
	for level > m.offered && due[level] > all[level]/16 { // a few are always moving
		level--
	}
	return level
}

// mayBeginMirror reports whether the room for mirrors is really free. Surplus may take it until it can be dropped.
func (p *Planner) mayBeginMirror() bool {
	return !p.local.Full && p.local.Free > p.local.Capacity/100*firstFreePercent
}
