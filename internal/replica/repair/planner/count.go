package planner

import (
	"net/netip"
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/placement"
)

// A shard's copies are counted by [holdings.ItemSet]. This file decides which
// items are taken to exist, and whose copies count.

// assess works out, before a shard's slots are assigned, how large the shard
// is, which holders are silent, whose copies are complete, and how many copies
// it has.
func (p *Planner) assess(s *shard) {
	s.silentSlots, s.lastSilenceAt = 0, 0
	for _, t := range s.candidates {
		p.noteSynced(s, t)
		if t.liveness == silent && t.hasSlot {
			p.holdSlot(s, t)
		}
	}
	p.assessBackfill(s)
	s.size, s.bundles = s.estimateSize()
	known, claimed := p.itemSets(s)
	p.markCompleteCopies(s, &known, &claimed)
	p.countCopies(s, &known, &claimed)
	p.markNeeded(s)
}

// ownCopy returns this peer's items of a shard below the horizon, for counting
// copies.
func (p *Planner) ownCopy(s *shard) holdings.Copy {
	return holdings.Copy{Host: p.host, Contents: &s.held.BelowHorizon, Positions: &s.held.Positions}
}

// copy returns the items that the partner claims of the shard, for counting
// copies. It must have a claim.
func (t *candidate) copy() holdings.Copy {
	return holdings.Copy{Host: t.host, Contents: &t.has, Positions: &t.claim.Positions}
}

// believesExtraItems reports whether the items that a partner claims, and this
// peer lacks, are taken to exist. They are only if the partner passes audits
// and this peer is about to test the claim by pulling them, and only until a
// sync fails. Otherwise this peer goes by its own copy, which no liar can
// inflate.
func (p *Planner) believesExtraItems(s *shard, t *candidate) bool {
	asks := (p.pulls(s) && p.now >= p.warmupEnds || s.nudgeExpires > p.now) && !p.leavesToBackfill(s, t) && !t.summary.DistrustsAsker
	return asks && t.hasAuditedCopy() && t.failedSyncs == 0 && !p.hasCopiedAll(t)
}

// hasAuditedCopy reports whether the partner passes audits, and claims items of
// the shard other than as a mirror.
func (t *candidate) hasAuditedCopy() bool {
	return t.claim != nil && t.has.Count() > 0 && t.record.Passing() && !t.claim.Mirror
}

// itemSets returns two views of what a shard contains. known has this peer's
// items, and the extra ones that it believes in and expects to get. It decides
// whose copies are complete. claimed has as many items as any partner claims
// that is not failing audits. It decides urgency, so a false claim can only
// hurry repair.
func (p *Planner) itemSets(s *shard) (known, claimed holdings.ItemSet) {
	known.Add(p.ownCopy(s))
	claimed = known
	for _, t := range s.candidates {
		switch {
		case t.claim == nil, t.has.Same(s.held.BelowHorizon), t.discredited():
		case !p.believesExtraItems(s, t):
			claimed.AddCounts(&t.has)
		case t.promising():
			known.Add(t.copy())
			fallthrough
		default:
			claimed.Add(t.copy())
		}
	}
	return known, claimed
}

// mayCount reports whether a partner's copy may count at all: clients can reach
// the partner, it is not barred for failed proofs, and it is outside any Sybil
// cluster, whose copies could all vanish together.
func (p *Planner) mayCount(s *shard, t *candidate) bool {
	return t.liveness == live && !t.unreachable && !p.isBarred(t) && !s.near.crowds.Has(s.distance(t.partner))
}

// markCompleteCopies works out whether this peer's copy of a shard is complete,
// and whether each partner's is complete and caught up. The item sets come from
// [Planner.itemSets].
func (p *Planner) markCompleteCopies(s *shard, known, claimed *holdings.ItemSet) {
	own, holds := p.ownCopy(s), s.held.All.Count() > 0
	s.complete, s.mostlyComplete = holds && known.In(own), holds && hasMost(&s.held.BelowHorizon, claimed)
	// To be caught up, a partner needs only this peer's items, so that no third
	// peer's claim can cost it its slot. A nudged peer adds its nudger's items,
	// in order to see the shard as the nudger does.
	var due holdings.ItemSet
	if due.Add(own); s.nudgeExpires > p.now {
		if t := s.candidate(s.nudgedBy); t.claim != nil && p.believesExtraItems(s, t) && t.promising() {
			due.Add(t.copy())
		}
	}
	for _, t := range s.candidates {
		if t.claim == nil {
			t.caughtUp, t.complete = false, false
			continue
		}
		// A verdict from before the horizon moved stands until the partner has
		// been polled again.
		t.complete = (t.complete && !t.comparable || known.In(t.copy())) && (s.mostlyComplete || hasMost(&t.has, claimed))
		t.caughtUp = t.caughtUp && !t.comparable || p.keepsUpWithBackfill(s, t) ||
			due.In(t.copy()) && t.has.MayInclude(s.held.BelowHorizon) && (t.has.Count() > 0 || t.complete)
	}
}

// hasMost reports whether a copy has three quarters of the items of each kind,
// and so is worth a client's first try.
func hasMost(has *holdings.Contents, of *holdings.ItemSet) bool {
	for k, count := range of.Counts {
		if 4*has[k].Count < 3*count {
			return false
		}
	}
	return true
}

// countCopies counts a shard's copies by host, in the ways that [assessment]
// describes: a lower bound from audited claims, an upper bound that includes
// unaudited ones, and the figure for reports. Mirrors do not count.
func (p *Planner) countCopies(s *shard, known, claimed *holdings.ItemSet) {
	var kept, recent hostSet
	audited, likely := make([]holdings.Copy, 0, hostSetSize), make([]holdings.Copy, 0, hostSetSize)
	if lagging := s.trackLag(p.now, p.round, s.complete, s.held.All.Count()); s.held.All.Count() > 0 && !p.local.Unreachable {
		audited, likely = append(audited, p.ownCopy(s)), append(likely, p.ownCopy(s))
		kept.addIf(s.complete && s.state.Owns(), p.host)
		recent.addIf(lagging, p.host)
	}
	for _, t := range s.candidates {
		if t.claim == nil || !p.mayCount(s, t) {
			continue
		}
		theirs, durable := t.copy(), !t.claim.Mirror
		if t.complete && !t.comparable || p.keepsUpWithBackfill(s, t) {
			theirs = holdings.Everything(t.host)
		}
		// A holder may give way, and become a mirror, a little before this peer
		// sees that the new owners are complete. So it counts in reports for a
		// while longer.
		recent.addIf(t.trackLag(p.now, p.round, durable && known.In(theirs), t.has.Count()) && t.record.Passing(), t.host)
		kept.addIf(t.counts(), t.host)
		if durable && t.record.Passing() {
			audited = append(audited, theirs)
		}
		if durable && !t.record.Faulted() && t.misses == 0 {
			likely = append(likely, theirs)
		}
	}
	s.auditedCopies, _ = known.Hosts(audited)
	_, s.likelyCopies = claimed.Hosts(likely)
	s.copiesElsewhere = max(s.likelyCopies-int(bit(s.held.All.Count() > 0 && claimed.In(p.ownCopy(s)))), 0)
	if s.owners, s.reportedCopies = kept.len, s.auditedCopies; recent.len > 0 {
		for _, host := range recent.hosts[:recent.len] {
			audited = append(audited, holdings.Everything(host))
		}
		s.reportedCopies, _ = known.Hosts(audited)
	}
}

// estimateSize returns the bytes and the bundles of a complete copy, which a
// peer must know in order to reserve room before it has any. It takes the
// median of the audited claims, which a minority of liars cannot move. Surplus
// falls behind, so it counts only if no audited peer owns the shard.
func (s *shard) estimateSize() (bytes int64, bundles int) {
	sizes, counts := make([]int64, 0, hostSetSize), make([]int, 0, hostSetSize)
	owned := slices.ContainsFunc(s.candidates, func(t *candidate) bool { return t.hasAuditedCopy() && t.owns() })
	for _, t := range s.candidates {
		if t.hasAuditedCopy() && (t.owns() || !owned) {
			sizes, counts = append(sizes, t.has.Bytes()), append(counts, t.has[0].Count)
		}
		if t.claim != nil { // Even an unaudited claim gets room for one pull, since it may be of the last copy.
			bytes = max(bytes, min(t.has.Bytes(), holdings.PullSize))
		}
	}
	return max(bytes, s.held.All.Bytes(), placement.Median(sizes)), max(s.held.BelowHorizon[0].Count, placement.Median(counts))
}

// A lastComplete is the last round in which a copy was complete, and how many
// items it had then.
//
// While a shard grows, each holder that the bridge has skipped lacks the newest
// locators until its next sync. If different holders lack different ones, few
// copies are complete although every locator has its eight. So reports count a
// copy as complete for a short time after it has fallen behind.
type lastComplete struct {
	completeIn uint64
	had        int
	// catchUpBy is when the copy stops counting, unless it is complete again.
	catchUpBy Time
}

// trackLag records whether a copy with has items is complete in this round. It
// reports whether the copy is only lagging: it fell behind within the last
// [normalTimeout], and has lost no items.
func (l *lastComplete) trackLag(now Time, round uint64, complete bool, has int) bool {
	if complete {
		l.completeIn, l.had, l.catchUpBy = round, has, 0
	} else if l.completeIn != 0 && l.completeIn == round-1 {
		l.catchUpBy = now.Add(normalTimeout)
	}
	return has >= l.had && now < l.catchUpBy
}

const hostSetSize = 2 * item.Copies

// A hostSet counts distinct hosts, up to its size.
type hostSet struct {
	hosts [hostSetSize]netip.Prefix
	len   int
}

func (h *hostSet) has(host netip.Prefix) bool { return slices.Contains(h.hosts[:h.len], host) }

func (h *hostSet) add(host netip.Prefix) {
	if h.len < len(h.hosts) && !h.has(host) {
		h.hosts[h.len] = host
		h.len++
	}
}

func (h *hostSet) addIf(counts bool, host netip.Prefix) {
	if counts {
		h.add(host)
	}
}
