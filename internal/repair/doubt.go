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

// notePullers marks the partners that have pulled while they claim nothing. A
// peer claims a shard before it pulls it, so their next summary should show one.
func (r *Repairer) notePullers(pullers []netip.AddrPort) {
	for _, p := range r.partners {
		if !p.emptySince.IsZero() && p.pulledAt.IsZero() && slices.Contains(pullers, p.contact.Addr) {
			p.pulledAt, p.stale = r.now, true
		}
	}
}

// doubts returns the addresses of the partners on which a copy would be wasted,
// in order: those that claim items and do not pass audits, and those that pull
// and then claim nothing. Each can end that by itself, with what it has.
func (r *Repairer) doubts() []netip.AddrPort {
	var addrs []netip.AddrPort
	for _, p := range r.partners {
		if p.live && p.needed.Equal(r.now) && (p.doubted() && p.items > 0 || p.denies) {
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
