package bridge

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
)

// A receipt shows that its peer was alive when it signed, and a block's receipts may be minutes apart. So once the last item
// has its quorum, the bridge pings the signers. The block is stored if, for every item, five hosts that had signed answer.
// No age of an earlier answer would do, since any number of peers may die in it.

// pingsPerTick keeps the liveness checks of a bridge with 20,000 signers to about 1,000 pings a second. One ping serves every block that waits.
const pingsPerTick = 256

// A livenessCheck decides whether one block is stored. Only the placer touches it, once it has the block's lots.
type livenessCheck struct {
	priority priority
	// unstored counts the items that lack a quorum, and began is when the last got it.
	unstored int
	began    time.Time
	// open has those of the quorums that have yet to answer.
	quorums, open []*quorum
	// prolonged says that one has waited for a further signer, so all must be pinged again.
	prolonged bool
	// failed says that the signers of some item have answered on too few hosts.
	// voided says that some of their receipts had lost their worth.
	failed, voided bool
	// done is called once, with whether the block is stored.
	done func(stored bool)
}

// A quorum is the signers of a stored lot. It outlives the lot, whose memory need not wait for the rest of its blocks.
type quorum struct {
	signatures []signature
	lot        *lot // until that is settled
}

// A signature is a receipt that counted when it came.
type signature struct {
	peer *peer
	// lapses is the peer's count when it signed.
	lapses int
}

// void reports whether a receipt has lost its worth: its peer has lapsed since, or is not at that address.
func (s signature) void() bool { return s.lapses != s.peer.lapses || s.peer.gone }

// A ping is one call of a signer.
type ping struct {
	peer  *peer
	began time.Time
}

// noteSigners brings a stored lot's quorum up to date.
func (l *lot) noteSigners() {
	if l.quorum == nil {
		return
	}
	l.quorum.signatures = l.quorum.signatures[:0]
	for _, at := range l.placings {
		if l.counts(at) {
			l.quorum.signatures = append(l.quorum.signatures, signature{at.peer, at.lapses})
		}
	}
}

// enrol enters a lot that has just got its quorum in the liveness checks of its blocks, and begins those that waited for no other.
func (pl *planner) enrol(l *lot) {
	for _, t := range l.tickets {
		r := t.group.livenessCheck
		if r == nil {
			continue
		}
		if l.quorum == nil {
			l.quorum = &quorum{lot: l}
			l.noteSigners()
		}
		r.quorums = append(r.quorums, l.quorum)
		if r.unstored--; r.unstored == 0 {
			r.begin(pl.now)
			pl.livenessChecks = append(pl.livenessChecks, r)
		}
	}
}

func (r *livenessCheck) begin(now time.Time) {
	r.began, r.open, r.prolonged = now, slices.Clone(r.quorums), false
}

// pinged takes the end of a ping.
func (pl *planner) pinged(c ping, answered bool) {
	if c.peer.pinging, c.peer.pingedAt = false, c.began; answered {
		c.peer.aliveAt, c.peer.absences = c.began, 0
	}
}

// callRolls pings the signers that blocks wait for, new blocks' first, and ends the liveness checks that are decided.
func (pl *planner) callRolls() {
	slices.SortStableFunc(pl.livenessChecks, func(a, b *livenessCheck) int { return cmp.Compare(a.priority, b.priority) })
	before := len(pl.out.decided)
	pl.livenessChecks = slices.DeleteFunc(pl.livenessChecks, func(r *livenessCheck) bool {
		for i := len(r.open) - 1; i >= 0 && !r.failed; i-- {
			if r.answered(r.open[i]) {
				r.open = slices.Delete(r.open, i, i+1)
			} else if r.failed = !pl.pingRest(r, r.open[i]) && !pl.awaitSigner(r, r.open[i]); len(pl.out.pings) >= pingsPerTick {
				break
			}
		}
		if !r.failed && len(r.open) == 0 && r.prolonged {
			r.begin(pl.now)
		}
		decided := r.failed || len(r.open) == 0
		if decided {
			pl.out.decided = append(pl.out.decided, r)
		}
		return decided
	})
	for _, r := range pl.out.decided[before:] { // only now, since planning may begin further liveness checks
		pl.markAbsent(r)
	}
}

// awaitSigner reports whether a quorum that has not answered is about to have another signer. Most lots have just five, so one slow
// ping would otherwise have all their blocks read and offered again. The lot's last copies are then first ones.
func (pl *planner) awaitSigner(r *livenessCheck, q *quorum) bool {
	l := q.lot
	if l == nil || !slices.ContainsFunc(l.placings, func(at placing) bool { return at.pending() && at.peer.keepsUp() && !l.discounts(at.peer) }) {
		return false
	}
	if r.prolonged = true; !l.unanswered {
		l.unanswered, l.promised = true, false
		for _, at := range l.placings {
			pl.list(at.peer, l.priority)
		}
	}
	return true
}

// markAbsent rests the signers whose silence has failed a liveness check, or the block would go to the same ones for ever.
// An outage may explain one absence. It does not explain one from a liveness check that began later, since that took a new receipt.
func (pl *planner) markAbsent(r *livenessCheck) {
	var absent []*peer
	for _, q := range slices.DeleteFunc(r.open, r.answered) {
		for _, s := range q.signatures {
			r.voided = r.voided || s.void()
			if p := s.peer; !s.void() && !p.pingedAt.Before(r.began) && p.aliveAt.Before(r.began) && p.absentAt.Before(r.began) {
				if p.absentAt, p.absences = pl.now, p.absences+1; p.absences > 1 {
					absent = append(absent, p)
				}
			}
		}
	}
	for _, p := range absent {
		p.standing = down
		p.rest(pl.now, p.absences, maxBackoff)
		pl.replan(p)
	}
	r.quorums, r.open = nil, nil
}

// answered reports whether enough of a quorum's hosts have answered pings that were sent since the liveness check began.
func (r *livenessCheck) answered(q *quorum) bool {
	hosts := make(hostSet, 0, 2*item.Copies)
	for _, s := range q.signatures {
		if !s.void() && !s.peer.aliveAt.Before(r.began) {
			hosts = hosts.with(s.peer.host.prefix)
		}
	}
	return len(hosts) >= item.Quorum
}

// pingRest pings those of a quorum that have not been tried since a liveness check began, and reports whether there are any.
func (pl *planner) pingRest(r *livenessCheck, q *quorum) (untried bool) {
	for _, s := range q.signatures {
		if p := s.peer; !s.void() && p.pingedAt.Before(r.began) {
			if untried = true; !p.pinging && len(pl.out.pings) < pingsPerTick {
				p.pinging, pl.out.pings = true, append(pl.out.pings, ping{p, pl.now})
			}
		}
	}
	return untried
}
