package membership

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	// Holders that fall silent within together of each other may have left repair no time.
	together = 10 * time.Minute
	// A stored item may have only a quorum of holders. Churn takes so few too, so they count only if one sweep has missed them all.
	atOnce = homeSweep + 3*round
	// A peer that has fallen silent is remembered for mourning, among the latest maxDeparted. That is a day's churn of two home slices.
	mourning    = 24 * time.Hour
	maxDeparted = 256
	// A peer that came less than settling before the holders went may have copied nothing from them.
	settling = time.Minute
)

// departures holds the stay of each peer that has fallen silent, until it answers again. It outlasts the peer's place in the table.
type departures map[transport.ID]wire.Stay

func byGone(a, b wire.Stay) int { return a.Gone.Compare(b.Gone) }

func (d departures) add(s wire.Stay) {
	if d[s.ID] = s; len(d) > maxDeparted {
		delete(d, slices.MinFunc(slices.Collect(maps.Values(d)), byGone).ID)
	}
}

// outages returns the runs of departures that are long enough, and close enough in time, to have taken every copy of something.
func (d departures) outages() [][]wire.Stay {
	if len(d) < item.Quorum {
		return nil
	}
	maps.DeleteFunc(d, func(_ transport.ID, s wire.Stay) bool { return time.Since(s.Gone) > mourning })
	gone := slices.SortedFunc(maps.Values(d), byGone)
	few := slices.DeleteFunc(runsOf(gone, item.Quorum, atOnce), func(run []wire.Stay) bool { return len(run) >= item.Copies })
	return append(runsOf(gone, item.Copies, together), few...)
}

// runsOf returns the longest runs of stays, which are in order, that have ended within some time.
func runsOf(gone []wire.Stay, least int, within time.Duration) (runs [][]wire.Stay) {
	end := 0
	for i, first := range gone {
		before := end
		for end < len(gone) && gone[end].Gone.Sub(first.Gone) < within {
			end++
		}
		if end > before && end-i >= least {
			runs = append(runs, gone[i:end])
		}
	}
	return runs
}

// A Fate is what has become of those who held the keys at a point. Only peers that were there before an
// outage can have outlived it with a copy: later ones take the holders' places, and have nobody to copy from.
type Fate uint8

const (
	// Kept means that a holder has outlived every outage, as far as this peer can tell.
	Kept Fate = iota
	// KeptIfHere means that all who outlived one may have been too full to hold the keys. This peer is among
	// the nearest, so it can tell by its own disk. If none of those has them, they are most of whom a client asks.
	KeptIfHere
	// Lost means that the holders fell silent together. Those who are left lack the items whether they are stored or not.
	Lost
)

// Holders returns the fate of those who held the keys at a point.
func (m *Member) Holders(point uint64) (worst Fate) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, run := range m.departed.outages() {
		if gone, hosts := m.nearestHosts(run, point); hosts >= item.Quorum {
			worst = max(worst, m.fate(gone, hosts, point))
		}
	}
	return worst
}

// stays returns some of those of this peer, the live and the departed. It needs m.mu.
func (m *Member) stays(wanted func(transport.ID) bool) (found []wire.Stay) {
	if self := m.table.Self(); wanted(self) {
		found = append(found, wire.Stay{Entry: hint.Entry{Contact: transport.Contact{ID: self}, Hint: m.own}, Met: m.firstStarted, Heard: time.Now(), Away: m.away})
	}
	for _, p := range m.peers {
		if p.standing() == live && wanted(p.ID) {
			found = append(found, p.stay())
		}
	}
	for id, s := range m.departed {
		if wanted(id) {
			found = append(found, s)
		}
	}
	return found
}

func sortStays(stays []wire.Stay, point uint64) {
	slices.SortFunc(stays, func(a, b wire.Stay) int { return cmp.Compare(uint64(a.ID)^point, uint64(b.ID)^point) })
}

// nearestHosts returns the stays nearest to a point, in order, as far as it takes to have a host for each copy, and how many hosts they have.
func (m *Member) nearestHosts(stays []wire.Stay, point uint64) ([]wire.Stay, int) {
	stays = slices.Clone(stays)
	sortStays(stays, point)
	hosts := map[netip.Prefix]bool{}
	for i, s := range stays {
		if hosts[m.table.Host(s.Contact)] = true; len(hosts) == item.Copies {
			return stays[:i+1], len(hosts)
		}
	}
	return stays, len(hosts)
}

// fate looks for a holder among the peers that are nearer than the last of some that are gone. A peer that is not
// sound may hold nothing. Nor may one that offers no room for mirrors, so it takes as many of those as there are copies.
func (m *Member) fate(gone []wire.Stay, hosts int, point uint64) Fate {
	distance := func(id transport.ID) uint64 { return uint64(id) ^ point }
	cameBy, stayedUntil := inTime(gone), slices.MaxFunc(gone, byGone).Gone.Add(together)
	last, self := distance(gone[len(gone)-1].ID), distance(m.table.Self())
	maybeFull, beforeSelf := 0, 0
	for _, s := range m.stays(func(id transport.ID) bool { return distance(id) < max(last, self) }) {
		if s.Failing = m.table.Hint(s.Contact).Failing; !s.Sound() || s.Met.After(cameBy) || spans(s.Away, gone) || !s.Gone.IsZero() && s.Gone.Before(stayedUntil) {
			continue
		}
		if distance(s.ID) < last {
			if maybeFull++; s.Mirrors {
				return Kept
			}
		}
		if distance(s.ID) < self {
			beforeSelf++
		}
	}
	switch {
	case maybeFull < item.Copies && hosts == item.Copies:
		return Lost
	case beforeSelf < item.Copies:
		return KeptIfHere
	}
	return Kept
}

// inTime returns when a peer must have come, to have what some had that are gone. Where those were new themselves, half of their time will do.
func inTime(gone []wire.Stay) time.Time {
	met, went := gone[0].Met, slices.MinFunc(gone, byGone).Gone
	for _, s := range gone {
		if met = earlier(met, s.Met); s.Heard.After(went) { // a far one is missed minutes after it went
			went = s.Heard
		}
	}
	return went.Add(-min(settling, went.Sub(met)/2))
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
