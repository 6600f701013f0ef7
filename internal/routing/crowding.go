package routing

import (
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/transport"
)

// On an overloaded line or machine, pings go unanswered though nobody has died.
// Each peer that is then dropped and found again costs more pings, so the
// overload would outlast its cause. A death does not slow the answers of the
// living, which tells the two apart.
const (
	// crowdedPing is the mean time of answered pings past which a member sends
	// fewer, and takes a silence less seriously.
	crowdedPing = 500 * time.Millisecond
	// While it is crowded, a round has crowdedRound pings, crowdedVerifying
	// strangers are pinged at once, and a neighbour may miss crowdedMisses in a row.
	crowdedRound     = 12
	crowdedVerifying = 2
	crowdedMisses    = 3
)

// The methods below run with m.mu held.

// timePing counts for little more than crowdedPing, so that a few slow peers cannot tip the mean.
// It leaves out those not heard lately, since a path's first packet can be slow on an idle network too.
func (m *Member) timePing(to transport.Contact, took time.Duration) {
	if m.isLive(to) && (m.crowded() || time.Since(m.live[to.ID].seen) < 3*round) {
		m.pingTime += (min(took, 2*crowdedPing) - m.pingTime) / 16
	}
}

func (m *Member) crowded() bool { return m.pingTime > crowdedPing }

// excuse reports whether a peer's silence is put down to the crowding.
func (m *Member) excuse(c transport.Contact) bool {
	if !m.crowded() || !m.isLive(c) {
		return false
	}
	l := m.live[c.ID]
	l.misses++
	return l.misses <= crowdedMisses
}

// thin cuts a crowded member's round down to the peers that were pinged longest ago.
func (m *Member) thin(round []transport.Contact) []transport.Contact {
	if !m.crowded() {
		return round
	}
	pinged := func(c transport.Contact) time.Time {
		if m.isLive(c) {
			return m.live[c.ID].pinged
		}
		s, _ := m.silent.Get(c)
		return s.last
	}
	slices.SortStableFunc(round, func(a, b transport.Contact) int { return pinged(a).Compare(pinged(b)) })
	return round[:min(len(round), crowdedRound)]
}
