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

// maxFarSurplus bounds the far shards that strangers can leave on a peer by writing to it.
const maxFarSurplus = 4 * maxFar

// A Notice is what a plan has decided, as far as others need to know. It is never changed afterwards.
type Notice struct {
	// Shards are those that the peer holds or owns, or has no room for, in order.
	Shards []Standing
	// Grain is that by which they are grouped.
	Grain item.Grain
	// Spare is the size of the largest further shard that the peer would take.
	Spare int64
	// Accepts is the distance within which it takes a bridge's items of such a shard.
	Accepts uint64
	// Suspects have lately begun to fail audits, and Distrusts are the addresses of those whose copies do not count.
	Suspects  []transport.ID
	Distrusts []netip.AddrPort
	// Hosts has a peer of each other host that the network is known to have, up to [MaxHosts].
	// Retired has one of each host that has lately said farewell. Both are to be kept across restarts.
	Hosts, Retired []transport.Contact
	// Sound says, for each partner's address, whether it passes audits and has no strike.
	Sound  map[netip.AddrPort]bool
	Counts Counts
	// Hint has what clients are told of its holdings. It is settled if it has most of three quarters of the shards that it owns,
	// spare copies aside. One that owns none is settled if it has room, as all are before a network is loaded.
	hint.Hint
	// Loading says that a backfill is writing to the peer, or to most of its partners, so an item that nobody has may be on its way.
	Loading bool
	// Status changes whenever the peer's summary does, and never to an earlier value.
	Status uint64
}

// Standing returns how a shard stands. One that the peer knows nothing of is surplus, and plentiful.
func (n *Notice) Standing(id item.Shard) Standing { return n.StandingAt(n.Grain, id) }

// Demand adds to a pull what is known of its shard and its sender.
func (n *Notice) Demand(pull holdings.Pull, from netip.AddrPort) holdings.Demand {
	return holdings.Demand{Pull: pull, From: from, Copies: n.StandingAt(pull.Grain, pull.Shard).Likely, Sound: n.Sound[from], Partners: n.Sound}
}

// Summary answers a request, for a peer that now has items of the shards in held, which are in order and of the request's grain.
func (n *Notice) Summary(q holdings.SummaryRequest, asker netip.AddrPort, held []item.Shard, of func(item.Shard) Holding) *holdings.Summary {
	claimed := n.owned(slices.Clone(held), q.Grain)
	slices.Sort(claimed)
	claimed = q.Select(slices.Compact(claimed))
	s := &holdings.Summary{Spare: n.Spare, Suspects: n.Suspects, Distrusts: slices.Contains(n.Distrusts, asker), Claims: make([]holdings.Claim, len(claimed))}
	for i, id := range claimed {
		h, state := Holding{}, n.StandingAt(q.Grain, id).State
		if _, has := slices.BinarySearch(held, id); has {
			h = of(id)
		}
		s.Claims[i] = holdings.Claim{Shard: id, Surplus: state != custody.Owned, Mirror: state == custody.Mirror, Contents: h.Settled}
		s.Newer = s.Newer || !h.All.Same(h.Settled)
	}
	return s
}

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

// A Standing is how one shard stands.
type Standing struct {
	Shard item.Shard
	// State is a [custody.State.Claim].
	State custody.State
	// Likely is [Planner.copiesForPulls].
	Likely int
	// Followed says that clients need no pointer to it: it is a mirror that hints lead them to and an owner has all of it, or a spare copy beside eight others.
	Followed bool
	// Behind says that a partner may have items of it that the peer is going to pull.
	Behind bool
}

// Counts describes repair at one moment. Totals run from the peer's start.
type Counts struct {
	// Shards counts those that belong on this peer, or that a retiring one has yet to
	// hand over. Surplus counts those that it still has although they belong on others.
	Shards, Surplus int
	// Scarce counts those of both that are known to have under five audited copies, this peer's included.
	Scarce int
	// Mirrors counts the shards that it keeps for speed, in MirrorBytes, and MirrorsDue those that it has yet to fill.
	Mirrors, MirrorsDue int
	MirrorBytes         int64
	// Behind counts the shards that it has yet to compare with a copy that differs, and Lacking those of which a claim shows that it lacks items.
	Behind, Lacking int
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

func (p *Planner) unchecked(t *candidate) bool {
	return !p.believed(t.partner) || t.whole && !t.record.Sound() && !t.record.Faulted()
}

// mayHaveMore reports whether a holder of a shard has yet to be heard or audited.
func (p *Planner) mayHaveMore(s *shard) bool {
	heard := func(t *candidate) bool { return t.summary != nil }
	// Peers that start together have no places until they have found that they can be reached.
	hidden := func(t *candidate) bool { return t.hidden }
	starting := p.before(p.startedAt.Add(usualTimeout)) && (!slices.ContainsFunc(s.candidates, heard) || slices.ContainsFunc(s.candidates, hidden))
	return starting || p.isNew(s) || p.isLoading(s) || slices.ContainsFunc(s.places, p.unchecked)
}

// isLoading reports whether a backfill is writing around a shard that has had no loss. Its holders' claims may then be minutes behind them.
func (p *Planner) isLoading(s *shard) bool { return p.loading && !s.atRisk }

// minCopies returns how many copies a shard's stored items are known to have. A bridge stores none on under five hosts.
func (p *Planner) minCopies(s *shard) int {
	if s.reported >= item.Quorum || !p.isLoading(s) {
		return s.reported
	}
	var holders hostSet
	if s.held.All.Count() > 0 && !p.local.Hidden {
		holders.add(p.host)
	}
	for _, t := range s.candidates {
		if t.isSound() && t.isPresent() {
			holders.add(t.host)
		}
	}
	return max(s.reported, min(holders.len, item.Quorum))
}

// isNew reports whether a bridge is still placing a shard's first items, which its other holders have yet to claim.
// They are above the horizon, unless that has jumped or the bridge is behind. Then they have just come, with no nudge.
func (p *Planner) isNew(s *shard) bool {
	return s.whole && (s.held.Settled.Count() == 0 || p.before(p.newUntil(s)))
}

func (p *Planner) newUntil(s *shard) Time {
	if s.since <= p.startedAt || s.inviter != nil || !slices.ContainsFunc(s.places, func(t *candidate) bool { return t.claim == nil }) {
		return 0
	}
	return s.since.Add(usualTimeout)
}

// partnersFill reports whether most of those that have items say that a backfill is writing to them.
func (p *Planner) partnersFill() bool {
	lead := 0
	for _, q := range p.partners {
		if q.watched+1 >= p.round && p.believed(q) && q.items > 0 {
			lead += 2*int(bit(q.summary.Filling)) - 1
		}
	}
	return lead > 0
}

// copiesForPulls returns the count by which a shard's pulls are served. A mirror that follows two owners cannot count the rest.
// If it has just lost one, a pull may be a rescue, which must not be left to trickle behind a flood of clients.
func (p *Planner) copiesForPulls(s *shard) int {
	if s.followed && p.spare.isAmple() && p.before(s.lossAt.Add(lease)) {
		return item.Quorum - 1
	}
	return s.likely
}

// announce fills in the notice, but for its spare room. filling is what the peer's summaries say.
func (p *Planner) announce(filling bool) {
	n := Notice{Grain: p.grain, Loading: p.loading, Shards: make([]Standing, 0, len(p.shards)), Spare: p.ready.Notice.Spare, Accepts: ^uint64(0), Counts: p.counts}
	c, far, whole, spare := &n.Counts, 0, 0, 0
	var fewest *shard
	count := func(s *shard, copies int) {
		if c.Shards++; fewest == nil || cmp.Or(trueFirst(!p.isNew(s), !p.isNew(fewest)), cmp.Compare(copies, c.FewestCopies)) < 0 {
			fewest, c.FewestCopies = s, copies
		}
	}
	n.Level, n.Spares, n.Filling, c.MirrorsDue = p.mirrors.offered, p.mirrors.spares, p.mirrors.filling, p.mirrors.missing
	c.Obstacle, n.Hosts, n.Retired = p.obstacle(), p.extent.known.contacts(), p.extent.retired.contacts()
	c.Retiring, c.CutOff, c.Partners = p.local.Retiring, p.partition.cutOff() && !p.before(p.partition.drawnAt.Add(urgentTimeout)), len(p.ready.Watch)
	for _, s := range p.shards {
		if s.state.Claim() != custody.Surplus || s.held.any() {
			n.Shards = append(n.Shards, Standing{s.id, s.state.Claim(), p.copiesForPulls(s), s.needsNoPointer(), s.behind})
		}
		copies := p.minCopies(s)
		scarce := int(bit(copies < item.Quorum && !p.mayHaveMore(s)))
		switch c.countMirror(s); {
		case s.state.Owns():
			c.Copies[min(copies, item.Copies)]++
			c.Unchecked += int(bit(copies < item.Copies && p.mayHaveMore(s)))
			c.Scarce += scarce
			whole, spare = whole+int(bit(s.mostHere && !s.isSpare())), spare+int(bit(s.isSpare()))
			count(s, copies)
		case s.state == custody.Mirror:
		case p.local.Retiring && s.left():
			count(s, copies)
		case s.held.All.Count() == 0:
		default:
			c.Scarce += scarce
			if c.Surplus++; p.isFar(s.id) {
				far++
			}
		}
		if s.behind && s.state != custody.Mirror {
			c.Behind, c.Lacking = c.Behind+1, c.Lacking+int(bit(s.short))
		}
	}
	if far >= maxFarSurplus {
		n.Accepts = farRadii * p.radius
	}
	n.Sound = make(map[netip.AddrPort]bool, len(p.ready.Watch))
	for _, q := range p.partners {
		if len(n.Suspects) < holdings.MaxSuspects && p.before(q.suspectUntil()) {
			n.Suspects = append(n.Suspects, q.ID)
		}
		if q.watched != p.round {
			continue
		}
		told := q.distrusted
		if q.distrusted = p.distrusts(q); q.distrusted && !told {
			p.startNudge(&Nudge{Peer: q.Contact}) // or it would go on pulling until its next ping
		}
		if q.distrusted {
			n.Distrusts = append(n.Distrusts, q.Addr)
		}
		_, suspect := q.record.Retry()
		sound := !q.distrusted && !suspect && !p.ignores(q, checkTime+step) // one that claims nothing passes nothing on
		n.Sound[q.Addr] = n.Sound[q.Addr] || sound
		if q.record.Failing() {
			c.Failing++
		}
		if bad := q.record.Failing() || p.denies(q) || p.failsMirrors(q); bad && !q.failed {
			q.failed, q.passed, p.ready.Failed = true, false, append(p.ready.Failed, q.Contact)
		} else if !bad && q.record.Sound() && !q.passed {
			q.failed, q.passed, p.ready.Passed = false, true, append(p.ready.Passed, q.Contact)
		}
	}
	n.Settled, n.Status = (c.Shards > 0 || n.Spare > 0) && 4*whole >= 3*(c.Shards-spare), p.status.follow(p.digests(&n, filling))
	p.ready.Notice = n
}
