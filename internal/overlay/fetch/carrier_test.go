package fetch_test

import (
	"context"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// forgedConn sends in the name of an address whose packets it never sees.
type forgedConn struct {
	transport.Conn
	asked  netip.AddrPort
	others atomic.Int64 // packets from anywhere else
}

func (c *forgedConn) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	for {
		if n, from, err := c.Conn.ReadFromUDPAddrPort(b); err != nil {
			return n, from, err
		} else if from != c.asked {
			c.others.Add(1)
		}
	}
}

// The carrier's own reply may be three times the read already.
func TestAForgedReadDrawsChallengesOfAThirdOfItsBytesAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newPassingWorld(t)
		carrier, most := w.rankedFor(w.locator(1))[0], uint64(0)
		for i := range 30 {
			victim := w.listen(netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 4, byte(i), 1}), 1), netsim.Peer).(*netsim.Conn)
			conn := &forgedConn{Conn: victim, asked: carrier.Addr}
			forger := transport.New(conn, transport.Config{})
			q := wire.Read{Key: w.locator(1), Known: 2, To: 1, Place: carrier.hint.Place}
			q.Warrant = forger.Warrant(q.Terms())
			ctx, cancel := context.WithTimeout(t.Context(), oneWay)
			_, _ = forger.Do(ctx, carrier.Contact, transport.Ask{Class: transport.Client, Body: q.Encode(), Expect: 500 + 100*i})
			cancel()
			sent := forger.Stats().Sent
			time.Sleep(time.Second)
			challenges := uint64(conn.others.Load())
			if most = max(most, challenges); 3*challenges*challengeSize > sent {
				t.Errorf("a read of %d bytes drew its reply and %d challenges", sent, challenges)
			}
			forger.Close()
		}
		if most != 3 {
			t.Errorf("no read drew over %d challenges", most)
		}
	})
}

// A carrier that only names a false pusher costs such a client a far round trip too.
func TestCarriersThatNameFalseNearHoldersCostAboutOneRoundTrip(t *testing.T) {
	for name, spoil := range map[string]func(*testPeer){
		"that lack the block": func(*testPeer) {},
		"that are dead":       func(p *testPeer) { p.ep.Close() },
	} {
		synctest.Test(t, func(t *testing.T) {
			w, mirror, setFilling := newWorldWithAMirror(t)
			setFilling(true)
			c := w.tracer()
			c.trace(0)
			time.Sleep(time.Minute)
			c.trace(1)
			time.Sleep(time.Minute)
			honest := c.trace(1)
			time.Sleep(time.Minute)
			var named []hint.Entry
			for _, p := range w.ranked(1)[20:] {
				if p != mirror && len(p.held) == 0 && len(named) < 8 {
					near := mirror.hint
					near.Filling, near.Uplink = false, hint.SpeedOf(1_000_000_000/8)
					named = append(named, hint.Entry{Contact: p.Contact, Hint: near})
					spoil(p)
				}
			}
			for _, p := range w.peers {
				p.behave(func(_ context.Context, q wire.Read, honest []byte) []byte {
					a, rest, _ := wire.CutAnswer(honest)
					if q.Warrant != nil {
						a.Shortlist, a.Pusher = named, named[0].ID
					}
					return append(a.Encode(), rest...)
				})
			}
			for range 3 {
				took := c.trace(1)
				time.Sleep(time.Minute)
				if took >= honest+2*farWay+farWay*3/4 {
					t.Errorf("with holders %s it took %v, and %v before", name, took, honest)
				}
			}
		})
	}
}

func TestARestartedPusherCostsAClientThatHasMetItOneSlowTrace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newPassingWorld(t)
		c := w.stranger()
		old := w.pushersOf(c, 1)[0]
		c.ep.Meet(old.Contact)
		time.Sleep(time.Minute)
		old.ep.Close()
		var all []transport.Contact
		for _, p := range w.peers {
			all = append(all, p.Contact)
		}
		again := w.startPeer(old.Contact, keyOfPeer(slices.Index(w.peers, old)), all)
		again.held, again.hint = old.held, old.hint
		for _, other := range all {
			again.table.SetHint(other, old.hint)
		}
		for _, legs := range []time.Duration{6, 4} {
			if took := c.trace(1); took >= legs*oneWay {
				t.Errorf("it took %v, which is %d legs or more", took, legs)
			}
			time.Sleep(time.Minute)
		}
	})
}
