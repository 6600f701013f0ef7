package membership

import (
	"context"
	"math"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// A death makes no answer late, and an overload does. So how long a silence must last follows from
// the answers that do come. Those include the ones that come after their peer was called silent, or an overload that began suddenly would never show.

const (
	// A ping may take timeoutFactor times as long as answers have lately been late, within [routing.PingTimeout] and maxTimeout.
	timeoutFactor = 6
	maxTimeout    = 45 * time.Second
	// lastListen is how long a ping that has timed out still takes an answer.
	lastListen = 15 * time.Second
	// A member is strained if most answers are strainedAt late. That is over twice a home line's queue.
	strainedAt = 250 * time.Millisecond
	// What a round trip takes beyond longestPath is a queue, however steady.
	longestPath = time.Second
	// latenessLife is how long an answer counts in the member's lateness.
	latenessLife = 3 * round
)

// A delay is how much longer than a round trip one peer's answers take.
type delay struct {
	// worst is the most of late, as of worstAt. It halves with each answer. Outside an overload it halves in each round too, since answers may be rarer.
	worst   time.Duration
	worstAt time.Time
	// last is that of the latest answer on a path in use, which came at lastAt. A path's first packet can be slow on an idle network too.
	last   time.Duration
	lastAt time.Time
}

// noteDelay takes the time of an answer. The member's lateness is the median over its
// peers' hosts, so a slow or dishonest minority lengthens the timeout only for itself.
func (r *roster) noteDelay(p *peer, took time.Duration, inUse bool) {
	rtt, _ := p.rtt.Get()
	late := max(took-min(rtt, longestPath), 0)
	halvings := 1.0
	if !r.strained() {
		halvings = max(halvings, float64(time.Since(p.delay.worstAt))/float64(round))
	}
	if p.delay.worst, p.delay.worstAt = max(late, time.Duration(float64(p.delay.worst)/math.Exp2(halvings))), time.Now(); !inUse {
		return
	}
	if p.delay.last, p.delay.lastAt = late, time.Now(); late < strainedAt && !r.strained() {
		return // the usual case, which changes nothing
	}
	// On a full core this runs for most answers, so it leaves no garbage.
	if clear(r.latest); r.latest == nil {
		r.latest = map[netip.Prefix]*delay{}
	}
	for _, q := range r.peers {
		if p.delay.lastAt.Sub(q.delay.lastAt) >= latenessLife {
			continue
		}
		if host := r.table.Host(q.Contact); r.latest[host] == nil || q.delay.lastAt.After(r.latest[host].lastAt) {
			r.latest[host] = &q.delay
		}
	}
	all := make([]time.Duration, 0, MaxWatched)
	for _, d := range r.latest {
		all = append(all, d.last)
	}
	slices.Sort(all)
	r.lateness = all[(len(all)-1)/2]
}

// strained reports whether this peer's line or machine is overloaded, or most others' are. It then pings half
// as often, and sends no optional pings. Otherwise the overload would outlast its cause.
func (r *roster) strained() bool { return r.lateness >= strainedAt }

// timeout returns how long a peer may leave a ping unanswered.
func (r *roster) timeout(c transport.Contact) time.Duration {
	late := r.lateness
	if p := r.peers[c]; p != nil {
		late = max(late, p.delay.worst)
	}
	return min(max(timeoutFactor*late, routing.PingTimeout), maxTimeout)
}

// Overloaded reports whether most peers answer so late that an ordinary timeout says nothing about any one of them.
func (m *Member) Overloaded() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return timeoutFactor*m.lateness > routing.PingTimeout
}

// PromptHosts counts the hosts whose latest answers have all been less late than a limit.
// Others can be late on purpose, but cannot make these so.
func (m *Member) PromptHosts(limit time.Duration) int {
	m.mu.Lock()
	defer m.mu.Unlock()
	hosts := map[netip.Prefix]bool{}
	for _, p := range m.peers {
		if p.state == live && p.delay.worst < limit && time.Since(p.delay.lastAt) < latenessLife {
			hosts[m.table.Host(p.Contact)] = true
		}
	}
	return len(hosts)
}

// Ping gives a peer as long to answer as a neighbour has, and tells it nothing.
func (m *Member) Ping(ctx context.Context, c routing.Caller, to transport.Contact) error {
	_, err := m.pingOnce(ctx, c, to)
	return err
}

func (m *Member) pingOnce(ctx context.Context, c routing.Caller, to transport.Contact) (wire.Pong, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	a, err := m.await(ctx, &pingTimer{c: c, overdue: func() {}, silent: cancel}, to, wire.Ping{})
	return a.Pong, err
}

// A pingTimer is the wait for one pong. It counts time in steps of [overdue], each of which
// this process must have woken for. So a while in which it stood still counts as one step.
type pingTimer struct {
	c routing.Caller
	// once says that the ping is not repeated.
	once bool
	// overdue is called after the first step, and silent when the timeout has run out. Neither is called after the wait has returned.
	overdue, silent func()

	mu       sync.Mutex // held during those calls, and so taken before the member's
	listened time.Duration
	// silentAt is listened as it was when the timeout ran out, or zero.
	silentAt time.Duration
	over     bool
}

// await pings a peer, and returns its answer even if that comes a while after v.silent was called.
func (m *Member) await(ctx context.Context, v *pingTimer, to transport.Contact, q wire.Ping) (answer, error) {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	// An answer to a repeat would not tell how late it is, so repeats end with the timeout.
	repeating, stopRepeating := context.WithCancel(ctx)
	defer stopRepeating()
	if v.once {
		stopRepeating()
	}
	var timer *time.Timer
	step := func() {
		v.mu.Lock()
		defer v.mu.Unlock()
		if v.over {
			return
		}
		timer.Reset(overdue)
		m.mu.Lock()
		timeout := m.timeout(to)
		m.mu.Unlock()
		switch v.listened += overdue; {
		case v.listened == overdue:
			v.overdue()
		case v.silentAt == 0 && v.listened >= timeout:
			v.silentAt = v.listened
			stopRepeating()
			v.silent()
		case v.silentAt != 0 && v.listened >= v.silentAt+lastListen:
			giveUp()
		}
	}
	start := time.Now()
	v.mu.Lock()
	timer = time.AfterFunc(overdue, step)
	v.mu.Unlock()
	key, pong, err := m.askPing(ctx, noTimeout{v.c, repeating}, to, q)
	v.mu.Lock()
	defer v.mu.Unlock()
	v.over = true
	timer.Stop()
	return answer{heard: err == nil, Pong: pong, key: key, took: min(time.Since(start), v.listened+overdue), afterSilence: v.silentAt != 0}, err
}

// noTimeout makes calls that no silence ends, and that are repeated only while a context lasts.
type noTimeout struct {
	c         routing.Caller
	repeating context.Context
}

func (p noTimeout) Do(ctx context.Context, to transport.Contact, ask transport.Ask) (transport.Reply, error) {
	ask.NoTimeout, ask.Repeat = true, func() bool { return p.repeating.Err() == nil }
	return p.c.Do(ctx, to, ask)
}
