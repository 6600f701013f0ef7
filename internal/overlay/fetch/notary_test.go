package fetch_test

import (
	"context"
	"crypto/ed25519"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
)

// notaryKey returns one of two keys that every test peer accepts certificates from.
func notaryKey(i int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(append(make([]byte, 30), 1, byte(i)))
}

func notaryKeys() [][32]byte {
	return [][32]byte{[32]byte(notaryKey(0)[32:]), [32]byte(notaryKey(1)[32:])}
}

// A lie returns a notary's reply to the caller at an address, or nil for none.
type lie func(notary *transport.Endpoint, from netip.Addr, key transport.PublicKey) []byte

func truthful(notary *transport.Endpoint, from netip.Addr, key transport.PublicKey) []byte {
	return notary.Certify(from, key).Append(nil)
}

// notarize names notaries in the clients' root file. Each answers 10 ms later than the one before.
func (w *world) notarize(replies ...lie) (notaries []*transport.Endpoint) {
	notaries = make([]*transport.Endpoint, len(replies))
	for i, reply := range replies {
		addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 7, 0, byte(i)}), 1)
		notaries[i] = transport.New(w.listen(addr, netsim.Peer), transport.Config{Key: notaryKey(i), Handler: transport.HandlerFunc(func(_ context.Context, req transport.Request) transport.Response {
			time.Sleep(time.Duration(i) * 10 * time.Millisecond)
			c, _ := wire.DecodeCertify(req.Body)
			return transport.Response{Body: reply(notaries[i], req.From.Addr(), c.Key)}
		})})
		w.t.Cleanup(func() { notaries[i].Close() })
		w.root.Notaries = append(w.root.Notaries, history.Notary{Key: notaries[i].Key(), Addr: addr.String()})
	}
	return notaries
}

func TestACertifiedClientTracesInThreeLegsFromItsSecondTrace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newPassingWorldOf(t, 12)
		w.notarize(truthful)
		c := w.tracer()
		c.trace(0)
		longer := 0 // among so few peers, two carriers often pick different ones, and use up an allowance
		for block := range uint64(11) {
			time.Sleep(30 * time.Minute) // its router has forgotten everybody
			c.restart()
			if took, sent := c.trace(1+block), c.ep.Stats().Sent; took >= 5*oneWay || sent > 10_000 {
				t.Errorf("block %d took %v, and it sent %d bytes", 1+block, took, sent)
			} else if took >= 4*oneWay {
				longer++
			}
		}
		if longer > 2 {
			t.Errorf("%d of 11 took four legs", longer)
		}
	})
}

func TestASavedCertificateIsRenewedInTimeAndKeptForItsKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newPassingWorld(t)
		notary := w.notarize(truthful)[0]
		c := w.tracer()
		for i := range 24 {
			c.trace(0)
			time.Sleep(10 * time.Minute)
			if c.restart(); c.ep.Held(transport.IPv4).Certificate == nil || c.ep.Held(transport.IPv6).Certificate != nil {
				t.Fatalf("after run %d, it lacks its certificate", i)
			}
		}
		if asked := notary.Stats().Received; asked > 13*100 {
			t.Errorf("in 4 hours, the notary got %d bytes", asked)
		}
		c.key = notaryKey(9)
		if c.restart(); c.ep.Held(transport.IPv4).Certificate != nil {
			t.Error("a new key holds the old one's certificate")
		}
	})
}

// A trace takes five legs with no certificate, and took six before there were challenges.
func TestANotaryThatLiesOrIsDeadCostsOnlyTime(t *testing.T) {
	third := netip.MustParseAddrPort("127.4.0.1:1")
	for name, reply := range map[string]lie{
		"dead":  func(*transport.Endpoint, netip.Addr, transport.PublicKey) []byte { return nil },
		"short": func(*transport.Endpoint, netip.Addr, transport.PublicKey) []byte { return []byte{1} },
		"a third address": func(n *transport.Endpoint, _ netip.Addr, key transport.PublicKey) []byte {
			return truthful(n, third.Addr(), key)
		},
		"another time": func(n *transport.Endpoint, from netip.Addr, key transport.PublicKey) []byte {
			c := n.Certify(from, key)
			c.Made += 3600
			return c.Append(nil)
		},
	} {
		for _, replies := range [][]lie{{reply}, {reply, truthful}} {
			synctest.Test(t, func(t *testing.T) {
				w := newPassingWorldOf(t, 30)
				liar, c, other := w.notarize(replies...)[0], w.tracer(), w.listen(third, netsim.Peer).(*netsim.Conn)
				defer other.Close()
				c.trace(0)
				short := 0
				for i := range uint64(30) {
					time.Sleep(20 * time.Second)
					if took := c.trace(i); took >= 6*oneWay {
						t.Errorf("%s: trace %d took %v", name, i, took)
					} else if took < 4*oneWay {
						short++
					}
				}
				if len(replies) > 1 && (short < 20 || !c.ep.Held(transport.IPv4).Taken) || other.Stats().ArrivedPackets > 0 || liar.Stats().Received > 10*100 {
					t.Errorf("%s, of %d notaries: %d traces took three legs, the third address got %d packets, and the liar %d bytes",
						name, len(replies), short, other.Stats().ArrivedPackets, liar.Stats().Received)
				}
			})
		}
	}
}

// The thief is its own client and carrier, so it needs no forged address.
func TestAStolenNotaryKeyDrawsFromTwoHoldersOfABlockOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newPassingWorld(t)
		p := wire.Pass{Client: netip.MustParseAddrPort("127.4.0.1:1"), Block: 1, Read: wire.Read{Key: w.locator(1), Known: 2, To: 1, Place: w.peers[0].hint.Place}}
		stolen, thief, other := w.notarize(truthful)[0], w.client().ep, w.listen(p.Client, netsim.Peer).(*netsim.Conn)
		defer other.Close()
		for range 20 {
			thief.Hold(transport.IPv4, stolen.Certify(p.Client.Addr(), thief.Key()), time.Now())
			p.Read.Warrant = thief.Warrant(p.Read.Terms(), transport.IPv4)
			for _, peer := range w.peers {
				thief.Tell(peer.Addr, p.Encode())
			}
			time.Sleep(30 * time.Second)
		}
		got := other.Stats()
		t.Logf("%d passes of %d bytes drew %d packets of %d", 20*len(w.peers), thief.Stats().Sent, got.ArrivedPackets, got.ArrivedBytes)
		if drawn := int(got.ArrivedBytes) - 20*len(w.peers)*challengeSize; drawn > 2*208*transport.MaxDatagram || drawn < prefixSize {
			t.Errorf("it drew %d bytes beside challenges", drawn)
		}
	})
}

func TestRoutesOfTheThirdReleaseStillLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newPassingWorld(t)
		const slicesCopied, enlistment = 16, 4 + 8 + 1 + 1
		saved := append(w.peers[0].table.Append([]byte{3}), make([]byte, slicesCopied)...)
		saved = codec.Seal(append(codec.AppendBytes(saved, w.peers[0].ep.Tokens()), make([]byte, enlistment)...))
		if c := w.client(); c.LoadRoutes(saved) != nil || c.Table().Len() != len(w.peers)-1 {
			t.Errorf("it has %d peers: %v", c.Table().Len(), c.LoadRoutes(saved))
		}
	})
}
