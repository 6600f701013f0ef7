package repair

import (
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/item"
)

const (
	// maxPullers bounds the addresses that wait for the next plan.
	maxPullers = 64
	// claimPatience is how long a nudged partner may go on claiming nothing at all.
	claimPatience = 45 * time.Second
	// denierGap is how often a partner that denies is polled, since no audit can clear it.
	denierGap = 2 * time.Minute
)

// Pulled notes the address of a pull.
func (d *Desk) Pulled(from netip.AddrPort) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.mail.pullers) < maxPullers && !slices.Contains(d.mail.pullers, from) {
		d.mail.pullers = append(d.mail.pullers, from)
	}
}

// expectClaims notes by when the partners that claim nothing should have a claim:
// soon after a nudge, and at once after a pull, since a peer claims a shard before it pulls it.
func (r *Repairer) expectClaims(pullers []netip.AddrPort) {
	for _, p := range r.partners {
		switch {
		case p.emptySince.IsZero():
			continue
		case (p.claimDue.IsZero() || p.claimDue.After(r.now)) && slices.Contains(pullers, p.contact.Addr):
			p.claimDue = r.now
		case p.claimDue.IsZero() && p.lastNudge.After(p.emptySince):
			p.claimDue = p.lastNudge.Add(claimPatience)
		}
		p.stale = p.stale || p.denies && r.due(p.polledAt.Add(denierGap)) || p.polledAt.Before(p.claimDue) && r.due(p.claimDue)
	}
}

// doubts returns the addresses of the partners on which a copy would be wasted,
// in order: those that claim items and do not pass audits, and those that claim
// nothing when they should. Each can end that by itself, with what it has.
func (r *Repairer) doubts() []netip.AddrPort {
	var addrs []netip.AddrPort
	for _, p := range r.partners {
		if p.live && p.summary != nil && p.needed.Equal(r.now) && (p.denies || p.record.Faulted() && slices.ContainsFunc(r.evidence(p), hasItems)) {
			addrs = append(addrs, p.contact.Addr)
		}
	}
	slices.SortFunc(addrs, netip.AddrPort.Compare)
	return addrs
}

// heeds reports whether this peer leaves a source alone because the source
// doubts it. It still mends a whole copy, and helps with a scarce shard.
func (s *shard) heeds(c claimant) bool {
	return c.summary.Doubts && !s.whole && s.elsewhere() > item.Copies/2
}
