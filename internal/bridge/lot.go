package bridge

import (
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
)

// A priority says whose work goes first.
type priority int

const (
	urgent priority = iota
	backfill
	priorities // their number
)

// A lot is items of one shard that are placed together: a bundle, or some
// locators. Once it has been sent to the placer, only that touches it.
type lot struct {
	records  []*item.Record
	tickets  []ticket // of each record
	spooled  *spooled // if not nil, has the parts of its one record
	size     int
	point    uint64
	priority priority
	// wave is the number of the one in which it came to the planner.
	wave uint64
	// direct says that the bridge sends every copy itself.
	direct bool
	// patient says that no unstored block waits for its memory.
	patient bool

	placings        []placing
	stored, settled bool
	// quorum is nil until it is stored, and unless a block's liveness check needs it.
	quorum *quorum
	// letGo says that it is settled only for the planner: a slow peer still lacks it.
	letGo bool
	// promised says that its receipts and open offers make a quorum.
	promised bool
	// unanswered says that too few of its signers have answered a liveness check, so that no number of them makes a quorum.
	unanswered bool
	// expectsMore says that its last plan counted on a peer that has yet to sign, or that only an outage has kept from it.
	expectsMore bool
	// behind says that its peers seemed too slow for its quorum when [planner.spread] last looked.
	behind bool
	// spread says that farther hosts may make its quorum. See [planner.spread]. Its own hosts are then those
	// within the distance own, and ownPromised says that their receipts and open offers make a quorum too.
	spread, ownPromised bool
	own                 uint64
	// maxHolders is the most that it has had at once.
	maxHolders int
	// misses counts its offers that got no answer.
	misses int
	// short is when it ran out of peers to try, and parked says that it waits to be planned again.
	short           time.Time
	parked, starved bool
	// relieved is when it was stored, if it had run out of peers before that.
	relieved time.Time
	region   region
	fallback fallback
}

func (l *lot) held(i int) held { return held{l.records[i], l.spooled} }

// places returns how many hosts it should have or be promised.
func (l *lot) places() int {
	if l.spread && !l.stored {
		return spreadHosts
	}
	return item.Copies
}

// offered returns the lot for a batch.
func (l *lot) offered() admit.Lot {
	if l.spooled == nil {
		return admit.Lot{Records: l.records}
	}
	return admit.Lot{Records: l.records, Spooled: l.spooled}
}

// A fallback is how far a lot has turned to Sybil clusters and distrusted peers, for want of a quorum of other hosts.
// Nothing tells a Sybil cluster's honest peers from its owner's, so all are offered the lot before any counts.
type fallback uint8

const (
	sybilClustersPassed fallback = iota
	sybilClustersAsked
	sybilClustersCount
)

// crowded reports whether a peer's copy does not count, since one owner may have all the peers around it.
func (l *lot) crowded(p *peer) bool {
	return l.fallback < sybilClustersCount && l.region.sybilClusters.Has(uint64(p.ID)^l.point)
}

// counts reports whether a placing has a receipt that counts.
func (l *lot) counts(at placing) bool { return at.stage == sound && !l.discounts(at.peer) }

func (l *lot) inCore(p *peer) bool { return uint64(p.ID)^l.point <= l.region.core && !l.crowded(p) }

// awaitsCore reports whether a peer in the core has yet to sign, and is about to. The first
// five to answer may all be of a Sybil cluster that is not seen, but such a Sybil cluster is not all of the core.
func (l *lot) awaitsCore(now time.Time) bool {
	return slices.ContainsFunc(l.placings, func(at placing) bool { return l.awaits(at, now) })
}

func (l *lot) awaits(at placing, now time.Time) bool {
	p := at.peer
	soon := at.pending() && p.prompt() && p.behind.IsZero() && !p.lags(now)
	return soon && l.fallback == sybilClustersPassed && l.inCore(p)
}

// putsOff reports whether a long lot must be offered to its core before a peer. Each copy takes the bridge's own line.
func (l *lot) putsOff(p *peer, now time.Time) bool {
	return l.size > admit.BatchBytes && !l.stored && !l.inCore(p) &&
		slices.ContainsFunc(l.placings, func(at placing) bool { return at.stage == queued && l.awaits(at, now) })
}

// fansOut reports whether the lot is sent to one peer, from which the others get it.
func (l *lot) fansOut() bool { return !l.direct && l.size <= admit.BatchBytes }

// A placing is where a lot stands with one peer.
type placing struct {
	peer  *peer
	stage stage
	// lapses is the peer's count when it signed. Its next lapse voids the receipt.
	lapses int
}

func (at placing) pending() bool { return at.stage == queued || at.stage == offered }

type stage uint8

const (
	// untried has no placing.
	untried stage = iota
	// queued and dropped are in the peer's queue, but only the first is still to be offered.
	queued
	dropped
	offered
	// sound has a receipt from a peer that has given such an item back to a stranger.
	sound
	// declined was not taken.
	declined
)

// find returns the index of the placing with an identity, at any address, or -1.
// So one peer cannot count as several hosts.
func (l *lot) find(p *peer) int {
	return slices.IndexFunc(l.placings, func(at placing) bool { return at.peer.ID == p.ID })
}

func (l *lot) stage(p *peer) stage {
	if i := l.find(p); i >= 0 {
		return l.placings[i].stage
	}
	return untried
}

func (l *lot) move(p *peer, s stage) {
	switch i := l.find(p); {
	case i < 0 && s != untried:
		l.placings = append(l.placings, placing{peer: p, stage: s})
	case i >= 0 && s != untried:
		l.placings[i].stage = s
	case i >= 0:
		l.placings = slices.Delete(l.placings, i, i+1)
	}
}

// markStale has the lot taken out of the queues in which it is no longer to be offered.
func (l *lot) markStale() {
	for _, at := range l.placings {
		if at.stage == dropped || at.stage == queued && l.settled {
			at.peer.stale[l.priority] = true
		}
	}
}

func (l *lot) sign(p *peer) {
	l.move(p, sound)
	l.placings[l.find(p)] = placing{p, sound, p.lapses}
	l.noteSigners()
}

// A hostSet is a few distinct hosts, as [history.HostRule.Of] gives them.
type hostSet []netip.Prefix

func (s hostSet) has(host netip.Prefix) bool { return slices.Contains(s, host) }

func (s hostSet) with(host netip.Prefix) hostSet {
	if s.has(host) {
		return s
	}
	return append(s, host)
}

// holders counts the distinct hosts whose receipts count.
func (l *lot) holders() int { return l.hostsWithin(math.MaxUint64, l.counts) }

// hostsWithin counts the distinct hosts, up to some distance, whose placings pass a test.
func (l *lot) hostsWithin(distance uint64, test func(placing) bool) int {
	set := make(hostSet, 0, 2*item.Copies)
	for _, at := range l.placings {
		if uint64(at.peer.ID)^l.point <= distance && test(at) {
			set = set.with(at.peer.host.prefix)
		}
	}
	return len(set)
}

// void reports whether a placing has a receipt that has lost its worth.
func (at placing) void() bool { return at.stage == sound && signature{at.peer, at.lapses}.void() }
