package bridge

import (
	"fmt"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
)

// A shortage is why a lot cannot be stored. The zero one is none.
type shortage struct {
	state  State
	advice string
}

// shortage looks at the lots that have long been out of peers. One is enough to tell why.
func (pl *planner) shortage() shortage {
	pl.starved = slices.DeleteFunc(pl.starved, func(l *lot) bool { return l.stored })
	if len(pl.starved) == 0 {
		return pl.slowness()
	}
	l := pl.starved[0]
	coming := func(p *peer) bool {
		stage := l.stage(p)
		return stage == sound || stage != declined && (p.takesOffers() || slices.Contains(pl.awaitingUplink[l.priority], p))
	}
	if pl.hasQuorumOf(coming) {
		return pl.slowness()
	}
	var peers [suspect + 1]int
	for _, p := range pl.listing {
		peers[p.standing]++
	}
	advice := fmt.Sprintf("%v is on %d hosts of the %d that it needs; %d peers are known, %d have no room, and %d do not give back what they sign for",
		l.records[0].Key, l.holders(), item.Quorum, len(pl.listing), peers[full], peers[suspect])
	if pl.hasQuorumOf(func(p *peer) bool { return p.standing == full || coming(p) }) {
		return shortage{NoRoom, advice}
	}
	return shortage{NoPeers, advice}
}

// hasQuorumOf reports whether the peers of some kind are on enough hosts to store a lot.
func (pl *planner) hasQuorumOf(kind func(*peer) bool) bool {
	var hosts hostSet
	for _, p := range pl.listing {
		if len(hosts) < item.Quorum && kind(p) {
			hosts = hosts.with(p.host.prefix)
		}
	}
	return len(hosts) == item.Quorum
}

// slowness tells of lots that peers are found for, but that do not get there, and of blocks that wait behind unsettled ones.
func (pl *planner) slowness() shortage {
	for pr, waiting := range pl.unstored {
		if waited := pl.now.Sub(pl.storedAt[pr]); waited >= slowAfter && (waiting > 0 || priority(pr) == backfill && pl.pressed[pr] && pl.busy()) {
			return shortage{Slow, fmt.Sprintf("items wait, and none of them has reached %d hosts in %v; this bridge's uplink is slow, or the peers are slow or busy",
				item.Quorum, waited.Round(time.Second))}
		}
	}
	return shortage{}
}
