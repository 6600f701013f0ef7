package plan

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
)

// The window says how widely a search asks, and closes when nobody answers in time. The rotation sees to it that
// the search goes on all the same, at a pace that no peer will feel.

const (
	// Each likely holder is asked once in a lap. That leaves 1.5 s of five for the round trips and the parts.
	lap = 3500 * time.Millisecond
	// The first likelyPerList of a region, or of a keeper's pointers, are likely holders, as are all on a shortlist.
	likelyPerList = 16
	// mostLikely bounds the likely holders of a lap, and the others, however many peers liars name.
	mostLikely = 32
	// A peer that says "busy" is alive, and may have room at any moment. So one of those is asked in each busyTurn.
	busyTurn = 500 * time.Millisecond
	// A list of unknown hashes makes any number of searches linger. Past maxLingering, they let their denials stand.
	maxLingering = 64
)

// A rotation asks peers whatever the window.
type rotation struct {
	began      time.Time // the search
	next       *peer     // to be asked out of turn
	likely     int       // how many likely holders it goes round
	askedBusy  time.Time // when a busy peer was last asked again, by any rule
	overloaded time.Time // when the latest call was sent that a canary met with a queue
}

// name notes that one more list has some peers as likely holders.
func name(peers []*peer) {
	for _, q := range distinct(peers) {
		q.named++
	}
}

// likelyHolders returns those that may yet deliver, the most often named first. A peer that has denied the item
// may have been given it since. If the item need not exist, such peers only take the places that others leave.
func (p *Planner) likelyHolders() []*peer {
	denialsStand := p.goal.GracePeriod > 0 && p.line.Lingering > maxLingering
	likely := slices.DeleteFunc(slices.Clone(p.peers), func(q *peer) bool {
		return q.named == 0 && !q.claimed || q.standing == banned || denialsStand && p.rightlyDenies(q)
	})
	slices.SortStableFunc(likely, func(a, b *peer) int {
		return cmp.Or(rank(p.rightlyDenies(a))-rank(p.rightlyDenies(b)), b.named-a.named)
	})
	return likely[:min(len(likely), mostLikely)]
}

// rightlyDenies reports whether a peer has denied an item that nobody may have had.
func (p *Planner) rightlyDenies(q *peer) bool { return q.denied && !p.goal.Exists }

// goRound makes the calls that are due while no parts flow, and reports whether there were any.
// The window has the first [transport.RetryTime] to itself, and all the time in which canaries go on showing an overload.
func (p *Planner) goRound() bool {
	start, before := p.rotation.began.Add(transport.RetryTime), p.lastID
	if q := p.rotation.next; q != nil {
		if p.rotation.next = nil; mayDeliver(q) && !slices.ContainsFunc(p.calls, func(c *call) bool { return c.peer == q && !p.overdue(c) }) {
			p.takeTurn(q)
		}
	}
	if p.line.Behind() { // which may pass with no event
		p.wake(p.now.Add(2 * p.line.Backlog))
	}
	if !p.reached(start) || p.bottleneck.full || p.line.Gathering || p.line.Starved() || p.line.Behind() && !p.silence.heardAny || slices.ContainsFunc(p.calls, p.flows) ||
		p.line.Load != Normal && !p.reached(p.rotation.overloaded.Add(2*swampedFor)) {
		return p.lastID != before
	}
	p.loadRegion()
	p.askLikely(start)
	p.askBusy()
	return p.lastID != before
}

// Stuck reports whether the search has lasted a while, and every call that it has open is in trouble.
func (p *Planner) Stuck() bool {
	return p.now.Sub(p.rotation.began) >= transport.RetryTime/2 && !slices.ContainsFunc(p.calls, func(c *call) bool { return c.begun || !c.guiding && !p.overdue(c) && c.peer.tries == 1 })
}

// Serves says that a peer has just answered another search. If it is a likely holder, the next step asks it out of turn.
func (p *Planner) Serves(addr netip.AddrPort) {
	if q := p.byAddr[addr]; q != nil && q.named > 0 && mayDeliver(q) {
		p.rotation.next = q
	}
}

// askLikely asks those that have been left for a lap. It spreads those that were never asked over the first one,
// and so too the deniers of an item that need not exist, since the window does not go back to them.
func (p *Planner) askLikely(start time.Time) {
	likely := p.likelyHolders()
	round := slices.DeleteFunc(slices.Clone(likely), p.rightlyDenies)
	deniers := likely[len(round):]
	p.rotation.likely = len(round)
	if !slices.ContainsFunc(round, mayDeliver) || p.search.regions == 0 { // then anyone may know better
		for _, q := range p.peers {
			if mayDeliver(q) && len(round) < mostLikely && !slices.Contains(round, q) {
				round = append(round, q)
			}
		}
	}
	p.askInTurn(round, start)
	p.askInTurn(deniers, start.Add(denialPause/2))
}

// askInTurn asks each peer once in a lap. Their first turns are spread from start to the end of the search's first lap.
func (p *Planner) askInTurn(round []*peer, start time.Time) {
	for i, q := range round {
		due := p.lastTried(q).Add(lap)
		if q.tries == 0 || p.rightlyDenies(q) && q.lastAsked.Before(p.rotation.began.Add(transport.RetryTime)) {
			due = start.Add(p.rotation.began.Add(lap).Sub(start) * time.Duration(i) / time.Duration(len(round)))
		}
		if p.reached(due) {
			p.takeTurn(q)
		}
	}
}

// askBusy asks the busy peer that has been left longest, if it is time.
func (p *Planner) askBusy() {
	var longest *peer
	for _, q := range p.peers {
		if q.standing == busy && (longest == nil || q.lastAsked.Before(longest.lastAsked)) {
			longest = q
		}
	}
	if longest != nil && p.line.Load == Normal && p.reached(longest.retry) && p.reached(p.rotation.askedBusy.Add(busyTurn)) {
		p.takeTurn(longest)
	}
}

// reached reports whether a time has come, and otherwise asks for a step then.
func (p *Planner) reached(at time.Time) bool {
	p.wake(at)
	return !at.After(p.now)
}

// lastTried returns when a peer was last sent a call, or last sent a piece of a reply.
func (p *Planner) lastTried(q *peer) time.Time {
	last := q.lastAsked
	for _, c := range p.calls {
		if c.peer == q && c.lastSign().After(last) {
			last = c.lastSign()
		}
	}
	return last
}

// takeTurn probes a peer. A read that it has left unanswered may have been lost, and gives up its parts.
func (p *Planner) takeTurn(q *peer) {
	p.out.Stop = append(p.out.Stop, p.drop(func(c *call) bool {
		return c.peer == q && c.Mode != Probe && p.overdue(c)
	})...)
	keepsPlace := p.inPlay(q) && p.count(p.inPlay) <= p.search.window
	p.probe(q).Referral = p.search.regions == 0
	q.onRotation = !keepsPlace
}
