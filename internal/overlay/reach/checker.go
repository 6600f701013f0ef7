// Package reach finds out whether strangers can call a peer.
//
// A home router admits only hosts that the peer has called, so its neighbours
// can say nothing of whether a client could. To find out, a peer's [Checker] asks
// a relay to have a dialer send it one datagram, and picks a dialer that it has not called.
// Others need not take its word: they ask [Dialers] too.
// docs/protocol/routing.md has the rules.
package reach

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/recent"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

const (
	// RouterMemory is how long after a peer has sent to a host its router may
	// admit that host: RFC 4787's two minutes, and time for a packet to travel.
	RouterMemory = 130 * time.Second
	// LongestMemory allows for routers that remember longer. The RFC suggests five minutes.
	LongestMemory = 10 * time.Minute
	// LongestRest bounds how long a peer keeps quiet to get strangers back.
	LongestRest = 2 * RouterMemory
	// A settled verdict is checked by one dial in recheckEvery, so an owner who opens the port sees
	// the change within a minute. An unsettled one is checked by rounds that double up to widestRound dials.
	recheckEvery = 45 * time.Second
	widestRound  = 8
	// visitHolds is how long a stranger's visit shows that the port is open. A router tells nobody when it closes one,
	// so no exact answer exists. It spans about eight checks, each of which renews it if there is a stranger to dial.
	visitHolds = 6 * time.Minute
	// A reachable peer that has missed strangers checks recheckFactor times as often. In a small network, a
	// host is a stranger only from the end of a router's memory until the peer next pings it.
	recheckFactor = 4
	// RoundGap is the least time between rounds: two long round trips. While nobody answers, they pause for up to longestPause more.
	RoundGap     = 500 * time.Millisecond
	longestPause = 20 * RoundGap
	// While no relay answers, more are tried each spareGap: the two round trips in which the farthest would.
	spareGap = 700 * time.Millisecond
	// poolSize is how many peers the relays are drawn from.
	poolSize = 48
	// addressQuorum is how many hosts must agree on an address, if so many answer.
	addressQuorum = 3
)

// Config sets up a [Checker].
type Config struct {
	Table *routing.Table
	// Bootstrap holds the root file's entries.
	Bootstrap []string
	// Known is other peers to join through.
	Known []transport.Contact
	// Sent must be told of all that the peer's endpoint sends.
	Sent *SentLog
	// Local is the machine's IP addresses on which the peer listens, at Port.
	Local []netip.Addr
	Port  uint16
	// Advertise, if not nil, returns at once where others reach this peer now. While that is the zero address, the peer finds it out.
	Advertise func() netip.AddrPort
	// MappedPort, if not nil, returns the port that a router has agreed to forward, or zero.
	MappedPort func() uint16
	// NewSocket, if not nil, opens a socket on another port, from which to dial a peer that asks.
	NewSocket func() (transport.Conn, error)
	// FilteredUntil is when a router will have forgotten whom the peer called
	// before it was restarted, if it was unreachable then. It is silent until that time.
	FilteredUntil time.Time
	// Finding is what the peer had found under its last key, if it has just changed that.
	Finding Finding
}

func (c Config) advertised() netip.AddrPort {
	if c.Advertise == nil {
		return netip.AddrPort{}
	}
	return c.Advertise()
}

// A Finding is the address at which strangers reach a peer, with the observations that it rests on.
// A new key takes it over: the first few relays could be liars, and the strangers may have been used up.
type Finding struct {
	Addr      netip.AddrPort
	votes     votes
	visitor   netip.AddrPort
	visitedAt time.Time
}

// A Checker keeps a peer's verdict on its own address, and helps other peers to theirs.
// Route [Types] to it, and call Run. It is safe for concurrent use.
type Checker struct {
	cfg   Config
	owner Owner
	// caller is set by Run.
	caller atomic.Pointer[routing.Caller]
	// dialRate and probeRate bound what it sends for others.
	dialRate, probeRate *rate.Limiter
	wake                chan struct{}
	decided             chan struct{} // closed at the first verdict

	mu      sync.Mutex
	addr    netip.AddrPort // in use, or last tried
	verdict verdict
	// visitor is the last host that got through, at visitedAt, although this peer had not called it. A verdict of unreachable clears it.
	visitor   netip.AddrPort
	visitedAt time.Time
	resting   bool
	// compared says that the peer has been reachable, and has since had its chance to move to IPv4.
	compared bool
	// stalled counts the observations since the last new voter that elected no address.
	stalled int
	turn    int // among the ports to try
	dials   map[wire.Dial]*dial
	// heard are peers that relays have named, and passedOver the relays that
	// did not answer and the dialers that could not be asked, with when each may be tried again.
	heard      []transport.Contact
	passedOver *recent.Map[netip.AddrPort, time.Time]
	// misled is how many more of the silent relays were heard of than known first hand.
	misled int
	// asked holds when each relay was last asked, by its IP address.
	asked *recent.Map[netip.Addr, time.Time]
	// callers holds the peers that have asked this one for a check, and when.
	callers *recent.Map[transport.Contact, time.Time]
}

// An Owner is what a [Checker] needs of the rest of its peer. It calls these with no lock held.
type Owner struct {
	// Changed is told when the verdict or the address has changed.
	Changed func()
	// AnyLive returns some peer that answers pings, other than but.
	AnyLive func(but transport.Contact) (transport.Contact, bool)
	// Strained reports whether most answers are late. A miss then says little, and more dials would add to the load.
	Strained func() bool
}

// A dial is one that has been asked for.
type dial struct {
	addr    netip.AddrPort
	dialer  transport.Contact
	arrived chan struct{}
	// pass ends the dial's round.
	pass context.CancelFunc
}

// NewChecker returns a checker that has no verdict yet, unless it is given a [Finding].
func NewChecker(cfg Config, owner Owner) *Checker {
	k := &Checker{
		cfg: cfg, owner: owner, wake: make(chan struct{}, 1), decided: make(chan struct{}),
		dialRate:   rate.NewLimiter(dialsASecond, dialBurst),
		probeRate:  rate.NewLimiter(probesASecond, dialBurst),
		callers:    recent.New[transport.Contact, time.Time](callersKept),
		dials:      map[wire.Dial]*dial{},
		passedOver: recent.New[netip.AddrPort, time.Time](2 * poolSize),
		asked:      recent.New[netip.Addr, time.Time](poolSize),
	}
	if f := cfg.Finding; f.Addr.IsValid() {
		k.addr, k.visitor, k.visitedAt, k.verdict = f.Addr, f.visitor, f.visitedAt, verdict{reach: wire.Reachable, votes: f.votes}
		close(k.decided)
	}
	return k
}

// Finding returns the zero Finding unless strangers reach the peer, at an address that it is not about to leave for IPv4.
func (k *Checker) Finding() Finding {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.verdict.reach != wire.Reachable || !k.addr.Addr().Is4() && !k.compared {
		return Finding{}
	}
	return Finding{k.addr, slices.Clone(k.verdict.votes), k.visitor, k.visitedAt}
}

// Decided is closed at the first verdict.
func (k *Checker) Decided() <-chan struct{} { return k.decided }

// State returns the address that is in use or was last tried, and whether strangers reach the peer there.
func (k *Checker) State() (netip.AddrPort, wire.Reach) {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.addr, k.verdict.reach
}

// Visited reports whether a stranger has got through within [visitHolds], since a port may be closed at any time. A peer can be reachable
// without that: where there are no strangers, hosts that it has called have to do.
func (k *Checker) Visited() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.visitor.IsValid() && k.addr.IsValid() && isOutside(k.visitor, k.addr) && time.Since(k.visitedAt) < visitHolds
}

// NeedsStrangers reports whether the peer should put off the calls that can wait. It has begun to miss strangers' dials, and a small
// network has enough strangers for a proof only if the peer lets its router forget them. Two liars can cause this, so it lasts [LongestRest] at most.
func (k *Checker) NeedsStrangers() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return time.Since(k.verdict.doubted) < LongestRest
}

// nudge has a peer without a verdict try again soon, since it has heard of another.
func (k *Checker) nudge() {
	if _, reach := k.State(); reach == wire.Unchecked {
		beat.Signal(k.wake)
	}
}

// hasAsked reports whether a host has lately been this peer's relay.
func (k *Checker) hasAsked(ip netip.Addr) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	at, _ := k.asked.Get(ip)
	return time.Since(at) < RouterMemory
}

// Vouch returns this peer's word on an address at which it has been called.
func (k *Checker) Vouch(addr netip.AddrPort) wire.Reach {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.resting && k.verdict.reach == wire.Unchecked { // so that others stop calling
		return wire.Unreachable
	}
	if addr == k.addr {
		return k.verdict.reach
	}
	for _, d := range k.dials {
		if d.addr == addr {
			return wire.Unchecked
		}
	}
	if k.verdict.reach == wire.Unchecked {
		return wire.Unchecked
	}
	return wire.Elsewhere
}

// change runs f under the lock, and makes known what it has changed.
func (k *Checker) change(f func()) {
	k.mu.Lock()
	addr, reach := k.addr, k.verdict.reach
	f()
	changed := reach != k.verdict.reach || reach == wire.Reachable && addr != k.addr
	if changed && reach == wire.Unchecked {
		close(k.decided)
	}
	if k.verdict.reach == wire.Unreachable {
		k.visitor = netip.AddrPort{}
	}
	k.mu.Unlock()
	if changed {
		k.owner.Changed()
	}
}

// isStranger reports whether a packet from a host would have to pass a router
// that has forgotten the host, on its way to an address of this peer.
func (k *Checker) isStranger(from, to netip.AddrPort, memory time.Duration) bool {
	return isOutside(from, to) && k.cfg.Sent.QuietFor(from.Addr(), memory)
}

// isOutside reports whether a packet from a host would have to pass a router that is in front of an address.
func isOutside(from, to netip.AddrPort) bool {
	return from.Addr() != to.Addr() && routing.MayName(to, from)
}

// dialed takes in a dial that has arrived.
func (k *Checker) dialed(number wire.Dial, from netip.AddrPort) {
	k.change(func() {
		d := k.dials[number]
		if d == nil {
			return
		}
		beat.Signal(d.arrived)
		if k.isStranger(from, d.addr, RouterMemory) {
			k.addr, k.visitor, k.visitedAt = d.addr, from, time.Now()
			k.verdict.reached()
			d.pass()
		}
	})
}

// CalledBy notes a request. While strangers get through, no miss counts. That
// holds only once the router has forgotten what this peer did before it started.
func (k *Checker) CalledBy(from netip.AddrPort) {
	if !k.cfg.Sent.QuietFor(from.Addr(), LongestMemory) {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.addr.IsValid() && !k.isStranger(from, k.addr, LongestMemory) || time.Now().Before(k.cfg.FilteredUntil) {
		return
	}
	if k.verdict.reach != wire.Unreachable {
		k.visitor, k.visitedAt = from, time.Now()
	}
	switch {
	case k.verdict.reach == wire.Unchecked:
		k.verdict.visited = true
	case k.verdict.reach == wire.Reachable && time.Since(k.cfg.Sent.start) > LongestMemory:
		k.verdict.reached()
	}
}

// Run checks until ctx ends.
func (k *Checker) Run(ctx context.Context, c routing.Caller) {
	k.caller.Store(&c)
	if beat.Sleep(ctx, time.Until(k.cfg.FilteredUntil)) != nil {
		return
	}
	var family familyTrials
	for width, pause := 2, time.Duration(0); ; {
		next, answered := k.round(ctx, c, k.relays(width, k.recentCallers()))
		if _, reach := k.State(); next == settle {
			if family.due(reach) && k.tryOtherFamily(ctx, c) {
				family.made(reach)
			}
			k.change(func() { k.compared = reach == wire.Reachable })
		}
		width, pause = min(2*width, widestRound), min(2*pause+RoundGap/2, longestPause)
		wait := pause
		if _, reach := k.State(); next == settle || reach == wire.Reachable && k.owner.Strained() {
			width, pause, wait = 1, 0, k.recheckIn()
		} else if answered && reach == wire.Unchecked {
			pause, wait = 0, 0
		}
		if next == rest {
			k.rest(ctx)
			width = widestRound / 2 // one relay tries several strangers, before later rounds use them up as relays
		}
		if beat.Sleep(ctx, beat.Align(RoundGap)) != nil {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-k.wake:
		case <-time.After(beat.Align(wait)):
		}
	}
}

// rest waits until half of the latest relays are strangers again. That takes longer than a router's
// memory if they call meanwhile, as those do that are still at their own checks.
func (k *Checker) rest(ctx context.Context) {
	k.change(func() { k.resting = true })
	defer k.change(func() { k.resting = false })
	end := time.Now().Add(LongestRest)
	for wait := RouterMemory + time.Second; beat.Sleep(ctx, beat.Align(wait)) == nil && time.Now().Before(end); wait = time.Second {
		k.mu.Lock()
		voters := k.verdict.votes
		called := slices.DeleteFunc(slices.Clone(voters), func(v vote) bool { return k.cfg.Sent.QuietFor(v.from, RouterMemory) })
		k.mu.Unlock()
		if 2*len(called) <= len(voters) {
			return
		}
	}
}

// recheckIn returns when to check a settled verdict.
func (k *Checker) recheckIn() time.Duration {
	k.mu.Lock()
	defer k.mu.Unlock()
	wait := recheckEvery/2 + rand.N(recheckEvery)
	if k.verdict.reach == wire.Reachable && k.verdict.seemsFiltered() {
		return wait / recheckFactor
	}
	return wait
}
