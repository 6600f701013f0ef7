package bridge

import (
	"context"
	"iter"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
)

// A claim is a lot that a partner places, with the peers whose receipts have come. Nothing is taken on that partner's word:
//
//   - The lot is stored once each item has receipts from [item.Quorum] hosts near it, each of which has passed another
//     bridge's spot checks, and from every host in its core that the deputy waits for. The owner's samples must have passed.
//   - It is settled once it has receipts from every host with a place that the deputy has not passed over.
//   - In both cases, an excused peer whose referee does not bear that out is waited for, or offered the lot by this bridge.
//
// So not even a whole team can leave out one honest holder of one lot.
type claim struct {
	*lot
	// signed has the indexes among the parcel's signers of those of each record.
	signed [][]uint16
}

// early reports whether the owner cannot take it for stored yet.
func (c *claim) early() bool {
	return slices.ContainsFunc(c.signed, func(signers []uint16) bool { return len(signers) < item.Quorum })
}

// A signer is a peer whose receipts for a parcel have come.
type signer struct {
	transport.Contact
	host netip.Prefix
	// listed says that this bridge's table has it at that address. No signature covers the address.
	listed bool
	// proof is what it has shown to a bridge other than the one that brought it, and by is that one.
	proof proof
	by    int
	// refuted says that it has failed a sample or an examination.
	refuted bool
}

// maxSigners bounds the receipts that are kept for one item.
const maxSigners = 4 * nearShells * item.Copies

// absorb records receipts, and enters their signers.
func (h *handover) absorb(ctx context.Context, receipts []admit.Receipt) {
	if len(receipts) == 0 {
		return
	}
	lists, places := make(map[item.Key]*[]uint16, h.keys), map[transport.Contact]uint16{}
	for _, c := range h.claims {
		if c.signed == nil {
			c.signed = make([][]uint16, len(c.records))
		}
		for i, rec := range c.records {
			lists[rec.Key] = &c.signed[i]
		}
	}
	for i, s := range h.signers {
		places[s.Contact] = uint16(i)
	}
	for i, r := range receipts {
		place, known := places[r.Holder]
		if !known && len(h.signers) >= min(h.keys*2*item.Copies+maxSigners, 1<<16) {
			continue
		} else if !known {
			place, places[r.Holder] = uint16(len(h.signers)), uint16(len(h.signers))
			h.signers = append(h.signers, &signer{Contact: r.Holder, host: h.table.Host(r.Holder)})
		}
		h.signers[place].by = h.to.owner
		news := false
		for _, key := range r.Keys {
			if list := lists[key]; list != nil && len(*list) < maxSigners && !slices.Contains(*list, place) {
				*list, news = append(*list, place), true
			}
		}
		if news {
			h.fresh = true
			h.journal.record(ctx, entry{receipt: &receipts[i]})
		}
	}
}

// A hearing is a claim, as one table shows it.
type hearing struct {
	*claim
	region region
	// places counts the peers that have one, and corePlaces those of them in the inner core.
	places, corePlaces int
	// absent are those whose hosts have not signed for all of it.
	absent []transport.Contact
	// quorate says that [item.Quorum] places have signed.
	quorate bool
}

func (c hearing) inCore(peer transport.Contact) bool { return uint64(peer.ID)^c.point <= c.region.core }

// needs reports whether the lot cannot be stored without a place, unless that is excused.
// A lone bridge waits for the inner core, and for the others too until a quorum of them has signed.
func (c hearing) needs(peer transport.Contact) bool { return c.inCore(peer) || !c.quorate }

// forStoring returns the hearing with only those absent that it needs.
func (c hearing) forStoring() hearing {
	c.absent = slices.DeleteFunc(slices.Clone(c.absent), func(peer transport.Contact) bool { return !c.needs(peer) })
	return c
}

// near reports whether this bridge might have chosen a signer itself.
func (c hearing) near(s *signer) bool {
	distance := uint64(s.ID) ^ c.point
	return s.listed && distance <= c.region.horizon && !c.region.crowds.Has(distance)
}

// hosts returns the fewest on which any record has receipts from signers that are near and pass a test.
func (c hearing) hosts(signers []*signer, counts func(*signer) bool) int {
	least, set := maxSigners, make(hostSet, 0, 2*item.Copies)
	for _, list := range c.signed {
		set = set[:0]
		for _, i := range list {
			if s := signers[i]; c.near(s) && counts(s) {
				set = set.with(s.host)
			}
		}
		least = min(least, len(set))
	}
	return least
}

func (c hearing) counts(s *signer) bool { return !s.refuted && s.proof >= proofFor(c.records[0].Key) }

func (h *handover) hear(d *directory, c *claim) hearing {
	if c.signed == nil {
		c.signed = make([][]uint16, len(c.records))
	}
	at := hearing{claim: c, region: d.ample(c.point)}
	for peer := range at.region.places(c.point, h.cfg.Root.Hosts) {
		host := h.table.Host(peer)
		if at.inCore(peer) {
			at.corePlaces++
		}
		if at.places++; slices.ContainsFunc(c.signed, func(list []uint16) bool {
			return !slices.ContainsFunc(list, func(i uint16) bool { return h.signers[i].listed && h.signers[i].host == host })
		}) {
			at.absent = append(at.absent, peer)
		}
	}
	at.quorate = at.places-len(at.absent) >= item.Quorum
	return at
}

// An outlook is what holds up a parcel's lots.
type outlook struct {
	// early says that the owner has yet to store some lot itself, and so will call back.
	unstored, early bool
	// lost says that the receipts so far will never store some lot, and short that they will never settle one.
	lost, short bool
	// open says that some lot waits for a deputy's opinion or for a sample.
	open bool
}

// hopeless reports whether the lots that are left should go to another bridge, if their owner has no more receipts.
func (o outlook) hopeless() bool { return o.lost || !o.open }

// overdue reports whether blocks wait for lots that their owner may take for stored.
func (o outlook) overdue() bool { return o.unstored && !o.early }

// awaitsSlow reports whether every lot is stored, and waits for peers that the deputy waits for too.
func (o outlook) awaitsSlow() bool { return o.open && !o.unstored && !o.short }

// judge counts the lots that are stored or settled by now.
func (h *handover) judge(ctx context.Context) (left outlook, err error) {
	d, hearings := h.placer.directory.Load(), make([]hearing, len(h.claims))
	for _, s := range h.signers {
		s.listed = d.has(s.Contact)
	}
	for i, c := range h.claims {
		hearings[i] = h.hear(d, c)
	}
	opinions := h.consult(ctx, hearings)
	h.referStrangers(ctx, hearings, opinions)
	for _, s := range h.signers {
		if h.lapsed(s.Contact) {
			s.proof = noProof
		}
	}
	doubted := h.examine(ctx, hearings, opinions)
	// Samples are of just the lots that are about to count, or a decoy could pass for all that follow it.
	due := slices.DeleteFunc(slices.Clone(hearings), func(c hearing) bool {
		stored, _ := h.weigh(c, opinions, doubted)
		return c.counted || stored != yes
	})
	var waiting map[*claim]bool
	if !h.final { // after that no receipt comes, so this bridge offers such peers the lots itself
		waiting = h.referLaggards(ctx, due, opinions)
		due = slices.DeleteFunc(due, func(c hearing) bool { return waiting[c.claim] })
	}
	borneOut, err := h.sample(ctx, due, opinions)
	if err != nil {
		return left, err
	}
	h.claims, due = h.claims[:0], due[:0]
	var excused []hearing
	for _, c := range hearings {
		stored, settled := h.weigh(c, opinions, doubted)
		if !c.counted && !borneOut || waiting[c.claim] {
			stored, settled = min(stored, later), min(settled, later)
		}
		if lacks := c.forStoring(); stored == yes && !c.counted && len(lacks.absent) > 0 {
			excused = append(excused, lacks)
		} else if stored == yes && !c.counted || settled == yes {
			c.countStored()
			h.advance()
		}
		if settled == yes {
			due = append(due, c)
			continue
		}
		h.claims = append(h.claims, c.claim)
		left.unstored, left.lost = left.unstored || stored != yes, left.lost || stored == no
		left.early = left.early || c.early()
		left.short, left.open = left.short || settled == no, left.open || stored == later || settled == later
	}
	h.storeExcused(ctx, excused)
	h.settle(ctx, due, left)
	clear(h.claims[len(h.claims):cap(h.claims)])
	return left, ctx.Err()
}

// storeExcused counts lots that lack a peer which they need, once those excuses have been checked.
func (h *handover) storeExcused(ctx context.Context, due []hearing) {
	if h.checkExcuses(ctx, due, hearing.storesWithout, grace); ctx.Err() != nil {
		return
	}
	for _, c := range due {
		c.countStored()
		h.advance()
	}
}

// settle counts some lots once their excuses have been checked. That may take a while, so it waits while more may be stored.
func (h *handover) settle(ctx context.Context, due []hearing, left outlook) {
	wait := left.unstored && !h.final
	if !wait {
		h.checkExcuses(ctx, due, hearing.settlesWithout, longestRest)
	}
	for _, c := range due {
		if ctx.Err() != nil || wait && len(c.absent) > 0 {
			h.claims = append(h.claims, c.claim)
		} else {
			c.countSettled()
		}
	}
}

// A finding says whether the receipts so far are enough. Of several, the least holds.
type finding uint8

const (
	no finding = iota
	// later depends on somebody who has yet to answer or to make up their mind.
	later
	yes
)

// weigh finds whether a lot is stored and whether it is settled, if its samples pass. The doubted signers may yet count.
func (h *handover) weigh(c hearing, opinions map[transport.ID]opinion, doubted map[*signer]bool) (stored, settled finding) {
	enough := func(hosts int) finding {
		switch {
		case c.hosts(h.signers, c.counts) >= hosts:
			return yes
		case c.hosts(h.signers, func(s *signer) bool { return c.counts(s) || doubted[s] }) >= hosts:
			return later
		}
		return no
	}
	stored, settled = enough(item.Quorum), yes
	for _, peer := range c.absent {
		o, signs := opinions[peer.ID], no
		if o.is(passedOver) {
			continue
		} else if o.is(pending) && (!h.final || o.proof() == noProof) { // other builders' leftovers would keep it pending
			signs = later
		}
		if !h.final || !o.is(shortOfRoom) {
			settled = min(settled, signs)
		}
		if c.needs(peer) && !o.is(lagging) {
			stored = min(stored, signs)
		}
	}
	if !h.final && c.hosts(h.signers, func(*signer) bool { return true }) < item.Copies {
		settled = min(settled, later)
	}
	if settled = min(settled, stored); c.counted {
		stored = yes
	}
	return stored, settled
}

// consult asks the deputy about the signers that have yet to be borne out, and the peers that have not signed.
// Until it answers, all are pending. One that is absent has no opinion of any.
func (h *handover) consult(ctx context.Context, hearings []hearing) map[transport.ID]opinion {
	opinions := map[transport.ID]opinion{}
	for _, c := range hearings {
		for _, peer := range c.absent {
			opinions[peer.ID] = pending
		}
		for s := range c.uncounted(h.signers) {
			opinions[s.ID] = pending
		}
	}
	deputy := &h.partners[h.to.deputy]
	if len(opinions) == 0 || !deputy.usable() {
		return nil
	}
	if h.deputySilent.IsZero() {
		h.deputySilent = time.Now()
	}
	ids := slices.Collect(maps.Keys(opinions))
	answers, err := h.inquire(ctx, h.to.deputy, ids)
	if err != nil {
		if time.Since(h.deputySilent) >= partnerPatience/2 {
			deputy.absent.Store(true)
		}
		return opinions
	}
	h.deputySilent = time.Time{}
	for i, id := range ids {
		opinions[id] = answers[i]
	}
	for _, s := range h.signers {
		if s.by != h.to.deputy {
			s.proof = max(s.proof, opinions[s.ID].proof())
		}
	}
	return opinions
}

// uncounted yields the signers near a lot that would count with more proof, perhaps more than once.
func (c hearing) uncounted(signers []*signer) iter.Seq[*signer] {
	return func(yield func(*signer) bool) {
		for _, list := range c.signed {
			for _, i := range list {
				if s := signers[i]; c.near(s) && !s.refuted && !c.counts(s) && !yield(s) {
					return
				}
			}
		}
	}
}
