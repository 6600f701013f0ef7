package bridge

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
	"github.com/larchain/tracewell/internal/replica/placement"
)

const (
	// A peer is left alone for a time that doubles with each failure in a row,
	// up to longestPause; or to maxBackoff, if its failures cost more than a refusal does.
	minBackoff = 250 * time.Millisecond
	maxBackoff = 5 * time.Minute
	// Each report that a source has failed another peer adds a sourcePenalty, which runs down with time. It is not
	// named while over two remain, so one bad moment or one liar's word does not count.
	sourcePenalty = 5 * time.Second
)

// A host is the machine, or the IPv6 network, that some peers share.
type host struct {
	prefix netip.Prefix
	window window
	// waiting are its peers that found the window full.
	waiting []*peer
}

// A standing is what a peer's last offers showed. Only a working peer is counted
// on. Those that have failed are offered one lot as a trial whenever they have rested.
type standing uint8

const (
	// working takes what it is offered, though perhaps not at once.
	working standing = iota
	// slow has an offer open that has overrun, or has broken off its last ones. Only a lot that no other host will take waits for it.
	slow
	// full had no room for some of it. It is still offered the shards of its radius, for which it may have kept some.
	full
	// down did not answer, stalled, stayed busy, or could not be called by a stranger.
	down
	// suspect answers strangers and signs, but did not give back what it signed for.
	suspect
)

// A proof is the most that a peer has given back to a stranger since it last
// failed to. It might keep only the small kind of item.
type proof uint8

const (
	noProof proof = iota
	locatorProof
	bundleProof
)

func proofFor(key item.Key) proof {
	if key.Kind == item.Bundle {
		return bundleProof
	}
	return locatorProof
}

// A peer is what the planner knows of one peer.
type peer struct {
	transport.Contact
	host *host
	// gone says that the directory does not have this identity at this address.
	gone bool

	standing standing
	proof    proof
	// refusedRead says that its last spot check got "busy". distrusted says that most other peers served theirs, so its receipts count last.
	refusedRead, distrusted bool
	// unproved says that it has not proved a shard that it had signed for, and that was short twice. Its receipts count last too.
	unproved bool
	// signs says that it has answered an offer with a receipt.
	signs bool
	// pace is the most bytes a second at which it has taken an offer, since it was last slow over one.
	pace float64
	// output is the bytes that it has signed for lately. See [planner.spread].
	output int
	// brokeOffAt is when it last said that it could not fetch a batch. Its line may lose answers too. From then on, maxBytes bounds its batches.
	brokeOffAt time.Time
	maxBytes   int
	// strikes counts failed offers in a row, and doubts failed spot checks since one of a bundle passed.
	strikes, failedChecks int
	// lapses counts the times that it has failed a spot check, or has been found dead.
	lapses      int
	restUntil   time.Time
	penaltyEnds time.Time
	// tried is when its last offer began, and retrials how many more it must fail before an outage no longer explains that it is down.
	tried    time.Time
	retrials int
	// pingedAt is when the last ping that has ended was sent, and aliveAt the last that it has answered. pinging says that another is open.
	pingedAt, aliveAt time.Time
	pinging           bool
	// absences counts the liveness checks that its silence has failed since it answered a ping, and absentAt is when the last did.
	absences int
	absentAt time.Time
	// signedFor has the points of the shards that it has signed for, if the bridge will take stock.
	signedFor map[uint64]bool

	// promised is the bytes that open offers have others pull from it, and pullers wait for that to fall.
	promised int
	pullers  []*peer

	queues [priorities][]*lot
	stale  [priorities]bool // the queue may have lots that are dropped or settled
	open   [priorities]int  // offers
	listed [priorities]bool // as ready, as unfed, or as waiting at its host
	held   bool             // by the window of [yielding]
	late   int              // open offers that have outlasted the soft timeout
	// behind is since when it has had work that it or its host would not take, or zero.
	behind time.Time
	// overdue says that this has outlasted the soft timeout and a pause.
	overdue bool
	// lagsUntil is when it ceases to be a straggler: one of a few slow peers that have brought a backfill to a stop.
	lagsUntil time.Time
}

// prompt reports whether the peer is likely to sign soon.
func (p *peer) prompt() bool { return p.standing == working && p.late == 0 && !p.overdue }

// takesOffers reports whether the peer is expected to take its share, however slowly.
func (p *peer) takesOffers() bool { return p.standing == working || p.standing == slow }

// failedCheck reports whether the peer has failed its last spot check.
func (p *peer) failedCheck() bool { return p.lapses > 0 && p.proof == noProof }

func (p *peer) lags(now time.Time) bool { return now.Before(p.lagsUntil) }

// timed learns from how long the peer took over an offer.
func (p *peer) timed(size int, took time.Duration, timely bool) {
	pace := float64(size) / max(took, time.Millisecond).Seconds()
	if !timely || pace > p.pace {
		p.pace = pace
	}
	if took < maxSoftTimeout {
		p.maxBytes = min(2*p.maxBytes, admit.BatchBytes)
	}
	if pace >= slowLine {
		p.lagsUntil = time.Time{}
	}
}

// batchBytes returns the most that the peer is offered at once, unless that is one lot.
func (p *peer) batchBytes(pr priority) int {
	if !p.signs && pr == backfill {
		return cmp.Or(p.maxBytes, firstBatch)
	}
	return cmp.Or(p.maxBytes, admit.BatchBytes)
}

// needsOver reports whether the peer is known to need more than a time for so many bytes.
func (p *peer) needsOver(limit time.Duration, size int) bool {
	return p.pace > 0 && float64(size) > p.pace*limit.Seconds()
}

// isLate reports whether the peer is late with an offer, and is still expected to take it.
func (p *peer) isLate() bool { return p.late > 0 && p.takesOffers() }

// keepsUp reports whether a backfill can count on the peer for a quorum. One that has
// signed before is given longer, since standing in for it only adds to a general load.
func (p *peer) keepsUp() bool { return p.standing == working && !p.overdue && (p.late == 0 || p.signs) }

// prune takes the lots out of a queue that are no longer to be offered.
func (p *peer) prune(pr priority) {
	if !p.stale[pr] {
		return
	}
	p.stale[pr], p.queues[pr] = false, slices.DeleteFunc(p.queues[pr], func(l *lot) bool {
		gone := l.settled || l.stage(p) == dropped
		if gone {
			l.move(p, untried)
		}
		return gone
	})
}

func (p *peer) queuedBytes() (size int) {
	for _, l := range p.queues[backfill] {
		size += l.size
	}
	return size
}

func (p *peer) idle() bool { return p.idleAt(urgent) && p.idleAt(backfill) }

func (p *peer) idleAt(pr priority) bool { return p.open[pr]+len(p.queues[pr]) == 0 }

// mayRecover reports whether a peer that has failed is worth a short wait, if there is no other.
func (p *peer) mayRecover() bool { return p.standing != working && p.strikes <= 2 }

// afterBreak returns the standing of a peer that has just broken a batch off. With its rests, it has about as long as a busy one.
func (p *peer) afterBreak() standing {
	switch {
	case p.standing != working, p.strikes == 0:
		return p.standing
	case p.strikes <= int(placement.BridgeWait/longestPause):
		return slow
	}
	return down
}

func (p *peer) rest(now time.Time, failures int, longest time.Duration) {
	p.restUntil = now.Add(min(minBackoff<<min(failures, 16), longest))
}

// penalize notes another peer's word that this one failed it as a source.
func (p *peer) penalize(now time.Time) {
	p.penaltyEnds = now.Add(min(max(p.penaltyEnds.Sub(now), 0)+sourcePenalty, 8*sourcePenalty))
}

func (p *peer) goodSource(now time.Time) bool {
	return p.standing == working && !p.lags(now) && p.penaltyEnds.Sub(now) <= 2*sourcePenalty
}
