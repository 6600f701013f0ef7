package reach

import (
	"context"
	"errors"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/recent"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// A peer's word that it is reachable may be a lie or a mistake, and those who count its copies
// are no test of it, since it has called them. So they have dialers call it from elsewhere.

const (
	// Dialers are asked until those who got through lead by passLead, or trail by failLead: Wald's
	// sequential test. If a fifth lie, that passes a hidden peer once in 60 times, and fails an open one once in 60,000.
	passLead, failLead = 3, 8
	// In a small network one draw misses some dialers, and others cannot tell at first. So while the noes lead, there are up to maxDraws.
	maxDraws = 3
	// slowDialer is longer than most take to get through to a peer.
	slowDialer = routing.ShortWait / 2
	// passHolds is how long a pass is believed. An honest peer checks itself meanwhile, and a liar can change at any time.
	passHolds = 30 * time.Minute
	// passesKept is more peers than one holder audits.
	passesKept = 1024
)

// ErrHidden means that dialers could not reach a peer.
var ErrHidden = errors.New("strangers cannot reach the peer")

// Dialers finds out whether strangers can reach other peers. It is safe for concurrent use.
type Dialers struct {
	table *routing.Table

	mu     sync.Mutex
	passed *recent.Map[transport.Contact, time.Time]
}

// NewDialers returns dialers that are drawn from a table.
func NewDialers(t *routing.Table) *Dialers {
	return &Dialers{table: t, passed: recent.New[transport.Contact, time.Time](passesKept)}
}

// Check returns [ErrHidden] if most dialers fail to reach a peer. A network with too few
// to tell passes every peer.
//
// Dialers can lie, so a failure must only keep the peer's copies from counting, and never from being read.
func (w *Dialers) Check(ctx context.Context, c routing.Caller, peer transport.Contact) error {
	w.mu.Lock()
	at, _ := w.passed.Get(peer)
	w.mu.Unlock()
	if time.Since(at) < passHolds {
		return nil
	}
	lead, voted := 0, map[netip.Prefix]bool{w.table.Host(peer): true}
	for draws := 0; draws == 0 || draws < maxDraws && lead < 0; draws++ {
		for pool := w.draw(peer, voted); len(pool) > 0 && lead < passLead; {
			votes := askRound(ctx, c, pool, min(passLead-lead, len(pool)), peer)
			for i, vote := range votes {
				lead, voted[w.table.Host(pool[i])] = lead+vote, vote != 0
			}
			if pool = pool[len(votes):]; lead <= -failLead {
				return ErrHidden
			}
		}
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.passed.Put(peer, time.Now())
	return nil
}

// askRound returns the votes of the first n of a pool. A round is counted whole, or liars would win by answering first.
//
// If all but one have got through and that one is slow, it may be dead, so the next two are asked ahead. Should both
// get through, the peer would pass whatever the slow one said. That one then counts as a no, and their votes are returned too.
func askRound(ctx context.Context, c routing.Caller, pool []transport.Contact, n int, peer transport.Contact) []int {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct{ from, vote int }
	answers, votes := make(chan answer, n+2), slices.Repeat([]int{-1}, n+2)
	ask := func(i int) { calls.Go(func() { answers <- answer{i, askDialer(ctx, c, pool[i], peer)} }) }
	for i := range n {
		ask(i)
	}
	slow := time.After(slowDialer)
	for open, yes := n, 0; open > 0; {
		select {
		case <-slow:
			if open == 1 && yes == n-1 && len(pool) >= n+2 {
				ask(n)
				ask(n + 1)
			}
		case a := <-answers:
			if votes[a.from], yes = a.vote, yes+max(a.vote, 0); a.from < n {
				open--
			} else if yes == n+1 {
				return votes
			}
		}
	}
	return votes[:n]
}

// draw returns dialers on distinct hosts that have not voted. Those in the other half of the space
// come first, since a peer has called its neighbours.
func (w *Dialers) draw(peer transport.Contact, voted map[netip.Prefix]bool) []transport.Contact {
	hosts := maps.Clone(voted)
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
func askDialer(ctx context.Context, c routing.Caller, dialer, peer transport.Contact) int {
	ctx, cancel := context.WithTimeout(ctx, routing.PingTimeout)
	defer cancel()
	reply, err := c.Do(ctx, dialer, transport.Ask{Body: wire.Probe{Peer: peer}.Encode(), Limit: 1, Slow: true})
	if err != nil || len(reply.Body) != 1 || reply.Body[0] > 1 {
		return 0
	}
	return 2*int(reply.Body[0]) - 1
}
