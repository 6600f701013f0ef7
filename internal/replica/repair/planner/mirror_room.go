package planner

import "github.com/larchain/tracewell/internal/overlay/hint"

// Mirrors use the room that owned shards leave, but keep these percentages of
// the capacity free. The free room absorbs a backfill or a repair until mirrors
// have been proved and dropped. Owned shards leave less: see [placement.Fit].
const (
	// A site's only copy saves its clients a round trip to another continent,
	// so it may take room that the slots past the eighth leave free. Any
	// further copy saves much less, and leaves as much free as those slots do.
	firstFreePercent, furtherFreePercent = 10, 24
	// A rise in level must leave raisePercent more, or a peer near the limit
	// would copy and drop the same mirrors by turns.
	raisePercent = 2
)

// MirrorBytes has, for each level, the size of the mirrors that it adds to the level below.
type MirrorBytes [hint.AllMirrors + 1]int64

// Fit returns the highest level whose mirrors all fit in room, with the
// required share of capacity left free. now is the peer's present level, above
// which a further margin applies.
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

// fitMirrors sets the level of mirrors that this peer has room for beside its
// owned bytes, and the level that it advertises. A shard of unknown size is
// assumed to be of the mean size.
func (p *Planner) fitMirrors(wanted []*mirrorChoice, owned int64) {
	m := &p.mirrors
	if !m.enabled {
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

// filledLevel returns the level of mirrors to advertise. It rises only as far
// as the mirrors have been copied, or clients would ask for them in vain. Just
// after a start it is the full level: peers that start together would otherwise
// each fill their disks as if alone at their site.
func (p *Planner) filledLevel(wanted []*mirrorChoice) hint.Level {
	m := &p.mirrors
	if m.offered >= m.kept || m.size == 0 || p.before(p.startedAt.Add(2*normalTimeout)) {
		return m.kept
	}
	var all, due [hint.AllMirrors + 1]int
	for _, c := range wanted {
		s, _ := p.find(c.shard)
		// A shard counts as empty if no source has claimed items in time.
		filled := s != nil && (s.mostlyComplete || !s.hasItems() && s.trustUntil != 0 && !p.before(s.trustUntil))
		for level := c.level; level <= m.kept; level++ {
			all[level], due[level] = all[level]+1, due[level]+int(bit(!filled))
		}
	}
	level := m.kept
	for level > m.offered && due[level] > all[level]/16 { // a few mirrors are always being copied
		level--
	}
	return level
}

// mayBeginMirror reports whether the peer has the processor time for a new
// mirror, and the room for it is really free. Surplus may occupy that room
// until it can be dropped.
func (p *Planner) mayBeginMirror() bool {
	return !p.local.Full && !p.waitsForTurn() && p.local.Free > p.local.Capacity/100*firstFreePercent
}
