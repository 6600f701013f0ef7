package transport

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"time"
)

const (
	// armedFor is how long heavy losses show that a wait is a line's, and not a processor's. It
	// outlasts most repairs: a breaker that keeps the queue short meets no loss to remind it.
	armedFor = 2 * time.Minute
	// lateHosts in a row show that the wait is on a line that all calls take. Fewer may be slow, or lying.
	lateHosts = 3
	// minAllowed, in bytes a second, is the least window once a second. A thousand peers then ask for 40 Mbit/s.
	minAllowed = minWindow * MaxDatagram
	// lateWait in queues makes a call late. The lines at both ends may have queues too, which their paces deal with.
	lateWait = 2 * lineQueue
	// maxDebt bounds the wait for pieces that were pulled again. At the least rate, one lost first window would take 48 s to pay for.
	maxDebt = 2 * time.Second
)

// A breaker slows an endpoint's upkeep at a bottleneck that it shares with many others (RFC 8084).
//
// Windows and paces do not: most replies end within their first window, and arrive at the line's full
// speed however small the endpoint's share of it is. So the breaker goes by all calls together. Heavy losses
// from two hosts arm it. It then cuts the rate at which upkeep is asked for whenever short calls to several hosts in a row are
// late, and lets it grow the faster, the shorter the queue is. Clients' reads are not held, so no crowd around a key can slow them.
//
// It does no I/O, and is told the time.
type breaker struct {
	allowed float64   // bytes a second, or zero for any
	asked   float64   // bytes a second, lately
	at      time.Time // of those two
	free    time.Time // when upkeep may next be asked for

	loser   netip.Prefix // the last host to lose much
	lostAt  time.Time    // when it did
	armedAt time.Time    // when another last did

	nearest time.Duration  // the quickest answer ever
	queue   time.Duration  // the last short call's wait, beyond its round trip
	late    []netip.Prefix // the hosts whose short calls have been, since one was not; lateHosts at most
	since   time.Time      // when the first of those was answered, or the rate was last cut
}

// lost takes a reply that has lost much.
func (b *breaker) lost(host netip.Prefix, now time.Time) {
	if host != b.loser {
		b.loser, b.armedAt = host, b.lostAt
	}
	b.lostAt = now
}

func (b *breaker) armed(now time.Time) bool { return now.Sub(b.armedAt) < armedFor }

func (b *breaker) congested(now time.Time) bool { return len(b.late) == lateHosts && b.armed(now) }

// advance brings the rates up to date. One that is not used has not been tested (RFC 7661), so it grows only so far while the breaker is armed.
func (b *breaker) advance(now time.Time) {
	passed := now.Sub(b.at)
	b.at, b.asked = now, b.asked*math.Exp(-passed.Seconds())
	if b.allowed == 0 {
		return
	}
	growth, most := float64(passed)/float64(recoveryTime), math.Inf(1)
	if b.armed(now) {
		growth *= max(1-float64(b.queue)/float64(lateWait), 0)
		most = max(b.allowed, 2*b.asked, minCeiling)
	}
	if b.allowed = min(b.allowed*math.Exp(growth), most); b.allowed > assumedSpeed {
		b.allowed = 0
	}
}

// A shortCall is one whose reply waits for no turn at its peer, so that it shows the path alone.
type shortCall struct {
	host netip.Prefix
	sent time.Time     // at first, so that losses make it late too
	rtt  time.Duration // to that peer
	// starved says that its answer waited for the endpoint's own processor. The rest of its wait may then be of that kind too.
	starved bool
}

func (b *breaker) answered(c shortCall, now time.Time) {
	b.advance(now)
	took := now.Sub(c.sent)
	b.nearest = min(cmp.Or(b.nearest, took), took)
	// A round trip that was measured behind the queue includes it.
	rtt := min(c.rtt, b.nearest+AssumedRTT)
	if b.queue = max(took-rtt, 0); c.starved {
		b.queue = 0
	}
	switch {
	case b.queue <= lateWait:
		b.late = b.late[:0]
		return
	case len(b.late) == 0:
		b.since = now
	case !c.sent.After(b.since): // it may have met the same outage, or the rate before a cut
		return
	}
	if len(b.late) < lateHosts && !slices.Contains(b.late, c.host) {
		b.late = append(b.late, c.host)
	}
	if b.congested(now) {
		kept := max(float64(rtt+lateWait)/float64(took), 0.5)
		b.allowed, b.since = max(min(cmp.Or(b.allowed, assumedSpeed), b.asked)*kept, minAllowed), now
	}
}

// holds reports whether a call must wait.
func (b *breaker) holds(class Class, now time.Time) bool {
	return class != Client && now.Before(b.free)
}

// most returns how many of n pieces a call may ask for at once.
func (b *breaker) most(class Class, n int) int {
	if class == Client || b.allowed == 0 {
		return n
	}
	return min(n, max(int(b.allowed*lineQueue.Seconds())/MaxDatagram, minWindow))
}

// charge counts pieces that are asked for.
func (b *breaker) charge(class Class, pieces int, now time.Time) {
	if class == Client {
		return
	}
	if b.advance(now); b.allowed > 0 {
		debt := max(b.free.Sub(now), 0) + timeFor(pieces*MaxDatagram, int(b.allowed))
		b.free = now.Add(min(debt, maxDebt))
	}
	b.asked += float64(pieces * MaxDatagram)
}

// The methods below take the downlink's lock, which guards its breaker.

func (d *downlink) lossy(host netip.Prefix, now time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.breaker.lost(host, now)
}

func (d *downlink) answered(c shortCall, now time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.breaker.answered(c, now)
}

// repeated counts pieces that are pulled again. They do not wait, so later ones wait for them.
func (d *downlink) repeated(class Class, pieces int, now time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.breaker.charge(class, pieces, now)
}

// HeldBack reports whether the endpoint has lately slowed its upkeep for a congested line. A call that is late then says nothing of its peer.
func (e *Endpoint) HeldBack() bool {
	e.line.mu.Lock()
	defer e.line.mu.Unlock()
	return time.Since(e.line.breaker.free) < recoveryTime
}
