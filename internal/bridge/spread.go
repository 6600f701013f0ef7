package bridge

import (
	"math"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/placement"
)

// Where identities are sparse, eight peers own over twice the usual share, and a busy host gives each peer the same time.
// They keep answering, so nobody stands in, and the whole load would end with them. journal/sparse-regions.md has the figures.

const (
	// spreadEvery is also the half-life of a peer's output.
	spreadEvery = 30 * time.Second
	// A bundle is spread if its peers need longer for their quorums than fairPeers of the usual speed would for all, and over spreadAfter.
	fairPeers   = 10
	spreadAfter = 2 * placement.BridgeWait
	// Any spreadQuorum of the nearest spreadHosts then make its quorum too. That many are all liars about as seldom as five of eight.
	spreadHosts  = 3 * item.Copies
	spreadQuorum = 2 * item.Quorum
)

// spread finds the bundles whose quorums would come far behind the others. Locators stay, since a client that misses one cannot know that it exists.
func (pl *planner) spread() {
	if pl.now.Sub(pl.spreadAt) < spreadEvery {
		return
	}
	pl.spreadAt = pl.now
	var (
		lots        []*lot
		output      = map[*lot]float64{} // of the peers at which it is queued
		needed, sum int
	)
	for _, p := range pl.listing {
		if p.output > 0 && p.standing == working && p.neededForQuorum() {
			needed, sum = needed+1, sum+p.output
			for _, l := range p.queues[backfill] {
				if !l.promised && l.stage(p) == queued {
					if output[l] == 0 {
						lots = append(lots, l)
					}
					output[l] += float64(p.output)
				}
			}
		}
		p.output /= 2
	}
	if 2*len(pl.awaitingUplink[backfill]) >= needed { // further peers would only share the bridge's own line
		return
	}
	// A lot's peers share its missing copies by their outputs. Times are in the two half-lives that an output stands for.
	all, takes := 0.0, map[*peer]float64{}
	for _, l := range lots {
		missing := float64(l.size * max(item.Quorum-l.holders(), 0))
		all += missing
		for _, at := range l.placings {
			if at.stage == queued {
				takes[at.peer] += missing / output[l]
			}
		}
	}
	limit := max(all*float64(needed)/float64(fairPeers*sum), float64(spreadAfter/(2*spreadEvery)))
	for _, l := range lots {
		if l.spread || l.records[0].Key.Kind != item.Bundle {
			continue
		}
		wasBehind := l.behind // one look is not enough: a peer that has only just begun to sign seems slow
		if l.behind = l.medianWait(takes) > limit; l.behind && wasBehind {
			for _, at := range l.placings {
				l.own = max(l.own, uint64(at.peer.ID)^l.point)
			}
			l.spread, pl.spreadLots = true, append(pl.spreadLots, l)
			pl.plan(l)
		}
	}
}

// lacksSpreadQuorum reports whether the lot is spread, and too few of its placings pass a test.
// Five would not do: among so many hosts there are often five liars, and they can be the first to sign.
func (l *lot) lacksSpreadQuorum(test func(placing) bool) bool {
	return l.spread && l.hostsWithin(math.MaxUint64, test) < spreadQuorum && l.hostsWithin(l.own, test) < item.Quorum
}

// awaitsSpreadQuorum reports whether it lacks one, and some host may yet sign.
func (l *lot) awaitsSpreadQuorum() bool {
	return l.expectsMore && l.lacksSpreadQuorum(l.counts)
}

// awaitsOwnQuorums reports whether five of some spread lot's own hosts have yet to sign. Until they have, clients must search for it.
func (pl *planner) awaitsOwnQuorums() bool {
	for ; len(pl.spreadLots) > 0; pl.spreadLots[0], pl.spreadLots = nil, pl.spreadLots[1:] {
		if l := pl.spreadLots[0]; !l.settled && l.hostsWithin(l.own, l.counts) < item.Quorum {
			return true
		}
	}
	return false
}

// medianWait goes by the peers at which the lot is queued, and that have signed lately.
func (l *lot) medianWait(takes map[*peer]float64) float64 {
	var waits []float64
	for _, at := range l.placings {
		if at.stage == queued && at.peer.output > 0 {
			waits = append(waits, takes[at.peer])
		}
	}
	if slices.Sort(waits); len(waits) == 0 {
		return 0
	}
	return waits[len(waits)/2]
}
