package routing

import (
	"maps"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/beat"
	"github.com/larchain/tracewell/internal/transport"
)

// Neighbours that die together are the deaths that cannot wait. So a round is
// sent in parts, and one overdue answer has all the others pinged at once.
const (
	roundParts = 4
	overdue    = 1500 * time.Millisecond
	// There are two such alarms in alarmWindow at most, which bounds what a slow
	// or spiteful neighbour can add to the pings.
	alarmWindow = 6 * round
	// maxWatched bounds the peers that are watched; the nearest stay.
	maxWatched = 256
)

// Watch sets the peers that are neighbours however far away they are. Those
// that are new to the list are checked, as by [Member.Check].
func (m *Member) Watch(contacts []transport.Contact) {
	contacts = slices.Clone(contacts)
	SortByDistance(contacts, uint64(m.table.self))
	contacts = contacts[:min(len(contacts), maxWatched)]
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, c := range contacts {
		if m.isLive(c) && !slices.Contains(m.watched, c) && !m.recheck(c) {
			beat.Signal(m.changed)
		}
		if m.givenUp(c) && !slices.Contains(m.watched, c) {
			m.queue(c) // it may be a guest
		}
	}
	m.watched = contacts
	maps.DeleteFunc(m.guests, func(c transport.Contact, _ Neighbour) bool { return !slices.Contains(contacts, c) })
	m.suggest(m.watched, false)
}

// Check has peers pinged soon, unless they have answered within a round or are
// known to be silent. They are no neighbours until they have answered.
func (m *Member) Check(contacts []transport.Contact) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.crowded() {
		return
	}
	for _, c := range contacts {
		if m.isLive(c) {
			m.recheck(c)
		}
	}
	m.suggest(contacts, false)
}

// recheck pings a live peer that has not been pinged for a round, and reports whether it is
// now in doubt. The caller holds m.mu.
func (m *Member) recheck(c transport.Contact) bool {
	l := m.live[c.ID]
	if min(time.Since(l.seen), time.Since(l.pinged)) > round+overdue && !m.crowded() && m.queue(c) {
		l.doubted = true
	}
	return l.doubted
}

// expects reports whether a peer has answered so lately that the path to it is open.
func (m *Member) expects(c transport.Contact) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.isLive(c) && time.Since(m.live[c.ID].seen) < 2*round
}

// alarm pings every live neighbour.
func (m *Member) alarm() {
	contacts := m.closeWatch()
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.crowded() || time.Since(m.alarms[0]) < alarmWindow || time.Since(m.alarms[1]) < pingTimeout {
		return
	}
	m.alarms = [2]time.Time{m.alarms[1], time.Now()}
	for _, c := range contacts {
		if m.isLive(c) {
			m.queue(c)
		}
	}
}

// inPart returns the neighbours whose turn is in one part of a round. A crowded
// member has them all in the first, which it thins. The caller holds m.mu.
func (m *Member) inPart(neighbours []transport.Contact, part int) []transport.Contact {
	return slices.DeleteFunc(neighbours, func(c transport.Contact) bool {
		if m.crowded() {
			return part != 0
		}
		return int(c.ID%roundParts) != part
	})
}
