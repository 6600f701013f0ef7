package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/overlay/peerselect"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	// A peer has had its chance after [transport.RetryTime], or after chanceHops times the second slowest answer.
	// The slowest may have met a lost packet, so it is only doubled.
	chanceHops = 4
	// A fetch blames the proofs while a holder is silent only if it has seen more than this many lie for each such holder.
	liesPerSilent = 2
)

// A Verdict says why a fetch has not got its item.
type Verdict uint8

const (
	// Unavailable means that too few have answered, or that someone may have the item.
	Unavailable Verdict = iota
	// NotFound means that the region and its pointers have been searched, and that most there have answered.
	NotFound
	// Invalid means that lies are why nobody is left who could deliver.
	Invalid
	// PastPin means that the only proof rested on a checkpoint that cannot be checked.
	PastPin
)

// Verdict returns why the fetch has failed, if it ends now.
func (p *Planner) Verdict() Verdict {
	p.loadRegion()
	switch {
	case p.goal.Exists && p.onlyLiesLeft(): // whatever a staller may have offered
		return Invalid
	case p.count(claims) > 0, p.count(isBusy) > 1: // one that is always busy must not hide every unknown hash
		return Unavailable
	case p.pastPin:
		return PastPin
	case p.denied() && (!p.manyLied() || !p.goal.Exists):
		return NotFound // a liar's offer is no sign that there is anything to offer
	case p.count(isCaught) > 0 && p.onlyLiesLeft():
		return Invalid
	}
	return Unavailable
}

// onlyLiesLeft reports whether lies have left nobody who could deliver: each likely holder is banned or has denied the
// item. A few may be silent only if this fetch has seen far more lie. Bans alone show nothing while nobody is heard.
func (p *Planner) onlyLiesLeft() bool {
	holders := p.nearest(item.Copies, func(q *peer) bool { return q.answered || isBanned(q) || p.believed(q, q.asMember) })
	bans, open := count(holders, isBanned), count(holders, mayDeliver)
	if len(holders) < item.Copies || p.thin() { // then anyone may be one
		open = p.count(mayDeliver)
	}
	_, answered := p.Tally()
	caught := p.count(isCaught)
	if answered+caught == 0 || open > 0 && caught <= liesPerSilent*open {
		return false
	}
	return bans > 0 && 2*bans >= len(holders) || p.manyLied() && p.denied()
}

// manyLied reports whether the liars are as many as half of an item's holders. Fewer may offer what nobody has stored.
func (p *Planner) manyLied() bool { return 2*p.count(hasLied) >= item.Copies }

func isBanned(q *peer) bool   { return q.standing == banned }
func hasLied(q *peer) bool    { return q.lied }
func mayDeliver(q *peer) bool { return q.standing != banned && !q.denied }

// isCaught reports whether a peer has been banned while this fetch ran, by it or by another.
func isCaught(q *peer) bool { return q.standing == banned && !q.Banned }

// Bans returns how many of the peers that the fetch has come across are banned.
func (p *Planner) Bans() int { return p.count(isBanned) }

// Unsure returns how many peers have said that they have not caught up.
func (p *Planner) Unsure() int { return p.count(func(q *peer) bool { return q.unsure }) }

// Unheard reports whether a likely holder has yet to say that it lacks the item.
func (p *Planner) Unheard() bool { return p.count(p.owesAnswer)+p.Unsure() > 0 }

func claims(q *peer) bool { return q.claimed && q.standing != banned && !q.denied }
func isBusy(q *peer) bool {
	return q.standing == busy || q.standing == asked && q.answered && !q.denied && !q.unsure
}

// Tally returns how many peers were asked, and how many have answered.
func (p *Planner) Tally() (asked, answered int) {
	return p.count(func(q *peer) bool { return q.tries > 0 }), p.count(func(q *peer) bool { return q.answered })
}

// judgeAbsence gives up before the deadline, unless the search has time left for a likely holder that is silent.
// A patient search lingers as soon as the silent are far later than all others, which is long before they have had their chance.
func (p *Planner) judgeAbsence() {
	s := &p.search
	if p.goal.Exists || !s.wentFar || !s.hasEntries || p.count(claims)+p.count(isBusy) > 0 {
		return
	}
	last := p.lastUnanswered()
	waited := p.reached(last.Add(max(transport.RetryTime, chanceHops*s.secondSlowest, 2*s.slowest)))
	late := p.goal.GracePeriod > 0 && p.calm() && p.reached(last.Add(2*s.slowest+margin))
	if (waited || late) && p.denied() {
		p.out.Lingers = !waited || slices.ContainsFunc(p.peers, p.owesAnswer) && !p.reached(p.rotation.began.Add(p.goal.GracePeriod))
		p.out.Absent = !p.out.Lingers
	}
}

// lastUnanswered returns when the latest peer was first asked that has never answered, or the latest open call asked for a referral.
func (p *Planner) lastUnanswered() (last time.Time) {
	for _, q := range p.peers {
		if q.tries > 0 && !q.answered && q.standing != banned && q.firstAsked.After(last) {
			last = q.firstAsked
		}
	}
	for _, c := range p.calls {
		if c.Referral && c.sent.After(last) {
			last = c.sent
		}
	}
	return last
}

// deserted reports whether nobody offers the item, and each likely holder has denied it, or has stayed silent while later calls were answered.
// For a hash it is enough that most have denied it: the rest of its search takes a second, and seldom finds anything.
func (p *Planner) deserted() bool {
	if !p.goal.Dispensable || !p.search.wentWide || !p.calm() || p.count(claims) > 0 || p.count(isBusy) > 1 {
		return false
	}
	if p.goal.GracePeriod > 0 && 2*p.count(func(q *peer) bool { return q.named > 0 && q.denied }) > p.count(func(q *peer) bool { return q.named > 0 }) {
		return true
	} else if p.denied() { // then only a search for what must exist goes on for long
		return p.goal.Exists && p.reached(p.rotation.began.Add(transport.RetryTime))
	}
	unheard := slices.DeleteFunc(p.likelyHolders(), func(q *peer) bool { return q.answered && !q.unsure || q.wasBusy })
	return len(unheard) > 0 && !slices.ContainsFunc(unheard, func(q *peer) bool {
		return q.tries == 0 || q.firstAsked.After(p.silence.clear) || !p.reached(q.firstAsked.Add(max(transport.RetryTime/2, 3*p.rtt(q))))
	})
}

// owesAnswer reports whether a peer could be a holder, and has yet to say that it lacks the item.
func (p *Planner) owesAnswer(q *peer) bool {
	return mayDeliver(q) && !q.unsure && (q.pointedTo || p.believed(q, q.asMember))
}

// believed reports whether a peer is known to exist. It is if it has answered, in this fetch or with a token that is
// still held, or if it is vouched for. Any other may be invented, so it must be named as often as by most of the
// sure regions. Where there are only two, either will do.
func (p *Planner) believed(q *peer, named int) bool {
	return named > 0 && (q.answered || q.Proved || q.Vouched || 2*named > p.search.sure || p.search.sure == 2)
}

func (p *Planner) nearest(n int, match func(*peer) bool) []*peer {
	return p.nearestOf(slices.DeleteFunc(slices.Clone(p.peers), func(q *peer) bool { return !match(q) }), n)
}

func (p *Planner) nearestOf(peers []*peer, n int) []*peer {
	peers = slices.Clone(peers)
	slices.SortStableFunc(peers, func(a, b *peer) int { return cmp.Compare(uint64(a.ID)^p.goal.Point, uint64(b.ID)^p.goal.Point) })
	return peers[:min(n, len(peers))]
}

// thin reports whether the regions name so few that their sources cannot know the
// network, as just after a restart: a quarter more peers than those have answered.
func (p *Planner) thin() bool {
	named := p.count(func(q *peer) bool { return q.asMember > 0 })
	_, answered := p.Tally()
	return named == 0 || named < peerselect.LikelyHosts && 4*answered > 5*named
}

// denied reports whether the region and its pointers have been searched, and whether most
// of the nearest peers, of the region and of the keepers each say that they lack the item.
func (p *Planner) denied() bool {
	s := &p.search
	if s.sure == 0 || p.thin() || s.near.next() != nil || s.wide.next() != nil {
		return false
	}
	members := p.nearest(len(p.peers), func(q *peer) bool { return q.standing != banned && p.believed(q, q.asMember) })
	keepers := p.nearest(len(p.peers), func(q *peer) bool { return q.standing != banned && p.believed(q, q.asKeeper) })
	mostDeny := func(peers []*peer) bool { return 2*count(peers, func(q *peer) bool { return q.denied }) > len(peers) }
	return mostDeny(members[:min(peerselect.LikelyHosts, len(members))]) && mostDeny(members) && (len(keepers) == 0 || mostDeny(keepers))
}
