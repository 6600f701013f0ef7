package fetch

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/routing"
	"github.com/larchain/tracewell/internal/transport"
	"github.com/larchain/tracewell/internal/wire"
)

const (
	// firstWidth hosts are asked at once: the holders, and room for liars and newcomers.
	firstWidth = item.Copies + 3
	// The width doubles after each round that fails, this many times.
	widenings = 3
	// guidesAsked near peers are asked too, in case the table is wrong or empty there.
	guidesAsked = 2
	// perHost peers of one host are asked in a round.
	perHost = 2
	// referrals is how many of the caches that one answer names are asked.
	referrals = 3
	// maxProbes bounds a round, whatever the answers name.
	maxProbes = 160
	// A round ends when all have answered, or after roundTime, which allows
	// for one lost datagram on a long path.
	roundTime = 800 * time.Millisecond
	// retryPause comes before peers that have answered are asked again.
	retryPause = 150 * time.Millisecond
	// A new client asks entriesAsked bootstrap peers, and as many again if none has
	// answered after entryWait. All new clients ask the same few.
	entriesAsked = 3
	entryWait    = 50 * time.Millisecond
	// In a crowd, a first round asks narrowWidth hosts, and holds the
	// others back until those have failed, or for holdTime more than 1.5 times the backlog.
	narrowWidth = 3
	holdTime    = 300 * time.Millisecond
	// A search lasts this many times its slowest answer before it calls an item
	// absent. On a slow network, rounds pass before it has come near the holders.
	patientHops = 5
	// A client that hears nobody blames the proofs only if it has banned this many peers for each that it may still ask.
	bansPerSilent = 3
)

// A standing is what has become of a probe.
type standing uint8

const (
	waiting standing = iota
	silent
	lacks
	later // busy or behind
	holds
)

type candidate struct {
	transport.Contact
	standing standing
	since    time.Time
	entry    bool // asked because the root file names it
}

// A search chooses whom to ask. It is an iterative Kademlia lookup whose
// question is the probe itself, so with a good table its first step is its last.
type search struct {
	r      *run
	point  uint64
	asked  map[netip.AddrPort]*candidate
	ranked []transport.Contact // those that have answered, nearest first
	passed []transport.Contact // banned ones, likewise
	// denials has those whose latest answer was "not here". Asking again does not take that back.
	denials map[netip.AddrPort]bool
	shunned map[netip.AddrPort]bool // not asked, because they are banned

	repeats  repeats
	held     []transport.Contact // not asked yet, because replies are late
	released bool                // nothing more is held back
	entering bool                // it has no guides, and may need more bootstrap peers

	round      int
	roundStart time.Time
	widened    int // rounds that ended with the network answering
	// fastest and slowest are of the answers so far.
	fastest, slowest time.Duration
	budget           int
	guided           bool // a holder has been asked for the others
	lookups          int  // outstanding calls for more contacts
}

func newSearch(r *run) *search {
	sharding := item.Sharding(r.f.cfg.Root.ShardBits)
	return &search{
		r: r, point: sharding.Point(sharding.Of(r.want.Key)),
		asked: map[netip.AddrPort]*candidate{}, denials: map[netip.AddrPort]bool{}, shunned: map[netip.AddrPort]bool{},
	}
}

// doublings returns how often the search has widened.
func (s *search) doublings() int {
	if s.r.want.ForCache {
		return 0
	}
	return min(s.widened, widenings)
}

// sluggish reports whether nobody has answered, or only slowly. That is
// overload or a bad line, which asking more peers would make worse.
func (s *search) sluggish() bool { return len(s.ranked) == 0 || s.fastest > roundTime/2 }

func (s *search) width() int { return firstWidth << s.doublings() }

func (s *search) ask(c transport.Contact) {
	if s.asked[c.Addr] == nil && s.budget > 0 && c.ID != s.r.f.cfg.Endpoint.ID() && s.r.probe(c) {
		s.asked[c.Addr] = &candidate{Contact: c, since: time.Now()}
		s.budget--
	}
}

// askNearest asks the nearest of some contacts, on as many hosts as the round is wide.
func (s *search) askNearest(contacts []transport.Contact) {
	routing.SortByDistance(contacts, s.point)
	hosts := map[netip.Prefix]int{}
	narrow := s.narrow()
	var chosen []transport.Contact
	for _, c := range contacts {
		host := s.r.f.table.Host(c)
		if len(hosts) == s.width() || s.outranked(c) {
			break
		}
		if s.shuns(c) {
			s.passOver(c)
		} else if hosts[host] < perHost<<s.doublings() {
			if hosts[host]++; narrow && (len(hosts) > narrowWidth || hosts[host] > 1) {
				s.held = append(s.held, c)
			} else {
				chosen = append(chosen, c)
			}
		}
	}
	for _, c := range chosen {
		s.ask(c)
	}
}

// narrow reports whether to spare a crowded machine or line most of the first round.
func (s *search) narrow() bool { return !s.released && s.r.backlog() > crowded }

// release asks those who were held back.
func (s *search) release() {
	for _, c := range s.held {
		if !s.outranked(c) {
			s.ask(c)
		}
	}
	s.held, s.released = nil, true
}

// shuns reports whether a peer is banned, and remembers if so.
func (s *search) shuns(c transport.Contact) bool {
	banned := s.r.f.Banned(c)
	if banned {
		s.shunned[c.Addr] = true
	}
	return banned
}

// passOver remembers the nearest peers that were not asked because they are banned.
func (s *search) passOver(c transport.Contact) {
	if !slices.Contains(s.passed, c) {
		s.passed = append(s.passed, c)
		routing.SortByDistance(s.passed, s.point)
		s.passed = s.passed[:min(len(s.passed), item.Copies)]
	}
}

// outranked reports whether enough nearer peers have answered. Only answers
// count, so no list of dead addresses can hide a holder.
func (s *search) outranked(c transport.Contact) bool {
	n := s.width() + s.width()/4
	return len(s.ranked) >= n && uint64(c.ID)^s.point > uint64(s.ranked[n-1].ID)^s.point
}

func (s *search) startRound(now time.Time) {
	f := s.r.f
	s.roundStart, s.budget = now, maxProbes
	for addr, c := range s.asked {
		again := c.standing == later || c.standing == silent ||
			c.standing == holds && !slices.ContainsFunc(s.r.holders, func(h *holder) bool { return h.Addr == addr })
		if again || c.standing == lacks && s.round > widenings && s.round%4 == 0 {
			delete(s.asked, addr)
			s.ask(c.Contact)
		}
	}
	s.askNearest(f.table.Nearest(s.point, 2*s.width()))
	guides := f.guides.pick(guidesAsked << min(s.doublings(), 2))
	for _, c := range guides {
		if s.narrow() && len(s.asked) >= narrowWidth {
			s.held = append(s.held, c)
		} else {
			s.ask(c)
		}
	}
	switch {
	case s.round == 0:
		if s.entering = len(guides) == 0; s.entering && len(s.asked) < entriesAsked {
			s.bootstrap()
		}
	case len(s.ranked) == 0, s.entering, s.widened == widenings && !s.r.want.ForCache:
		s.entering = false
		s.bootstrap()
	}
	if s.round > 0 {
		for _, i := range rand.Perm(len(s.ranked))[:min(len(s.ranked), 3)] {
			s.lookUp(s.ranked[i])
		}
	}
}

// background runs a call that yields contacts, and hands them to the loop.
func (s *search) background(find func() []transport.Contact, use func([]transport.Contact)) {
	s.lookups++
	s.r.tasks.Go(func() {
		contacts := find()
		s.r.post(func() error {
			s.lookups--
			use(contacts)
			return nil
		})
	})
}

// bootstrap asks some more of the root file's peers.
func (s *search) bootstrap() {
	s.background(func() []transport.Contact { return s.r.f.entries(s.r.ctx) }, func(entries []transport.Contact) {
		entries = slices.DeleteFunc(entries, func(c transport.Contact) bool { return s.asked[c.Addr] != nil || s.shuns(c) })
		for _, c := range entries[:min(len(entries), entriesAsked)] {
			if s.ask(c); s.asked[c.Addr] != nil {
				s.asked[c.Addr].entry = true
			}
		}
	})
}

func (s *search) lookUp(source transport.Contact) {
	n := s.width() + s.width()/2
	s.background(func() []transport.Contact {
		_, contacts, _ := routing.AskNearest(s.r.ctx, s.r.f, source, s.point, n)
		return contacts
	}, s.askNearest)
}

// heard takes a peer's answer, and follows where it points.
func (s *search) heard(from transport.Contact, answer wire.Answer) {
	c := s.asked[from.Addr]
	if c == nil {
		return
	}
	s.repeats.answers.Add(1)
	took := time.Since(c.since)
	if len(s.ranked) == 0 && s.narrow() {
		s.roundStart = time.Now() // only now can it be told how long a round should take
	}
	if len(s.ranked) == 0 || took < s.fastest {
		s.fastest = took
	}
	c.Contact, s.slowest = from, max(s.slowest, took)
	if !slices.Contains(s.ranked, from) {
		s.ranked = append(s.ranked, from)
		routing.SortByDistance(s.ranked, s.point)
	}
	if rtt, ok := s.r.f.cfg.Endpoint.RTT(from.Addr); ok && !s.r.liars[from.Addr] {
		if !c.entry {
			s.r.f.guides.add(from, rtt)
		}
		if (answer.Status == wire.StatusParts || answer.Status == wire.StatusOffer) && s.count(holds) == 0 {
			s.r.f.intros.reached(rtt)
		}
	}
	contacts := routing.Credible(from.Addr, answer.Contacts)
	delete(s.denials, from.Addr)
	switch answer.Status {
	case wire.StatusNotHere:
		s.mark(from, lacks)
		s.askNearest(contacts)
		return
	case wire.StatusBusy, wire.StatusBehind:
		c.standing = later
	default:
		c.standing = holds
	}
	for _, cache := range contacts[:min(len(contacts), referrals)] {
		s.ask(cache)
	}
}

// awaits reports whether a peer has yet to answer its probe.
func (s *search) awaits(peer transport.Contact) bool {
	c := s.asked[peer.Addr]
	return c != nil && c.standing == waiting
}

func (s *search) failed(peer transport.Contact, err error) {
	switch {
	case errors.Is(err, transport.ErrBusy):
		s.mark(peer, later)
	case errors.Is(err, transport.ErrWrongPeer):
		// An address is asked once, so a stale or invented identity would hide whoever lives there.
		delete(s.asked, peer.Addr)
		s.ask(transport.Contact{Addr: peer.Addr})
	default:
		s.mark(peer, silent)
	}
}

func (s *search) mark(peer transport.Contact, as standing) {
	if c := s.asked[peer.Addr]; c != nil {
		c.standing = as
	}
	if as == lacks {
		s.denials[peer.Addr] = true
	}
}

// step starts another round if this one has failed, and says when to look again.
func (s *search) step(now time.Time, moving bool) (time.Duration, error) {
	backlog := s.r.backlog()
	age, limit := now.Sub(s.roundStart), roundTime+backlog
	settled := s.r.probing == 0 && s.lookups == 0 && len(s.r.transfers) == 0
	if s.sluggish() {
		limit = max(roundTime<<min(s.round, 2)+backlog, 2*s.slowest)
	} else if s.count(later) > 0 {
		// Holders that are busy will soon have caches, so the silent are not waited for.
		limit = min(limit, s.slowest+retryPause<<min(s.round, 2))
	}
	if settled {
		limit = 0
		if s.round >= widenings && !s.absent() || s.count(later) > 0 {
			limit = min(retryPause<<min(s.round, 2), roundTime)
		}
	}
	// A guide that has the item names no holders, and it may be all that a new client has found.
	if !s.guided && len(s.r.holders) > 0 && len(s.asked)+len(s.held) < item.Copies {
		s.guided = true
		s.lookUp(s.r.holders[0].Contact)
	}
	hold, enter := holdTime+backlog*3/2, entryWait+backlog*3/2
	switch {
	case moving:
		return roundTime / 4, nil
	case len(s.held) > 0 && !settled && age < hold && s.narrow():
		return hold - age, nil
	case len(s.held) > 0:
		s.release()
		s.roundStart = now
		return 0, nil
	case s.entering && len(s.ranked) == 0 && !settled && age < enter:
		return enter - age, nil
	case s.entering && len(s.ranked) == 0:
		s.entering = false
		s.bootstrap()
		return 0, nil
	case age < limit:
		return limit - age, nil
	case s.widened >= widenings && s.absent(), s.r.want.ForCache && s.unpromised():
		return 0, s.verdict()
	}
	if s.round++; len(s.ranked) > 0 {
		s.widened++
		s.release()
	}
	s.startRound(now)
	return time.Millisecond, nil
}

func (s *search) count(standing standing) (n int) {
	for _, c := range s.asked {
		if c.standing == standing {
			n++
		}
	}
	return n
}

// nearest returns the n nearest peers that the table and some lists name, but for those to skip.
// Hearsay that never answered may be invented, so the table always has a say.
func (s *search) nearest(n int, skip func(transport.Contact) bool, lists ...[]transport.Contact) []transport.Contact {
	all := slices.Concat(append(lists, s.r.f.table.Nearest(s.point, n))...)
	routing.SortByDistance(all, s.point)
	all = slices.DeleteFunc(slices.Compact(all), skip)
	return all[:min(len(all), n)]
}

// denied reports whether most of the nearest peers say that they lack the item.
func (s *search) denied() bool {
	nearest := s.nearest(firstWidth, s.r.f.Banned, s.ranked)
	denials := 0
	for _, peer := range nearest {
		if s.denials[peer.Addr] {
			denials++
		}
	}
	return 2*denials > len(nearest)
}

// unpromised reports whether no peer, liars apart, has said that it holds the item or may.
func (s *search) unpromised() bool { return len(s.r.offered) == len(s.r.liars) && s.count(later) == 0 }

// absent reports whether to give up before the deadline.
func (s *search) absent() bool {
	// With no table, two or three who answer first would be most of the nearest. For a block, a checkpoint decides.
	enough := s.r.want.Key.Kind == item.Bundle || len(s.denials) > min(firstWidth/2, s.count(waiting)+s.count(silent))
	return !s.r.exists() && s.unpromised() && enough && s.denied() && time.Since(s.r.start) >= patientHops*s.slowest
}

// holdersBanned reports whether half of the peers that should hold the item have lied before.
func (s *search) holdersBanned() bool {
	nearest := s.nearest(item.Copies, func(transport.Contact) bool { return false }, s.ranked, s.passed)
	all := len(nearest)
	banned := all - len(slices.DeleteFunc(nearest, s.r.f.Banned))
	return banned > 0 && 2*banned >= all
}

// unanswered reports whether not even a liar has answered.
func (s *search) unanswered() bool { return len(s.ranked)+len(s.r.liars) == 0 }

// mostBanned reports whether bans have left hardly anyone to ask. The silence of so few says nothing of the network.
func (s *search) mostBanned() bool {
	return len(s.shunned) > 0 && len(s.shunned) >= bansPerSilent*(len(s.asked)+len(s.held))
}

func (s *search) verdict() error {
	// A holder counts as a liar also if a fetch beside this one has caught it.
	liars := 0
	for addr := range s.r.offered {
		if s.r.liars[addr] || s.r.f.Banned(transport.Contact{Addr: addr}) {
			liars++
		}
	}
	switch {
	case s.unanswered() && s.mostBanned():
		return fmt.Errorf("%w: most of the known peers have sent an %w", ErrUnavailable, item.ErrInvalid)
	case s.unanswered(): // even if its holders are among the banned
	case s.r.exists() && s.holdersBanned(): // whatever a staller may have offered
		return fmt.Errorf("%w: many of its nearest peers have sent an %w", ErrUnavailable, item.ErrInvalid)
	case liars < len(s.r.offered):
	case s.r.pastPin != nil:
		return s.r.pastPin
	case s.denied() && (liars == 0 || !s.r.exists()):
		return ErrNotFound // a liar's offer is no sign that there is anything to offer
	case liars > 0 && (s.denied() || s.holdersBanned()): // and not where the honest ones may just be out of reach
		return fmt.Errorf("%w: %d sent an %w", ErrUnavailable, liars, item.ErrInvalid)
	}
	asked := max(len(s.asked), len(s.ranked)) // a round forgets those that it cannot ask again
	return fmt.Errorf("%w: %d of the %d peers asked have answered", ErrUnavailable, len(s.ranked), asked)
}
