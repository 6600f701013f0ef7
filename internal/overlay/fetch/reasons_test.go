package fetch_test

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

func TestANewClientDoesNotBlameOneLiarForTheSilent(t *testing.T) {
	for _, key := range []item.Key{unknownHash, item.BundleKey(0)} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, delayed(10*time.Millisecond), 4, listItem(0, 0))
			w.peers[0].behave(func(context.Context, wire.Read, []byte) []byte { return []byte{byte(wire.StatusParts)} })
			for _, p := range w.peers[1:] {
				p.ep.Close()
			}
			c := w.client()
			if err := refusalAfter(t, c, key, 8*time.Second); !errors.Is(err, fetch.ErrUnavailable) || fetch.IsLie(err) || !c.Banned(w.peers[0].Contact) {
				t.Errorf("%v: error = %v, and the bans are %v", key, err, c.banned)
			}
		})
	}
}

func TestADeadNetworkIsUnavailableHoweverManyAreBanned(t *testing.T) {
	for _, bans := range []int{16, 20} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, delayed(10*time.Millisecond), 20, listItem(0, 0), listItem(1, 0))
			c := w.client()
			w.place(0, w.peers)
			w.mustGet(c, 0, 0)
			time.Sleep(5 * time.Second) // the client fills its table

			for i, p := range w.ranked(1) {
				if p.ep.Close(); i < bans {
					c.Ban(t.Context(), p.Contact, transport.PublicKey{}, item.ErrInvalid)
				}
			}
			for _, key := range []item.Key{item.BundleKey(1), unknownHash} {
				if err := refusalAfter(t, c, key, 8*time.Second); !errors.Is(err, fetch.ErrUnavailable) || fetch.IsLie(err) {
					t.Errorf("%d bans, %v: %v", bans, key, err)
				}
			}
		})
	}
}

func TestAnotherNetworksPeersDenyNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, delayed(10*time.Millisecond), 20, listItem(0, 0))
		other := *w.root
		other.ChainID++
		w.root = &other
		c := w.client()
		err := refusalAfter(t, c, unknownHash, 8*time.Second)
		if !errors.Is(err, fetch.ErrUnavailable) || !strings.Contains(err.Error(), "another network") {
			t.Errorf("error = %v", err)
		}
		if time.Sleep(5 * time.Second); c.Table().Len() > 0 {
			t.Errorf("the client has taken %d of them into its table", c.Table().Len())
		}
	})
}

// The client has called few of the peers that it has copied, and those that answer have forgotten the others.
func TestPeersThatTwoSourcesHaveNamedAreNotStruck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, delayed(10*time.Millisecond), 200, listItem(0, 0))
		w.place(0, w.ranked(0)[:8])
		c := w.client()
		w.mustGet(c, 0, 0)
		time.Sleep(5 * time.Second) // the client fills its table

		// The hash is the one whose nearest peers the client has met least.
		key, fewest := unknownHash, len(w.peers)
		for first := range 256 {
			k := item.LocatorKey([32]byte{byte(first)})
			met := slices.DeleteFunc(w.rankedFor(k)[:8], func(p *testPeer) bool { return !c.ep.HasToken(p.Addr) })
			if len(met) < fewest {
				key, fewest = k, len(met)
			}
		}
		for _, gone := range w.rankedFor(key)[:8] {
			gone.ep.Close()
			for _, p := range w.peers {
				p.table.Remove(gone.Contact)
			}
		}
		if err := refusalAfter(t, c, key, 8*time.Second); !errors.Is(err, fetch.ErrUnavailable) {
			t.Errorf("error = %v", err)
		}
	})
}

func TestATableOfTheDeadDoesNotHideOneLivePeerOfALongRootFile(t *testing.T) {
	for range 10 {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, delayed(20*time.Millisecond), 100, listItem(0, 2000), listItem(1, 2000))
			w.place(0, w.ranked(0)[:8])
			c := w.client()
			w.mustGet(c, 0, 0)
			time.Sleep(time.Second)

			live := w.place(1, w.ranked(1)[99:])[0]
			c.Table().Remove(live.Contact)
			w.root.Bootstrap = []string{live.Addr.String()}
			for i := range 31 {
				w.root.Bootstrap = append(w.root.Bootstrap, netip.AddrPortFrom(w.peers[i].Addr.Addr(), inventedPort).String())
			}
			w.net.Block(func(_, to netip.AddrPort) bool { return to != live.Addr && to.Addr().As4()[1] == 1 })
			if err := refusalAfter(t, c, item.BundleKey(1), 8*time.Second); err != nil {
				t.Error(err)
			}
		})
	}
}
