package fetch_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	oneWay = 40 * time.Millisecond
	// passedParts of a block of the toy chain are what its locator needs.
	passedParts   = 20
	prefixSize    = (passedParts - 1) * 4000
	challengeSize = 51
)

func (listVerifier) PartsFor(locator item.Key, _ uint64, head []byte) int {
	if locator != item.LocatorKey(sha256.Sum256(head)) {
		return 0
	}
	return passedParts
}

func (listVerifier) PartsAfter(uint64, []byte) int { return passedParts }

// newPassingWorld has fast peers at one site, and two blocks with their locators.
func newPassingWorld(t *testing.T) *world { return newPassingWorldOf(t, 2) }

func newPassingWorldOf(t *testing.T, blocks uint64) *world { return newPassingWorldWith(t, blocks, 40) }

func newPassingWorldWith(t *testing.T, blocks uint64, peers int) *world {
	var items []item.Item
	for block := range blocks {
		items = append(items, listItem(block, 4000, someBlobs(30)...))
	}
	w := newWorld(t, delayed(oneWay), peers, items...)
	near := hint.From([hint.Size]byte{3: byte(oneWay / time.Millisecond)})
	near.Settled, near.Uplink = true, hint.SpeedOf(100_000_000/8)
	for _, p := range w.peers {
		p.hint = near
		for _, other := range w.peers {
			p.table.SetHint(other.Contact, near)
		}
	}
	for block := range blocks {
		w.placeWithLocator(block)
	}
	return w
}

func (w *world) placeWithLocator(block uint64) {
	holder := w.place(block, w.ranked(block)[:8])[0]
	locator := *holder.held[item.BundleKey(block)]
	locator.Key, locator.Parts = w.locator(block), locator.Parts[:1]
	for _, p := range w.rankedFor(locator.Key)[:8] {
		p.held[locator.Key] = &locator
	}
}

func (w *world) locator(block uint64) item.Key {
	return item.LocatorKey(sha256.Sum256(w.items[block].Parts[0].Data))
}

// A tracer is a client behind a router, which can be started anew with its key and routes.
type tracer struct {
	*client
	w    *world
	conn *netsim.Conn
	key  ed25519.PrivateKey
	port uint16
}

func (w *world) tracer() *tracer {
	c := &tracer{w: w, key: ed25519.NewKeyFromSeed(bytes.Repeat([]byte{7}, ed25519.SeedSize))}
	c.restart()
	w.t.Cleanup(c.stop)
	return c
}

func (c *tracer) stop() {
	c.Close()
	c.ep.Close()
}

func (c *tracer) addr() netip.AddrPort {
	return netip.AddrPortFrom(netip.MustParseAddr("127.3.0.1"), c.port)
}

func (c *tracer) restart() {
	var routes []byte
	if c.client != nil {
		c.stop()
		routes = c.SaveRoutes()
	}
	c.port++
	c.conn = c.w.listen(c.addr(), netsim.Client).(*netsim.Conn)
	c.conn.BehindRouter()
	c.client = &client{ep: transport.New(c.conn, transport.Config{Key: c.key})}
	c.Fetcher = fetch.New(fetch.Config{Root: c.w.root, Endpoint: c.ep, Verifier: listVerifier{}})
	if err := c.LoadRoutes(routes); err != nil && routes != nil {
		c.w.t.Fatal(err)
	}
}

// trace returns how long a block took, by its hash.
func (c *tracer) trace(block uint64) time.Duration {
	start := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	locator, err := c.Get(ctx, fetch.Want{Key: c.w.locator(block), Parts: 1, Onward: true})
	if err != nil {
		c.w.t.Fatal(err)
	}
	c.Follow(locator, passedParts)
	c.w.mustGet(c.client, block, passedParts)
	return time.Since(start)
}

// age makes enough traces for each block's pusher to have kept the client's token.
func (c *tracer) age() {
	for range 30 {
		c.trace(0)
		c.trace(1)
		time.Sleep(20 * time.Second)
	}
}

func TestAClientThatGoesOnTracesInThreeLegs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newPassingWorld(t).tracer()
		c.trace(0)
		time.Sleep(time.Minute)
		if took := c.trace(0); took < 4*oneWay {
			t.Errorf("a new client took %v", took)
		}
		c.age()
		time.Sleep(time.Hour) // its router has forgotten everybody
		before := c.ep.Stats()
		if took, sent := c.trace(1), c.ep.Stats().Sent-before.Sent; took >= 4*oneWay || sent > 10_000 {
			t.Errorf("an old client took %v, and sent %d bytes", took, sent)
		}
	})
}

func TestAClientThatIsSeldomRunComesToKnowEveryPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, delayed(oneWay), 200, listItem(0, 4000, someBlobs(30)...))
		w.place(0, w.ranked(0)[:8])
		c := w.tracer()
		for range 20 {
			w.mustGet(c.client, 0, 0)
			c.restart()
			time.Sleep(30 * time.Minute)
		}
		if known := c.Table().Len(); known < len(w.peers)*9/10 {
			t.Errorf("it knows %d of %d", known, len(w.peers))
		}
	})
}

// Without the challenge it would take six: for the locator, for a token, and for the bundle.
func TestAClientThatNoHolderKnowsTracesInFiveLegs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newPassingWorld(t).stranger()
		if took := c.trace(1); took >= 6*oneWay {
			t.Errorf("it took %v", took)
		}
	})
}

// stranger returns a client that has a table, at an address which no peer has proved.
func (w *world) stranger() *tracer {
	c := w.tracer()
	c.trace(0)
	time.Sleep(transport.TokenLife + time.Minute)
	c.restart()
	return c
}

// A peer on the internet, whose table need not agree with the pusher's, can name any client.
func TestNoPeerChallengesAnAddressThatItsCarrierMayNotName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newPassingWorld(t)
		carrier := transport.New(w.listen(netip.MustParseAddrPort("44.0.0.1:1"), netsim.Peer), transport.Config{})
		defer carrier.Close()
		for addr, want := range map[string]uint64{"44.0.1.1:1": 1, "127.4.0.1:1": 0, "10.0.0.1:1": 0, "169.254.0.1:1": 0, "100.64.0.1:1": 0, "[fd00::1]:1": 0} {
			p := wire.Pass{Client: netip.MustParseAddrPort(addr), Block: 1, Read: wire.Read{Key: w.locator(1), To: 1}}
			named := w.listen(p.Client, netsim.Peer).(*netsim.Conn)
			p.Read.Warrant = carrier.Warrant(p.Read.Terms())
			carrier.Tell(w.ranked(1)[0].Addr, p.Encode())
			if time.Sleep(time.Second); named.Stats().ArrivedPackets != want {
				t.Errorf("%s was sent %d packets", addr, named.Stats().ArrivedPackets)
			}
			named.Close()
		}
	})
}

// Each carrier goes by its own table, and a liar by none.
func TestAnotherPeersChallengeDoesNotEndAPush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newPassingWorld(t)
		c := w.stranger()
		for _, p := range w.peers {
			p.behave(func(_ context.Context, q wire.Read, honest []byte) []byte {
				if a, _, _ := wire.CutAnswer(honest); q.Warrant != nil {
					for _, other := range w.ranked(1)[:8] {
						if other.ID != a.Pusher {
							p.ep.Tell(other.Addr, wire.Pass{Client: c.addr(), Block: 1, Read: q}.Encode())
						}
					}
				}
				return honest
			})
		}
		if took := c.trace(1); took >= 6*oneWay {
			t.Errorf("it took %v", took)
		}
	})
}

func TestACommandThatEndsWithEachTraceComesToThreeLegs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newPassingWorld(t)
		c := w.tracer()
		for i := range uint64(50) {
			c.trace(i % 2)
			c.restart()
			time.Sleep(20 * time.Second)
		}
		if took := c.trace(1); took >= 4*oneWay {
			t.Errorf("it took %v", took)
		}
	})
}

func TestAFalsePusherCostsNoRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newPassingWorld(t)
		c := w.tracer()
		c.age()
		for _, named := range []transport.ID{1, w.ranked(1)[30].ID, w.ranked(1)[0].ID, w.ranked(1)[1].ID} {
			for _, p := range w.peers {
				p.behave(func(_ context.Context, q wire.Read, honest []byte) []byte {
					a, rest, _ := wire.CutAnswer(honest)
					if q.Warrant != nil {
						a.Pusher = named
					}
					return append(a.Encode(), rest...)
				})
			}
			if took := c.trace(1); took > 5*oneWay {
				t.Errorf("with %v named, it took %v", named, took)
			}
			time.Sleep(10 * time.Second)
		}
	})
}

// The holder of a locator sees a warrant, and may pass on anything to anyone.
func TestAWarrantDrawsOnlyItsOwnBlockToItsOwnHostOnce(t *testing.T) {
	longtest.Skip(t)
	victim := netip.MustParseAddrPort("127.4.0.1:1")
	for name, change := range map[string]func(*world, *wire.Pass){
		"as it was":           nil,
		"to another host":     func(_ *world, p *wire.Pass) { p.Client = victim },
		"for another block":   func(_ *world, p *wire.Pass) { p.Block = 0 },
		"for another locator": func(w *world, p *wire.Pass) { p.Block, p.Read.Key = 0, w.locator(0) },
		"with fewer blobs":    func(_ *world, p *wire.Pass) { p.Read.Have = nil },
		"for another place":   func(_ *world, p *wire.Pass) { p.Read.Place = hint.Place{} },
		"as another call":     func(_ *world, p *wire.Pass) { p.Read.Warrant.Call++ },
		"much later":          func(*world, *wire.Pass) { time.Sleep(3 * time.Minute) },
		"with a later time":   func(_ *world, p *wire.Pass) { p.Read.Warrant.Made++ },
		"signed by its carrier": func(w *world, p *wire.Pass) {
			p.Read.Warrant = w.peers[0].ep.Warrant(p.Read.Terms())
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			w := newPassingWorld(t)
			c := w.tracer()
			c.trace(0)
			c.age()
			time.Sleep(time.Minute)
			p := wire.Pass{Client: c.addr(), Block: 1, Read: wire.Read{Key: w.locator(1), Known: 2, To: 1, Have: []wire.ShortHash{7}, Place: w.peers[0].hint.Place}}
			p.Read.Warrant = c.ep.Warrant(p.Read.Terms())
			if change != nil {
				change(w, &p)
			}
			other := w.listen(victim, netsim.Peer).(*netsim.Conn)
			defer other.Close()
			port := w.listen(netip.AddrPortFrom(c.addr().Addr(), 99), netsim.Peer).(*netsim.Conn)
			defer port.Close()
			before, carrier := c.conn.Stats().ArrivedBytes, w.client()
			for range 10 {
				for _, peer := range w.peers {
					carrier.ep.Tell(peer.Addr, p.Encode())
				}
				if time.Sleep(5 * time.Second); p.Client != victim {
					p.Client = netip.AddrPortFrom(p.Client.Addr(), 99)
				}
			}
			drawn, sent := int(c.conn.Stats().ArrivedBytes-before+other.Stats().ArrivedBytes+port.Stats().ArrivedBytes), int(carrier.ep.Stats().Sent)
			t.Logf("%s: %d passes of %d bytes drew %d, and %d packets at a third address", name, 10*len(w.peers), sent, drawn, other.Stats().ArrivedPackets)
			// Each pass that starts no call draws a challenge.
			challenges := 10 * len(w.peers) * challengeSize
			if 3*challenges > sent || change != nil && drawn > challenges || change == nil && (drawn < prefixSize || drawn-challenges > 2*prefixSize*9/8) {
				t.Fail()
			}
		})
	}
}

func TestAPeerChecksFewBadSignatures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newPassingWorld(t)
		c := w.tracer()
		c.trace(0)
		c.age()
		holder, read := w.ranked(1)[0].ep, wire.Read{Key: item.BundleKey(1), To: passedParts}
		for _, bad := range []int{0, 250, 0} {
			time.Sleep(9 * time.Second)
			before := holder.Stats().Sent
			for range bad {
				holder.Redeem(c.ep.Warrant([]byte("other terms")), nil, c.addr(), read.Encode)
			}
			holder.Redeem(c.ep.Warrant(nil), nil, c.addr(), read.Encode)
			time.Sleep(time.Second)
			if drawn := int(holder.Stats().Sent-before) - bad*challengeSize; (drawn >= prefixSize) != (bad == 0) {
				t.Errorf("after %d bad warrants, a good one drew %d bytes", bad, drawn)
			}
		}
	})
}
