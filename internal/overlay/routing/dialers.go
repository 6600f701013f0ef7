package routing

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/base/recent"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// A peer's word that it is reachable may be a lie or a mistake, and those who count its copies
// are no test of it, since it has called them. So they have dialers call it from elsewhere.

const (
	// Dialers are asked until those who got through lead by passLead, or trail by failLead: Wald's
	// sequential test. If a fifth lie, that passes a hidden peer once in 60 times, and fails an open one once in 60,000.
	passLead, failLead = 3, 8
	// probesASecond bounds a dialer's work. A peer asks for about one in 10 s.
	probesASecond = 16
	// passHolds is how long a pass is believed. An honest peer checks itself meanwhile, and a liar can change at any time.
	passHolds = 30 * time.Minute
	// maxChecks run at once, which gets through a holder's partners in about 10 s.
	maxChecks = 4
	// passesKept is more peers than one holder audits.
	passesKept = 4 * maxWatched
)

// ErrHidden means that dialers could not reach a peer.
var ErrHidden = errors.New("strangers cannot reach the peer")

// Dialers finds out whether strangers can reach other peers. It is safe for concurrent use.
type Dialers struct {
	table *Table

	mu     sync.Mutex
	passed *recent.Map[transport.Contact, time.Time]
}

// NewDialers returns dialers that are drawn from a table.
func NewDialers(t *Table) *Dialers {
	return &Dialers{table: t, passed: recent.New[transport.Contact, time.Time](passesKept)}
}

// Check returns [ErrHidden] if most dialers fail to reach a peer. A network with too few
// to tell passes every peer.
//
// Dialers can lie, so a failure must only keep the peer's copies from counting, and never from being read.
func (w *Dialers) Check(ctx context.Context, c Caller, peer transport.Contact) error {
	w.mu.Lock()
	at, _ := w.passed.Get(peer)
	w.mu.Unlock()
	if time.Since(at) < passHolds {
		return nil
	}
	// A round is counted whole, or liars would win by answering first.
	var lead atomic.Int64
	for pool := w.draw(peer); len(pool) > 0 && lead.Load() < passLead; {
		n := min(passLead-int(lead.Load()), len(pool))
		var round sync.WaitGroup
		for _, dialer := range pool[:n] {
			round.Go(func() { lead.Add(askDialer(ctx, c, dialer, peer)) })
		}
		if round.Wait(); lead.Load() <= -failLead {
			return ErrHidden
		}
		pool = pool[n:]
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.passed.Put(peer, time.Now())
	return nil
}

// draw returns dialers on distinct hosts. Those in the other half of the space
// come first, since a peer has called its neighbours.
func (w *Dialers) draw(peer transport.Contact) []transport.Contact {
	hosts := map[netip.Prefix]bool{w.table.Host(peer): true}
	pool := slices.DeleteFunc(w.table.Sample(wire.MaxDialers), func(c transport.Contact) bool {
		if hosts[w.table.Host(c)] || c.Addr.Addr().Is4() != peer.Addr.Addr().Is4() {
			return true
		}
		hosts[w.table.Host(c)] = true
		return false
	})
	slices.SortStableFunc(pool, func(a, b transport.Contact) int { return int((b.ID^peer.ID)>>63) - int((a.ID^peer.ID)>>63) })
	return pool
}

// askDialer returns 1 if a dialer says that it reached the peer, -1 if that it did not, and otherwise 0.
func askDialer(ctx context.Context, c Caller, dialer, peer transport.Contact) int64 {
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	reply, err := c.Do(ctx, dialer, transport.Ask{Body: wire.Probe{Peer: peer}.Encode(), Limit: 1, Slow: true})
	if err != nil || len(reply.Body) != 1 || reply.Body[0] > 1 {
		return 0
	}
	return 2*int64(reply.Body[0]) - 1
}

// Count says that a watched peer's copies are counted. Dialers try it from
// then on, and while they cannot reach it, it is among the [Member.Guests].
func (m *Member) Count(c transport.Contact) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if p := m.peers[c]; p != nil && !p.counted {
		p.counted = true
		m.pingIfEasy(c)
	}
}

// CheckReach is [Dialers.Check], for a caller that cannot act before it knows.
func (m *Member) CheckReach(ctx context.Context, c Caller, peer transport.Contact) error {
	return m.dialers.Check(ctx, c, peer)
}

// checkClaim has dialers try a peer that has just answered a ping, if that is due.
func (m *Member) checkClaim(ctx context.Context, c Caller, p *peer) {
	m.mu.Lock()
	due := p.counted && p.state == live && m.strain() == 1 && m.checks < maxChecks && time.Since(p.checked) > longestMemory
	if due {
		m.checks, p.checked = m.checks+1, time.Now()
	}
	if m.mu.Unlock(); !due {
		return
	}
	hidden := errors.Is(m.dialers.Check(ctx, c, p.Contact), ErrHidden)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.checks--; hidden != p.hidden {
		p.hidden = hidden
		m.changed()
	}
}

// probe is a dialer's part. The peer gets one datagram, shorter than the request.
func (m *Member) probe(ctx context.Context, req transport.Request, peer transport.Contact) transport.Response {
	if !req.Proved {
		return transport.Response{NeedProof: true}
	}
	c := m.caller.Load()
	if c == nil || !credible(req.From, peer) || !m.probes.Allow() {
		return transport.Response{}
	}
	var reply []byte
	m.asStranger(*c, func(c Caller) {
		if responds(ctx, c, peer) {
			reply = []byte{1}
		} else if control, ok := m.anyLive(peer); ok && responds(ctx, c, control) { // or the fault is this host's own firewall
			reply = []byte{0}
		}
	})
	return transport.Response{Body: reply, Class: transport.Urgent}
}

// responds sends a dial that nobody has asked for, and reports whether the peer resets it.
func responds(ctx context.Context, c Caller, to transport.Contact) bool {
	ctx, cancel := context.WithTimeout(ctx, shortWait)
	defer cancel()
	_, err := c.Do(ctx, to, once(wire.Dial(0).Encode()))
	return errors.Is(err, transport.ErrReset) || busy(err)
}
