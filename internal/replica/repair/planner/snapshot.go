package planner

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
)

// maxFarSurplus bounds the far shards that anyone acting as a bridge can leave
// on a peer.
const maxFarSurplus = 4 * maxFar

// A Snapshot is the published result of a plan, from which the peer answers
// requests until the next. The planner never changes it afterwards.
type Snapshot struct {
	// Shards are those that the peer holds or owns, or has no room for, in order.
	Shards []ShardStatus
	// Grain is that by which they are grouped.
	Grain item.Grain
	// Spare is the size of the largest further shard that the peer would take.
	Spare int64
	// AcceptRadius is the distance within which the peer takes a bridge's items
	// of a shard that it does not own.
	AcceptRadius uint64
	// Suspects have lately begun to fail audits. Distrusted has the addresses
	// of the partners whose copies do not count.
	Suspects   []transport.ID
	Distrusted []netip.AddrPort
	// Hosts has a peer of each other host that the network is known to have, up
	// to [MaxHosts]. Retired has one of each host that has lately retired. Both
	// are to be kept across restarts.
	Hosts, Retired []transport.Contact
	// Passing has the addresses of the partners that pass audits, and have no
	// strike.
	Passing []netip.AddrPort
	Counts  Counts
	// Settled says that three quarters of the peer's owned shards are mostly
	// complete, so clients may count on it. A peer that owns none is settled if
	// it has room, as all are before a network's first backfill.
	Settled bool
	// Loading says that a backfill is under way, so what is missing may be on
	// its way.
	Loading bool
	// Level says which mirrors the peer offers.
	Level hint.Level
	// Status changes whenever the peer's summary does, and never to an earlier value.
	Status uint64
}

// Shard returns a shard's status. An untracked shard is reported as surplus
// with eight copies.
func (n *Snapshot) Shard(id item.Shard) ShardStatus { return n.ShardAt(n.Grain, id) }

// Demand adds to a pull what the uplink needs in order to rank it: the copies
// of its shard, and whether its sender passes audits.
func (n *Snapshot) Demand(pull holdings.Pull, from netip.AddrPort) holdings.Demand {
	return holdings.Demand{Pull: pull, From: from, Copies: n.ShardAt(pull.Grain, pull.Shard).LikelyCopies, Passing: slices.Contains(n.Passing, from)}
}

// Summary builds the answer to another peer's poll, with a claim for each shard
// that this peer holds or owns. held lists the shards that have items now, in
// order and at the request's grain, and of returns the tallies of one. The
// claims reuse the memory of room, if that is enough.
func (n *Snapshot) Summary(room []holdings.Claim, q holdings.SummaryRequest, asker netip.AddrPort, held []item.Shard, of func(item.Shard) Holding) *holdings.Summary {
	claimed := n.appendOwned(slices.Clone(held), q.Grain)
	slices.Sort(claimed)
	claimed = q.Select(slices.Compact(claimed))
	s := &holdings.Summary{Spare: n.Spare, Suspects: n.Suspects, DistrustsAsker: slices.Contains(n.Distrusted, asker), Claims: slices.Grow(room[:0], len(claimed))[:len(claimed)]}
	for i, id := range claimed {
		h, state := Holding{}, n.ShardAt(q.Grain, id).State
		if _, has := slices.BinarySearch(held, id); has {
			h = of(id)
		}
		s.Claims[i] = holdings.Claim{Shard: id, Surplus: state != custody.Owned, Mirror: state == custody.Mirror, Contents: h.BelowHorizon}
		s.Newer = s.Newer || !h.All.Same(h.BelowHorizon)
	}
	return s
}

// bit returns 1 for true and 0 for false, for counting and hashing.
func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

// A ShardStatus is what a snapshot says of one shard.
type ShardStatus struct {
	Shard item.Shard
	// State is a [custody.State.Claim].
	State custody.State
	// LikelyCopies counts the hosts that seem to have the shard.
	LikelyCopies int
	// Followed says that it is a mirror which hints lead clients to, and that an owner is known to have all of it.
	Followed bool
	// Behind says that a partner may have items of it that the peer is going to pull.
	Behind bool
}

// Counts describes repair at one moment. Totals run from the peer's start.
type Counts struct {
	// Shards counts those that belong on this peer, or that a retiring one has yet to
	// hand over. Surplus counts those that it still has although they belong on others.
	Shards, Surplus int
	// ScarceSurplus counts the surplus that is known to have under five audited copies, this peer's included.
	ScarceSurplus int
	// Mirrors counts the shards that it keeps for speed, in MirrorBytes, and MirrorsDue those that it has yet to fill.
	Mirrors, MirrorsDue int
	MirrorBytes         int64
	// Behind counts the shards of which this peer lacks items that others have.
	Behind int
	// FewestCopies is the least number of audited copies, this peer's included,
	// of any shard in Shards. It is 0 if there is no such shard. New ones count only if all are.
	FewestCopies int
	// Copies[n] counts those shards that have n such copies. The last takes all with more.
	Copies [item.Copies + 1]int
	// Unchecked counts those shards that may have more, since a holder has yet to be heard or audited.
	Unchecked int
	// Partners counts the peers that are watched, and Failing those of them that fail audits.
	Partners, Failing int
	// Retiring says that the peer is handing its shards over, and CutOff that most of the network is silent.
	Retiring, CutOff bool
	// Obstacle is what a retirement waits for.
	Obstacle custody.Obstacle

	// AuditsPassed and AuditsFailed count audits of other peers.
	AuditsPassed, AuditsFailed uint64
	// ShardsDropped counts the shards given up to make room.
	ShardsDropped uint64
}

// unchecked reports whether a partner's copy might count once it has been
// polled, or has had its first audit.
func (p *Planner) unchecked(t *candidate) bool {
	return !p.hasValidSummary(t.partner) || t.caughtUp && !t.record.Passing() && !t.record.Faulted()
}

// mayHaveMore reports whether a shard may have more copies than are counted,
// because it is new or a holder has yet to be polled or audited. Reports then
// do not call it scarce.
func (p *Planner) mayHaveMore(s *shard) bool {
	return p.isNew(s) || slices.ContainsFunc(s.slots, p.unchecked)
}

// noSummaries reports whether no peer near a shard has answered a poll yet, as
// just after a start.
func (s *shard) noSummaries() bool {
	return !slices.ContainsFunc(s.candidates, func(t *candidate) bool { return t.summary != nil })
}

// holdersMayBeStarting reports whether this peer has just started, and a peer
// near a shard answers but is not reachable. Peers that start together have yet
// to learn that they are, and get no slot until then.
func (p *Planner) holdersMayBeStarting(s *shard) bool {
	return slices.ContainsFunc(s.candidates, func(t *candidate) bool { return t.unreachable }) && p.before(p.startedAt.Add(normalTimeout))
}

// isNew reports whether a bridge is still placing a shard's first items, so
// that a low count of copies is no cause for alarm. That is so if all its items
// are past the horizon, or if they have just arrived with no nudge.
func (p *Planner) isNew(s *shard) bool {
	return s.complete && (s.held.BelowHorizon.Count() == 0 || p.before(p.newUntil(s)))
}

// newUntil returns until when a shard that a bridge has just written counts as
// new. It returns zero if the shard was here at the start or came by a nudge,
// or if all its slots claim it already.
func (p *Planner) newUntil(s *shard) Time {
	if s.since <= p.startedAt || s.nudgedBy != nil || !slices.ContainsFunc(s.slots, func(t *candidate) bool { return t.claim == nil }) {
		return 0
	}
	return s.since.Add(normalTimeout)
}

// fillSnapshot ends a plan by writing its [Snapshot]: each shard's status, the
// counts for reports, the verdicts on partners, and the status value for pongs.
// [Planner.allotRoom] has set the spare room already.
func (p *Planner) fillSnapshot() {
	n := Snapshot{Grain: p.grain, Loading: p.inBackfill, Shards: make([]ShardStatus, 0, len(p.shards)), Spare: p.ready.Snapshot.Spare, AcceptRadius: ^uint64(0), Counts: p.counts}
	c, far, complete := &n.Counts, 0, 0
	var fewest *shard
	count := func(s *shard) {
		if c.Shards++; fewest == nil || cmp.Or(trueFirst(!p.isNew(s), !p.isNew(fewest)), cmp.Compare(s.reportedCopies, fewest.reportedCopies)) < 0 {
			fewest, c.FewestCopies = s, s.reportedCopies
		}
	}
	n.Level, c.MirrorsDue = p.mirrors.offered, p.mirrors.missing
	c.Obstacle, n.Hosts, n.Retired = p.obstacle(), p.otherHosts.known.contacts(), p.otherHosts.retired.contacts()
	c.Retiring, c.CutOff, c.Partners = p.local.Retiring, p.partition.cutOff() && !p.before(p.partition.drawnAt.Add(urgentTimeout)), len(p.ready.Watch)
	for _, s := range p.shards {
		if s.state.Claim() != custody.Surplus || s.held.any() {
			n.Shards = append(n.Shards, ShardStatus{s.id, s.state.Claim(), s.likelyCopies, s.followed && s.state == custody.Mirror && s.choice != nil, s.behind})
		}
		switch {
		case s.state.Owns():
			c.Copies[min(s.reportedCopies, item.Copies)]++
			c.Unchecked += int(bit(s.reportedCopies < item.Copies && (p.mayHaveMore(s) || s.noSummaries() || p.holdersMayBeStarting(s))))
			complete += int(bit(s.mostlyComplete))
			count(s)
		case s.state == custody.Mirror:
			c.countMirror(s)
		case p.local.Retiring && s.awaitsHandover():
			count(s)
		case s.held.All.Count() == 0:
		default:
			c.ScarceSurplus += int(bit(s.reportedCopies < item.Quorum && !p.mayHaveMore(s)))
			if c.Surplus++; p.isFar(s.id) {
				far++
			}
		}
		if s.behind && s.state != custody.Mirror {
			c.Behind++
		}
	}
	if far >= maxFarSurplus {
		n.AcceptRadius = farRadii * p.radius
	}
	p.publishVerdicts(&n)
	n.Settled, n.Status = (c.Shards > 0 || n.Spare > 0) && 4*complete >= 3*c.Shards, p.status.advance(p.digests(&n))
	p.ready.Snapshot = n
}

// publishVerdicts lists the suspected, distrusted and passing partners in a
// snapshot. It nudges a newly distrusted partner so that it finds out, and
// reports each changed verdict in [Ready], for the routing table.
func (p *Planner) publishVerdicts(n *Snapshot) {
	for _, q := range p.partners {
		if len(n.Suspects) < holdings.MaxSuspects && p.before(q.suspectUntil()) {
			n.Suspects = append(n.Suspects, q.ID)
		}
		if q.watchedIn != p.round {
			continue
		}
		told := q.distrusted
		if q.distrusted = p.distrusts(q); q.distrusted && !told {
			p.start(&Nudge{Peer: q.Contact}) // Otherwise it would go on pulling until its next ping.
		}
		if q.distrusted {
			n.Distrusted = append(n.Distrusted, q.Addr)
		} else if _, needsRetry := q.record.Retry(); !needsRetry {
			n.Passing = append(n.Passing, q.Addr)
		}
		if q.record.Failing() {
			n.Counts.Failing++
		}
		if bad := q.record.Failing() || p.claimsNothing(q) || p.failsMirrors(q); bad && !q.failed {
			q.failed, q.passed, p.ready.Failed = true, false, append(p.ready.Failed, q.Contact)
		} else if !bad && q.record.Passing() && !q.passed {
			q.failed, q.passed, p.ready.Passed = false, true, append(p.ready.Passed, q.Contact)
		}
	}
}
