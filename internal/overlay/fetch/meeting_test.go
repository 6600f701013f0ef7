package fetch_test

import (
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/peerselect"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// pushersOf returns the holders that carriers pick for a client, the pusher first.
func (w *world) pushersOf(c *tracer, block uint64) (pushers []*testPeer) {
	client := peerselect.Client{Key: c.ep.Key(), Addr: c.addr().Addr(), Place: w.peers[0].hint.Place}
	var holders []hint.Entry
	for _, p := range w.ranked(block)[:8] {
		holders = append(holders, hint.Entry{Contact: p.Contact, Hint: p.hint})
	}
	for _, picked := range client.Pushers(holders) {
		pushers = append(pushers, w.peers[slices.IndexFunc(w.peers, func(p *testPeer) bool { return p.Contact == picked.Contact })])
	}
	return pushers
}

// A knock at the standby would make it seven legs and the wait for the push.
func TestADeadPusherCostsAStrangerUnderOneLeg(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newPassingWorld(t)
		c := w.stranger()
		w.pushersOf(c, 1)[0].ep.Close()
		if took := c.trace(1); took >= 6*oneWay+oneWay/2 {
			t.Errorf("it took %v", took)
		}
	})
}

func TestAStandbySendsAThirdOfWhatAsksItToAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newPassingWorld(t)
		carrier := transport.New(w.listen(netip.MustParseAddrPort("44.0.0.1:1"), netsim.Peer), transport.Config{})
		defer carrier.Close()
		for addr, want := range map[string]uint64{"44.0.1.1:1": challengeSize, "127.4.0.1:1": 0, "10.0.0.1:1": 0} {
			p := wire.Pass{Client: netip.MustParseAddrPort(addr), Read: wire.Read{Key: w.locator(1), To: 1, Warrant: carrier.Warrant(nil)}, StandBy: true}
			named, before := w.listen(p.Client, netsim.Peer).(*netsim.Conn), carrier.Stats().Sent
			carrier.Tell(w.ranked(1)[0].Addr, p.Encode())
			time.Sleep(time.Second)
			if drawn, sent := named.Stats().ArrivedBytes, carrier.Stats().Sent-before; drawn != want || 3*drawn > sent {
				t.Errorf("%d bytes drew %d at %s", sent, drawn, addr)
			}
			named.Close()
		}
	})
}

func TestAPeerThatHasBeenMetPushesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newPassingWorld(t)
		c := w.stranger()
		pusher := w.pushersOf(c, 1)[0]
		c.ep.Meet(transport.Contact{ID: pusher.ID + 1, Addr: pusher.Addr})
		if time.Sleep(time.Second); c.ep.Met(pusher.Addr) {
			t.Error("another peer's token was kept")
		}
		c.ep.Meet(pusher.Contact)
		time.Sleep(time.Hour) // its router has forgotten the peer
		if took := c.trace(1); took >= 4*oneWay {
			t.Errorf("it took %v", took)
		}
	})
}

func TestAClientThatGoesOnMeetsPushersAFewAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blocks, used = 60, 40
		w := newPassingWorldWith(t, blocks, 250)
		c := w.tracer()
		met := func() (n int) {
			for _, p := range w.peers {
				if c.ep.Met(p.Addr) {
					n++
				}
			}
			return n
		}
		for i := range uint64(3 * used) {
			before := met()
			c.trace(i % used)
			if time.Sleep(20 * time.Second); met() > before+32 || i == 0 && met() > 0 {
				t.Fatalf("after trace %d it has met %d, and %d before", i, met(), before)
			}
		}
		sent := c.ep.Stats().Sent
		if time.Sleep(time.Hour); c.ep.Stats().Sent != sent {
			t.Error("it was not silent while idle")
		}
		slow := 0
		for block := uint64(used); block < blocks; block++ {
			if c.trace(block) >= 4*oneWay {
				slow++
			}
			time.Sleep(time.Second)
		}
		if slow > (blocks-used)/4 {
			t.Errorf("%d of %d new blocks took over three legs", slow, blocks-used)
		}
	})
}

// twoSites puts the client and one peer far from all the others.
type twoSites struct {
	netsim.Model
	near *netip.AddrPort
}

const farWay = 100 * time.Millisecond

func (m twoSites) Between(from, to netip.AddrPort) netsim.Path {
	away := func(addr netip.AddrPort) bool { return addr == *m.near || addr.Addr().As4()[1] == 3 }
	if away(from) != away(to) {
		return netsim.Path{Delay: farWay}
	}
	return netsim.Path{Delay: 10 * time.Millisecond}
}

// newWorldWithAMirror has one mirror of block 1 at the client's site, which has been filled if its hint says so.
func newWorldWithAMirror(t *testing.T) (w *world, mirror *testPeer, setFilling func(bool)) {
	near := new(netip.AddrPort)
	w = newWorld(t, twoSites{delayed(0), near}, 40, listItem(0, 4000, someBlobs(30)...), listItem(1, 4000, someBlobs(30)...))
	w.placeWithLocator(0)
	w.placeWithLocator(1)
	mirror = w.ranked(1)[slices.IndexFunc(w.ranked(1)[20:], func(p *testPeer) bool { return p.held[w.locator(1)] == nil })+20]
	*near, w.root.Bootstrap = mirror.Addr, append(w.root.Bootstrap, mirror.Addr.String())
	w.place(1, []*testPeer{mirror})
	return w, mirror, func(filling bool) {
		synctest.Wait() // peers read their hints without a lock
		for _, p := range w.peers {
			if p.hint = hint.From([hint.Size]byte{3: 10}); p == mirror {
				p.hint = hint.From([hint.Size]byte{0: 60, 3: 10})
				p.hint.Level, p.hint.Filling = hint.AllMirrors, filling
			}
			p.hint.Settled, p.hint.Uplink = true, hint.SpeedOf(100_000_000/8)
			for _, other := range w.peers {
				other.table.SetHint(p.Contact, p.hint)
			}
		}
	}
}

// The locator takes one far round trip, and a far holder of the block more than another.
func TestAMirrorThatIsNewerThanTheClientsTableIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, _, setFilling := newWorldWithAMirror(t)
		setFilling(true)
		c := w.tracer()
		c.trace(0)
		time.Sleep(time.Minute)
		setFilling(false)
		if took := c.trace(1); took >= 3*farWay {
			t.Errorf("it took %v", took)
		}
	})
}

func TestTheOnlyNearHolderIsReadAgainAfterAPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, mirror, setFilling := newWorldWithAMirror(t)
		setFilling(false)
		c := w.tracer()
		c.trace(0)
		time.Sleep(time.Minute)
		w.net.Partition(func(addr netip.AddrPort) bool { return addr == mirror.Addr })
		c.trace(1)
		w.net.Heal()
		time.Sleep(20 * time.Second)
		if took := c.trace(1); took >= 3*farWay {
			t.Errorf("it took %v", took)
		}
	})
}
