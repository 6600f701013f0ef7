package plan

import (
	"cmp"
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// An Answer is the start of a peer's reply.
type Answer struct {
	From transport.Contact
	// RTT is the measured round trip, or zero.
	RTT    time.Duration
	Status wire.Status
	// Unsure, with wire.StatusNotHere, says that the peer has not caught up.
	Unsure bool
	// Fallback, with wire.StatusBehind, says that the next call will ask the peer for a proof that it may be able to give.
	Fallback bool
	// Offer comes with wire.StatusOffer and wire.StatusParts.
	Offer wire.Offer
	// Named are caches of the item; or, with wire.StatusNotHere, the holders that the peer has pointers to.
	Named []Peer
	// Shortlist and Region answer [Call.Referral].
	Shortlist Shortlist
	Region    Region
}

// A Flow says how the bytes of a reply are coming.
type Flow struct {
	Received, Total int
	// Flight is how many of them come before any is pulled.
	Flight int
	// Admitted is when the request went out, if it had to wait for a token first. The peer's time counts from then.
	Admitted time.Time
	// Challenged is set once the peer has sent a token beside a push.
	Challenged bool
	// First and Last are when the first and the latest of them came.
	First, Last time.Time
	// Held is set while the asker's own line or memory keeps them back.
	Held bool
	// Lossy is set once enough of them have been lost to slow the reply.
	Lossy bool
}

// Answered takes the start of a reply. Only one with wire.StatusParts leaves its call open.
func (p *Planner) Answered(id CallID, a Answer, now time.Time) {
	c := p.call(id)
	if c == nil {
		return
	}
	q, prompt := c.peer, !now.After(p.due(c))
	c.begun, p.hedgeAnswered, q.latestAnswered = true, p.hedgeAnswered || c.Hedge, max(q.latestAnswered, id)
	q.late = !q.rttGuessed && now.Sub(c.sent) > cmp.Or(q.RTT, transport.AssumedRTT)*9/8+strainedWait
	q.squeezed = q.squeezed || !p.bottleneck.began.IsZero() && now.Sub(p.due(c)) > strainedWait
	p.timed(now.Sub(c.sent), !prompt && !q.rttGuessed)
	q.Unreliable = q.Unreliable || q.RTT > 0 && !q.entry && a.RTT > q.RTT*3/2+2*margin // it is not where its hint said
	q.Contact, q.RTT, q.Proved = a.From, cmp.Or(a.RTT, q.RTT), true
	q.answered, q.denied, q.unsure = true, a.Status == wire.StatusNotHere && !a.Unsure, a.Unsure
	p.search.timeAnswer(now.Sub(c.sent))
	if q.fallbackAt = (time.Time{}); a.Fallback {
		q.fallbackAt = now.Add(fallbackPause)
	}
	// A short answer passes the peer's queue, so it shows a sound network only if there is none.
	prompt = prompt && a.Offer.Wait < strainedWait
	// A guide that has the item may be loaded by that alone.
	if strained := a.Offer.Wait >= strainedWait && a.Status == wire.StatusNotHere; strained || prompt && a.Status != wire.StatusBusy {
		p.noteStrain(c, strained)
	}
	if a.Status != wire.StatusParts {
		p.end(c)
	}
	switch {
	case a.Status == wire.StatusNotHere:
		p.rest(q, lacks, now)
		q.trouble = trouble{}
		if prompt && !c.guiding && !q.bet && q.tries == 1 {
			p.search.widen()
		}
		if q.asKeeper > 0 {
			p.addPointers(a.Named)
		} else {
			p.search.pointers = append(p.search.pointers, heardPointers{q, a.Named})
		}
	case a.Status == wire.StatusParts, a.Status == wire.StatusOffer && c.Mode != Firm:
		q.standing, q.claimed, q.trouble = holds, true, trouble{}
		if len(a.Offer.Sizes) > 0 {
			q.offer = a.Offer
		}
		if a.Status == wire.StatusOffer && c.Mode == Eager && a.Offer.Wait < margin { // only a queue excuses that
			q.Unreliable = true
			p.brokenOffers++
		}
		if a.Status == wire.StatusParts && c.Mode == Probe { // the item is short enough to answer a probe
			c.wanted, c.spare = c.Parts, true
		}
		p.addCaches(q, a.Named, false)
	default:
		p.rest(q, busy, now)
		p.refused(c)
		q.trouble.begin(c.sent)
		p.addCaches(q, a.Named, true)
		prompt = false
	}
	if prompt {
		p.silence.heard(c.sent)
	}
	// A peer's second list counts only if it may be better, or a liar could outvote the others alone.
	if c.Referral && len(a.Region.Members) > 0 && (!q.gaveUnsureReferral || !a.Unsure || p.thin()) {
		q.gaveUnsureReferral = a.Unsure
		known := len(p.peers)
		if q.standing == holds { // no table lists its own peer
			a.Shortlist.Peers = append(a.Shortlist.Peers, q.Peer)
		}
		p.addShortlist(a.Shortlist)
		for _, q := range p.peers[known:] { // the asker's own table outranks a guide's word
			q.Unreliable = q.Unreliable || !p.goal.Shortlist.Gossip
		}
		p.addRegion(a.Region, !a.Unsure)
		p.search.ways++
	}
}

// Flowed takes the progress of an open call. The driver reports it before each step.
func (p *Planner) Flowed(id CallID, flow Flow) {
	if c := p.call(id); c != nil {
		p.bottleneck.bytes += flow.Received - c.flow.Received
		c.flow, c.peer.squeezed = flow, c.peer.squeezed || flow.Lossy
		c.peer.overran = c.peer.overran || c.peer.offer.Sizes != nil && flow.Total > 2*p.size(c.peer, c.Parts)+transport.FirstFlight
		c.peer.Proved = c.peer.Proved || flow.Challenged || !flow.Admitted.IsZero()
	}
}

// Finished says that all the parts of a call have been handed over.
func (p *Planner) Finished(id CallID, now time.Time) {
	if c := p.call(id); c != nil {
		c.peer.delivered, c.peer.trouble = true, trouble{}
		if c.peer.shown > 0 {
			c.peer.shown = max(int(float64(c.flow.Total)/max(now.Sub(c.flow.First), margin).Seconds()), 1)
		}
		p.forget(c)
		for _, next := range p.calls {
			if next.peer == c.peer && !next.begun {
				next.ahead = max(next.ahead, now.Sub(next.sent)-p.rtt(c.peer))
			}
		}
	}
}

// Failed says that a call has ended with one of the transport's errors, or because its peer is banned.
func (p *Planner) Failed(id CallID, err error, now time.Time) {
	c := p.call(id)
	if c == nil {
		return
	}
	p.end(c)
	switch q := c.peer; {
	case errors.Is(err, ErrBanned):
		q.standing = banned
	case errors.Is(err, transport.ErrWrongPeer) && q.ID != 0:
		// A stale or invented identity must not hide whoever lives at the address.
		q.standing = unasked
		p.search.anyone = append(p.search.anyone, q)
	case errors.Is(err, transport.ErrBusy):
		p.rest(q, busy, now)
		p.noteStrain(c, true)
		p.hedgeShed = p.hedgeShed || c.Hedge && !q.entry // every new client loads those few
		q.denied = false
		q.trouble.begin(c.sent)
	case errors.Is(err, transport.ErrTimeout) && c.Mode == Probe && c.ID != q.latest: // the later call will tell
	default:
		p.rest(q, silent, now)
		q.trouble.begin(c.sent)
	}
}

// end forgets a call that has not brought its parts.
func (p *Planner) end(c *call) {
	if p.forget(c); c.Mode == Firm && !c.peer.trouble.writtenOff {
		p.brokenOffers++
	}
}

// ErrBanned is the failure of a call that was not made, or whose reply was not used, because the peer has lied.
var ErrBanned = errors.New("peer is banned")

// Lied drops a peer that was caught in a lie. It returns the calls to stop.
func (p *Planner) Lied(addr netip.AddrPort) []CallID {
	q := p.learn(Peer{Contact: transport.Contact{Addr: addr}}) // its part may be from an earlier fetch
	q.standing, q.lied, q.answered, q.denied = banned, true, true, false
	p.search.widen()
	p.brokenOffers++
	return p.drop(func(c *call) bool { return c.peer == q })
}

// Shun marks the peers that have been banned since the fetch learnt of them.
func (p *Planner) Shun(isBanned func(transport.Contact) bool) {
	for _, q := range p.peers {
		if q.standing != banned && isBanned(q.Contact) {
			q.standing, q.lied = banned, q.claimed
		}
	}
}

// PastPin takes a peer whose proof cannot be checked for one that lacks the item. Anyone
// can make such a proof, so it must not end the fetch. It returns the calls to stop.
func (p *Planner) PastPin(addr netip.AddrPort, now time.Time) []CallID {
	q := p.byAddr[addr]
	p.rest(q, lacks, now)
	q.claimed, q.denied, p.pastPin = false, true, true
	p.search.widen()
	return p.drop(func(c *call) bool { return c.peer == q })
}

// Led says that a call has brought much, and that a [Planner.Restart] is about to cut it short.
// Its sender counts as having delivered, or the fetch would have to find it again among all the slower ones.
func (p *Planner) Led(id CallID) {
	if c := p.call(id); c != nil && c.begun {
		q := c.peer
		q.standing, q.trouble, q.shown, q.delivered = holds, trouble{}, 0, true
	}
}

// Overran reports whether the sender of a call has begun a reply that is far longer than its offer.
func (p *Planner) Overran(id CallID) bool {
	c := p.call(id)
	return c != nil && c.peer.overran
}

// Restart gives up every transfer, so that the parts are asked for anew. It returns the calls to stop.
func (p *Planner) Restart() []CallID {
	// A peer that is sending may since have said "busy" to another call, or have yet to answer.
	ids := p.drop(func(c *call) bool { return c.peer.standing == holds || c.Mode != Probe })
	for _, q := range p.peers {
		if q.standing == asked && !slices.ContainsFunc(p.calls, func(c *call) bool { return c.peer == q }) {
			q.standing, q.retry = silent, p.now // or its answer would be awaited for good
		}
	}
	return ids
}

func (p *Planner) drop(match func(*call) bool) (ids []CallID) {
	p.calls = slices.DeleteFunc(p.calls, func(c *call) bool {
		if match(c) {
			ids = append(ids, c.ID)
			return true
		}
		return false
	})
	return ids
}
