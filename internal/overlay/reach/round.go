package reach

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// round has each relay arrange a dial, and returns what to do next,
// and whether any relay answered.
func (k *Checker) round(ctx context.Context, c routing.Caller, drawn draw) (next step, answered bool) {
	ctx, pass := context.WithCancel(ctx)
	defer pass()
	// Once one relay has answered, the dead ones must not hold the round up.
	observing, giveUp := context.WithCancel(ctx)
	defer giveUp()
	var (
		trials sync.WaitGroup
		// These are guarded by k.mu.
		results   []result
		reachedAt netip.AddrPort
		unheard   bool
	)
	someone := make(chan struct{})
	heard := sync.OnceFunc(func() {
		close(someone)
		time.AfterFunc(routing.ShortWait, giveUp)
	})
	for i, relay := range slices.Concat(drawn.relays, drawn.spares) {
		trials.Go(func() {
			if turn := i - len(drawn.relays); turn >= 0 {
				select {
				case <-someone:
					return
				case <-ctx.Done():
					return
				case <-time.After(spareDue(turn)):
				}
			}
			relay, seen, ok := k.observe(observing, c, relay)
			if !ok {
				k.mu.Lock()
				defer k.mu.Unlock()
				unheard = true
				return
			}
			heard()
			d := &dial{arrived: make(chan struct{}, 1), pass: pass}
			r, sent := k.try(ctx, c, relay, seen, d)
			k.mu.Lock()
			defer k.mu.Unlock()
			if answered = true; sent {
				results = append(results, r)
			}
			if r.arrived {
				reachedAt = d.addr
			}
		})
	}
	if trials.Wait(); ctx.Err() != nil {
		return settle, true
	}
	k.change(func() {
		if reachedAt.IsValid() {
			k.addr = reachedAt
		}
		if answered && unheard && k.verdict.reach == wire.Unchecked {
			k.verdict.unheard++
		}
		next = k.verdict.round(results, func() int { return otherHosts(k.cfg.Table) })
	})
	return next, answered
}

// try asks one relay for a dial. It reports false if none was sent that could have arrived.
func (k *Checker) try(ctx context.Context, c routing.Caller, relay transport.Contact, seen wire.Observation, d *dial) (result, bool) {
	number := wire.Dial(rand.Uint64())
	k.mu.Lock()
	if k.plan(d, relay, seen); d.addr.IsValid() {
		k.dials[number] = d
		if k.verdict.reach == wire.Unchecked && k.verdict.passed == 0 {
			k.addr = d.addr
		}
	}
	k.mu.Unlock()
	if !d.addr.IsValid() {
		return result{}, false
	}

	r := result{relay: relay, dialer: relay}
	if d.dialer.ID != 0 {
		r.dialer, r.stranger = d.dialer, true
	}
	q := wire.DialBack{Dial: number, Addr: d.addr, Dialer: d.dialer}
	began := time.Now()
	sent := askDialBack(ctx, c, relay, q, 2*routing.PingTimeout)
	if sent {
		// A dial is one datagram, and comes before the reply unless it is lost. Before the first verdict
		// one miss can cost a router's memory, since its dialer may be a stranger no more by the next round.
		if _, reach := k.State(); reach == wire.Unchecked && r.stranger && len(d.arrived) == 0 {
			askDialBack(ctx, c, relay, q, routing.PingTimeout)
		}
		select {
		case <-d.arrived:
			r.arrived = true
		case <-time.After(routing.ShortWait):
			sent = !k.hasNoRoute(ctx, c, r)
		case <-ctx.Done():
		}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if delete(k.dials, number); !sent && ctx.Err() == nil {
		pause := recheckEvery
		if k.verdict.reach == wire.Unchecked && r.stranger && time.Since(began) < routing.ShortWait {
			pause = routing.ShortWait // it has declined, as one does until its own verdict, and strangers may be few
		}
		k.passedOver.Put(r.dialer.Addr, time.Now().Add(pause))
	}
	return r, sent
}

// hasNoRoute reports whether a stranger's miss says nothing of this peer's router: the relay reaches the dialer, and
// this peer cannot. To find out uses the stranger up. So it takes a peer with no verdict that has been in the network before.
func (k *Checker) hasNoRoute(ctx context.Context, c routing.Caller, missed result) bool {
	k.mu.Lock()
	tests := k.testsRoutes()
	k.mu.Unlock()
	return missed.stranger && tests && askDialer(ctx, c, missed.relay, missed.dialer) > 0 && !responds(ctx, c, missed.dialer, true)
}

// testsRoutes runs with k.mu held.
func (k *Checker) testsRoutes() bool {
	return k.verdict.reach == wire.Unchecked && len(k.cfg.Known) > 0
}

// observe asks a relay where this peer's packets come from. It returns the relay with its identity.
func (k *Checker) observe(ctx context.Context, c routing.Caller, relay transport.Contact) (transport.Contact, wire.Observation, bool) {
	ctx, cancel := context.WithTimeout(ctx, routing.ListTimeout)
	defer cancel()
	self := k.cfg.Table.Self()
	k.mu.Lock()
	k.asked.Put(relay.Addr.Addr(), time.Now())
	k.mu.Unlock()
	ask := transport.Ask{Body: wire.Observe{From: self}.Encode(), Limit: wire.MaxObservationSize}
	reply, err := c.Do(ctx, relay, ask)
	if errors.Is(err, transport.ErrWrongPeer) { // any peer will do, and this address may be the only way in
		reply, err = c.Do(ctx, transport.Contact{Addr: relay.Addr}, ask)
	}
	seen, malformed := wire.DecodeObservation(reply.Body)
	if err != nil || malformed != nil || reply.From.ID == self {
		k.mu.Lock()
		defer k.mu.Unlock()
		k.passedOver.Put(relay.Addr, time.Now().Add(recheckEvery))
		if slices.Contains(k.heard, relay) {
			k.misled++
		} else {
			k.misled--
		}
		return relay, seen, false
	}
	seen.Dialers = routing.Credible(relay.Addr, seen.Dialers)
	rand.Shuffle(len(seen.Dialers), func(i, j int) { seen.Dialers[i], seen.Dialers[j] = seen.Dialers[j], seen.Dialers[i] })
	return reply.From, seen, true
}

// askDialBack reports whether a peer says that a dial was tried.
func askDialBack(ctx context.Context, c routing.Caller, to transport.Contact, q wire.DialBack, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reply, err := c.Do(ctx, to, transport.Ask{Body: q.Encode(), Limit: 1, Slow: true})
	return err == nil && slices.Equal(reply.Body, []byte{1})
}
