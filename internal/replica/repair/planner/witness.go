package planner

import (
	"cmp"
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/storage/store"
)

// A proofRecord is how a partner has done in the proofs of a shard.
type proofRecord struct {
	// shown is what it has passed with, in a proof that began at shownAt, or is empty.
	shown   holdings.Contents
	shownAt Time
	// summoned says that no other can stand in for it, while it has a place in the core.
	summoned bool
	// tried says that a proof has asked it since then.
	tried bool
	owed  []store.Entry
	// It has failed every proof since failingSince, or that is zero. For that it has no place until barredUntil.
	failingSince, barredUntil Time
}

func (t *candidate) hasPass() bool { return t.proofRecord != nil && t.shown.Count() > 0 }

func (t *proofRecord) revoke() { t.shown = holdings.Contents{} }

func (t *candidate) wasTried() bool { return t.proofRecord != nil && t.tried }

func (t *candidate) failsProofs() bool { return t.proofRecord != nil && t.failingSince != 0 }

func (p *Planner) bars(t *candidate) bool { return t.proofRecord != nil && p.before(t.barredUntil) }

// vouches reports whether a partner's proof of a shard would count.
func (s *shard) vouches(t *candidate) bool {
	return t.liveness == live && t.owns() && t.record.Sound() && !s.near.sybilClusters.Has(s.distance(t.partner))
}

// hasShown reports whether a partner's pass is for all that this peer has of a shard now.
func (p *Planner) hasShown(s *shard, t *candidate) bool {
	return t.hasPass() && t.shown.Same(p.copyOf(s).Owed())
}

// reviewPasses cancels the proofs of the holders that have claimed less since. The others are
// watched even if they have lost their places, so that they can make up for one that falls silent.
func (p *Planner) reviewPasses(s *shard) {
	for _, t := range s.candidates {
		if !t.hasPass() {
			continue
		}
		lost := t.polledAt > t.shownAt && t.poll == nil && p.believed(t.partner) && (!t.owns() || t.current && t.lacks(s.held.Settled, s.held.Positions))
		if p.retirement.setBack = p.retirement.setBack || p.local.Retiring && (lost || t.liveness == silent); lost {
			t.revoke()
		} else {
			p.watch(t.partner)
		}
	}
}

// findWitnesses returns the owners that have proved this peer's copy or are to, or nil if too few could. They are those with
// places that seem to have it. Where the places are under eight, owners that are stuck with a part make up the number.
func (p *Planner) findWitnesses(s *shard) (witnesses []*candidate) {
	if s.redundant {
		return slices.Clone(s.places)
	}
	able := func(t *candidate) bool {
		return (t.counts() || p.hasPart(s, t) && t.owns() && s.partOf(t).outlasts(p.ownPart(s))) && !t.lacks(s.held.Settled, s.held.Positions)
	}
	var hosts, placed hostSet
	for _, t := range s.candidates {
		hasPlace := slices.Contains(s.places, t)
		if hasPlace {
			placed.add(t.host)
		}
		if hasPlace && able(t) || s.vouches(t) && p.hasShown(s, t) {
			hosts.add(t.host)
			witnesses = append(witnesses, t)
		}
	}
	likelier := func(a, b *candidate) int {
		return cmp.Or(trueFirst(!a.failsProofs(), !b.failsProofs()), cmp.Compare(b.has.Count(), a.has.Count()))
	}
	for _, t := range slices.SortedStableFunc(slices.Values(s.candidates), likelier) {
		if placed.len < item.Copies && !placed.has(t.host) && !hosts.has(t.host) && p.hasPart(s, t) && able(t) {
			placed.add(t.host)
			hosts.add(t.host)
			witnesses = append(witnesses, t)
		}
	}
	if hosts.len < item.Copies {
		return nil
	}
	return witnesses
}

// summonCore is for a shard's first proof. The places that it asks must pass, and so must those in the inner core, once they have
// copied the shard. Later arrivals need not, or a peer among steady faults would always be waiting for one.
func (s *shard) summonCore() {
	for _, t := range s.places {
		if t.wasTried() || s.distance(t.partner) <= s.near.inner {
			t.proofRecord = cmp.Or(t.proofRecord, &proofRecord{})
			t.summoned = true
		}
	}
}

// excuseUnplaced is for a copy that could go now, without those of the summoned who have no place. A retirement still has to wait for
// its other shards. If it then waited for each of those who came back empty, it would never end among steady faults.
func (s *shard) excuseUnplaced() {
	for _, t := range s.candidates {
		if t.proofRecord != nil && !slices.Contains(s.places, t) {
			t.summoned = false
		}
	}
}

// unshown returns the witnesses that have yet to show a shard.
func (p *Planner) unshown(s *shard) []*candidate {
	return slices.DeleteFunc(slices.Clone(s.witnesses), func(t *candidate) bool { return p.hasShown(s, t) })
}

// due returns those of them that may be asked now. The rest after a failure holds back only those who have been tried.
func (p *Planner) due(s *shard) []*candidate {
	if p.before(s.restUntil) {
		return slices.DeleteFunc(p.unshown(s), (*candidate).wasTried)
	}
	return p.unshown(s)
}
