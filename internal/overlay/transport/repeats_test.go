package transport_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/packet"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// callingPeer starts a peer that calls another, and counts its asks.
func callingPeer(t *testing.T, h transport.HandlerFunc) (n *netsim.Network, caller *transport.Endpoint, asks *atomic.Int64) {
	n, asks = netsim.New(link(100, netsim.Path{Delay: 20 * time.Millisecond}), 1), new(atomic.Int64)
	start(t, n, serverAddr, transport.Config{Handler: h}, nil)
	return n, start(t, n, clientAddr, transport.Config{Handler: h}, func(b []byte) []byte {
		if _, ok := packet.Request(b); ok {
			asks.Add(1)
		}
		return b
	}), asks
}

func answerAfter(wait func() time.Duration) transport.HandlerFunc {
	return func(ctx context.Context, _ transport.Request) transport.Response {
		select {
		case <-time.After(wait()):
		case <-ctx.Done():
		}
		return transport.Response{Body: []byte{1}}
	}
}

func TestOnlyClientsRepeatAsksForAFullCore(t *testing.T) {
	const calls = 1000
	for name, c := range map[string]struct {
		ask         transport.Ask
		least, most int64
	}{
		"upkeep":    {transport.Ask{}, 0, calls / 50},
		"client":    {transport.Ask{Class: transport.Client}, calls / 25, calls / 5},
		"disguised": {transport.Ask{Disguised: true}, calls / 25, calls / 5}, // or a peer could tell an audit from a read
	} {
		run(t, name, func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, 2))
			var wait atomic.Int64
			_, caller, asks := callingPeer(t, answerAfter(func() time.Duration { return time.Duration(wait.Load()) }))
			c.ask.Body = []byte{1}
			for range calls {
				wait.Store(int64(random.ExpFloat64() * float64(100*time.Millisecond)))
				must(caller.Do(t.Context(), transport.Contact{Addr: serverAddr}, c.ask))
			}
			if repeats := asks.Load() - calls; repeats < c.least || repeats > c.most {
				t.Errorf("%d calls repeated %d asks, and none was lost", calls, repeats)
			}
		})
	}
}

func TestALongCallIsRepeatedSeldom(t *testing.T) {
	for name, c := range map[string]struct {
		heard bool
		most  int64
	}{"working": {false, 22}, "heard by other means": {true, 6}} {
		run(t, name, func(t *testing.T) {
			_, caller, asks := callingPeer(t, answerAfter(func() time.Duration { return time.Minute }))
			s := caller.Open(t.Context(), transport.Contact{Addr: serverAddr}, transport.Ask{Body: []byte{1}, Slow: true})
			for range 30 {
				if time.Sleep(2 * time.Second); c.heard {
					s.Heard()
				}
			}
			if _, err := s.Finish(); err != nil || asks.Load() > c.most {
				t.Errorf("a call of a minute sent %d asks, with error %v", asks.Load(), err)
			}
		})
	}
}

func TestARestingCallFindsALostReplyOrPeer(t *testing.T) {
	const work, rest = 30 * time.Second, 3 * time.Second
	for name, c := range map[string]struct {
		outage, within time.Duration
		err            error
	}{"reply": {time.Second, rest + 2*time.Second, nil}, "peer": {time.Hour, rest + transport.MaxSilence, transport.ErrTimeout}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				end := time.Now().Add(work)
				n, caller, _ := callingPeer(t, answerAfter(func() time.Duration { return time.Until(end) }))
				n.Block(func(from, _ netip.AddrPort) bool {
					return from == serverAddr && time.Since(end) >= 0 && time.Since(end) < c.outage
				})
				_, err := caller.Do(t.Context(), transport.Contact{Addr: serverAddr}, transport.Ask{Body: []byte{1}, Slow: true})
				if !errors.Is(err, c.err) || time.Since(end) > c.within {
					t.Errorf("it ended %v after the work, with error %v", time.Since(end), err)
				}
			})
		})
	}
}
