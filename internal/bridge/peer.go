package bridge

import (
	"net/netip"
	"time"

	"github.com/larchain/tracewell/internal/transport"
)

const (
	// A peer that fails is left alone for a time that doubles with each
	// strike, up to maxRest; or to maxDoubtedRest if it signs for items that it
	// does not give back.
	firstRest      = 500 * time.Millisecond
	maxRest        = 10 * time.Second
	maxDoubtedRest = 5 * time.Minute
	// A source that fails another peer owes poorEach, which time pays off. While
	// it owes over poorLimit it is not named, so one bad moment does not count.
	poorEach  = 5 * time.Second
	poorLimit = 10 * time.Second
	// forgetAfter is how long the record of an unused peer is kept.
	forgetAfter = 20 * time.Minute
)

// A peer is what the placer knows of one peer. Only the placer touches it.
type peer struct {
	transport.Contact
	host netip.Prefix
	used time.Time

	queues [priorities][]*lot
	open   [priorities]int  // offers
	listed [priorities]bool // on the placer's ready list
	late   int              // open offers that have outlasted patience

	// excused says that its last offer got no answer, and was not held against it.
	excused bool
	// waitsSince is when its crowded host first held an offer back, or zero if one has been taken since.
	waitsSince time.Time
	// lulled says that it has waited in a lull, which a peer does only once.
	lulled bool
	// full says that it had no room for its last offer, or declined some of it.
	full bool

	strikes   int // failures in a row
	restUntil time.Time
	owesUntil time.Time
	// vetted says that its last spot check passed; doubted that it failed, and
	// that the peer has gone on signing since.
	vetted, doubted bool
	// onBundle is the verdict of its last spot check of a bundle.
	onBundle verdict
}

func (p *peer) strike(now time.Time) {
	limit := maxRest
	if p.doubted {
		limit = maxDoubtedRest
	}
	p.restUntil = now.Add(min(firstRest<<min(p.strikes, 16), limit))
	p.strikes++
}

// reliable reports whether the peer is likely to take a lot soon, and keep it.
func (p *peer) reliable() bool { return p.strikes == 0 && p.late == 0 }

func (p *peer) overdue(now time.Time) bool {
	return !p.waitsSince.IsZero() && now.Sub(p.waitsSince) >= overdue
}

func (p *peer) idle() bool {
	return p.open == [priorities]int{} && len(p.queues[urgent])+len(p.queues[backfill]) == 0
}

// dueTrial reports whether a peer that has failed should get one lot to try.
func (p *peer) dueTrial(now time.Time) bool { return p.idle() && !now.Before(p.restUntil) }

// owesBundle reports whether a backfill believes the peer again only once it has sent a bundle in time.
func (p *peer) owesBundle(pr priority) bool { return pr == backfill && p.onBundle == tooSlow }

// mayRecover reports whether an unreliable peer is worth a wait, if there is no other.
func (p *peer) mayRecover() bool { return p.strikes <= 2 }

// letDown notes another peer's word that this one failed it as a source.
func (p *peer) letDown(now time.Time) {
	p.owesUntil = now.Add(min(max(p.owesUntil.Sub(now), 0)+poorEach, 4*poorLimit))
}

func (p *peer) goodSource(now time.Time) bool {
	return p.strikes == 0 && p.owesUntil.Sub(now) <= poorLimit
}
