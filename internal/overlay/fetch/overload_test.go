package fetch_test

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

func delayed(oneWay time.Duration) netsim.Model {
	return netsim.Uniform{Path: netsim.Path{Delay: oneWay}}
}

// warmClient returns a client that has filled its table on a quick network.
func warmClient(t *testing.T) (*world, *client) {
	w := newWorld(t, delayed(20*time.Millisecond), 100, listItem(0, 2000, someBlobs(40)...))
	w.place(0, w.ranked(0)[:8])
	c := w.client()
	w.mustGet(c, 0, 0)
	time.Sleep(time.Second)
	return w, c
}

func TestSilenceIsNotAnsweredWithAFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, c := warmClient(t)
		var sent atomic.Int64
		w.net.Block(func(_, _ netip.AddrPort) bool { return sent.Add(1) > 0 })
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		// Repeating each probe in each wait takes about 170. Three laps of the likely holders take 48.
		if _, err := c.Get(ctx, fetch.Want{Key: item.BundleKey(0)}); err == nil || sent.Load() > 90 {
			t.Errorf("%d datagrams were sent, and the error is %v", sent.Load(), err)
		}
	})
}

func TestAQueueMakesAFetchCheaper(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, c := warmClient(t)
		w.net.SetModel(delayed(400 * time.Millisecond))
		before, size := c.ep.Stats().Received, item.Size(w.items[0].Parts)
		w.mustGet(c, 0, 0)
		time.Sleep(2 * time.Second)
		// Headers, spare pieces and the answers of other peers add a fifth at most.
		if got := int(c.ep.Stats().Received - before); got > size*6/5 {
			t.Errorf("%d bytes came for an item of %d, though all holders were as late", got, size)
		}
		if w.mustGet(c, 0, 0); c.last.Asked > 4 {
			t.Errorf("%d peers were probed through a known queue", c.last.Asked)
		}
	})
}

func TestANarrowSearchGetsPastTheDead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, c := warmClient(t)
		w.net.SetModel(delayed(400 * time.Millisecond))
		w.mustGet(c, 0, 0)
		for _, p := range w.ranked(0)[:7] {
			p.ep.Close()
		}
		if w.mustGet(c, 0, 0); c.last.Done > 5*800*time.Millisecond {
			t.Errorf("it took %v of simulated time, which is over 5 round trips", c.last.Done)
		}
	})
}

// Every new client meets them, so each is asked for a referral once, and never for a table.
func TestANewClientSparesTheBootstrapPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, delayed(20*time.Millisecond), 100, listItem(0, 2000, someBlobs(40)...))
		w.place(0, w.ranked(0)[:8])
		w.root.Bootstrap = nil
		for _, p := range w.ranked(0)[84:] {
			w.root.Bootstrap = append(w.root.Bootstrap, p.Addr.String())
		}
		var asked atomic.Int64
		w.net.Block(func(_, to netip.AddrPort) bool {
			if slices.Contains(w.root.Bootstrap, to.String()) {
				asked.Add(1)
			}
			return false
		})
		c := w.client()
		for range 3 {
			w.mustGet(c, 0, 0)
			time.Sleep(time.Second)
		}
		if asked.Load() > int64(len(w.root.Bootstrap)) || c.Table().Len() < len(w.peers) {
			t.Errorf("bootstrap peers got %d datagrams, and the client knows %d peers", asked.Load(), c.Table().Len())
		}
	})
}

// All but one of the root file's 32 peers have left, and the first datagram to the last one is lost.
func TestOneLossDoesNotHideTheOnlyLiveBootstrapPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, delayed(50*time.Millisecond), 54, listItem(0, 2000, someBlobs(10)...))
		ranked := w.ranked(0)
		w.place(0, ranked[:8])
		w.root.Bootstrap = nil
		for i, p := range ranked[22:] {
			if w.root.Bootstrap = append(w.root.Bootstrap, p.Addr.String()); i > 0 {
				p.ep.Close()
			}
		}
		for range 30 {
			var lost atomic.Bool
			w.net.Block(func(_, to netip.AddrPort) bool { return to == ranked[22].Addr && !lost.Swap(true) })
			c := w.client()
			if w.mustGet(c, 0, 0); c.last.Done > 3*time.Second {
				t.Errorf("it took %v of simulated time", c.last.Done)
			}
			c.Close()
		}
	})
}

// turnAway has peers answer every read as if their links were full, until the function that it returns is called.
func turnAway(peers []*testPeer) (stop func()) {
	var over atomic.Bool
	for _, p := range peers {
		p.mu.Lock()
		p.twist = func(_ context.Context, _ wire.Read, reply []byte) []byte {
			if over.Load() {
				return reply
			} else if wire.Status(reply[0]) == wire.StatusNotHere {
				return wire.Answer{Status: wire.StatusNotHere, Offer: wire.Offer{Speed: 1 << 20, Wait: time.Second}}.Encode()
			}
			return wire.Answer{Status: wire.StatusBusy}.Encode()
		}
		p.mu.Unlock()
	}
	return func() { over.Store(true) }
}

func TestASwampedNetworkIsAskedLittleAndRefusedEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, c := warmClient(t)
		stop := turnAway(w.peers)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var searched time.Time
		for i, most := range []int{20, 1, 3, 3, 3} {
			c.last = fetch.Timing{}
			wanted := time.Now()
			_, err := c.Get(ctx, fetch.Want{Key: item.BundleKey(0)})
			took := time.Since(wanted)
			if !errors.Is(err, fetch.ErrUnavailable) || i > 1 && c.last.Asked == 0 || c.last.Asked > most || took > 5*time.Second || i == 0 && c.last.Done < 2*time.Second {
				t.Errorf("fetch %d asked %d peers in %v, and the error is %v", i, c.last.Asked, took, err)
			}
			began := time.Now().Add(-c.last.Done)
			if gap := began.Sub(searched); gap < time.Second || i > 1 && gap > 1200*time.Millisecond {
				t.Errorf("search %d began %v after the last", i, gap)
			}
			searched = began
		}
		stop()
		if w.mustGet(c, 0, 0); c.last.Done > 300*time.Millisecond {
			t.Errorf("a fetch just after the load took %v", c.last.Done)
		}
	})
}

func TestAStoredBlockIsServedAsSoonAsAnOverloadEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, c := warmClient(t)
		stop := turnAway(w.peers)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		want := fetch.Want{Key: item.BundleKey(0)}
		for range 4 {
			if _, err := c.Get(ctx, want); err == nil {
				t.Fatal("a swamped network served a block")
			}
		}
		stop()
		if _, err := c.Get(ctx, want); err != nil {
			t.Errorf("with every peer idle again: %v", err)
		}
	})
}

// A hundred fetches a second are asked for, from 10 s before the overload ends until 3 s after.
func TestManyCallersShareOneSearchASecondUntilAnOverloadEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, c := warmClient(t)
		stop := turnAway(w.peers)
		for range 2 {
			_ = w.get(c, 0, 0)
		}
		var sent atomic.Int64
		w.net.Block(func(from, _ netip.AddrPort) bool {
			if from.Addr().As4()[1] == 2 {
				sent.Add(1)
			}
			return false
		})
		var callers sync.WaitGroup
		for i := range 1300 {
			if i == 1000 {
				if stop(); sent.Load() > 120 {
					t.Errorf("%d datagrams were sent in 10 s of overload", sent.Load())
				}
			}
			callers.Go(func() {
				began := time.Now()
				if err := w.get(c, 0, 0); err != nil && i >= 1000 || time.Since(began) > 5*time.Second {
					t.Errorf("fetch %d ended after %v with %v", i, time.Since(began), err)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		callers.Wait()
	})
}

// A site has some peers, and the clients, far from the rest.
type site struct {
	netsim.Uniform
	peers []*testPeer
}

func (s site) Between(a, b netip.AddrPort) netsim.Path {
	if slices.ContainsFunc(s.peers, func(p *testPeer) bool { return p.Addr == a || p.Addr == b }) {
		return netsim.Path{Delay: 2 * time.Millisecond}
	}
	return netsim.Path{Delay: 80 * time.Millisecond}
}

// A client's nearest guides are all at its own site, which says nothing of the others.
func TestABusySiteIsNoOverloadedNetwork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, netsim.LAN(), 250, listItem(0, 2000, someBlobs(10)...))
		ranked := w.ranked(0)
		near := slices.Concat(ranked[:4], ranked[240:])
		w.net.SetModel(site{peers: near})
		w.place(0, ranked[:8])
		c := w.client()
		w.mustGet(c, 0, 0)
		time.Sleep(2 * time.Second)
		for _, p := range near {
			c.Time(p.Contact)
		}
		turnAway(near)
		began := time.Now()
		for range 40 {
			w.mustGet(c, 0, 0)
		}
		if mean := time.Since(began) / 40; mean > 400*time.Millisecond {
			t.Errorf("a fetch took %v on average, though the far holders are idle", mean)
		}
	})
}

func TestBusyPeersRoundAKeyDoNotEndASearch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, c := warmClient(t)
		for range 10 {
			time.AfterFunc(6*time.Second, turnAway(w.ranked(0)[:20]))
			w.mustGet(c, 0, 0)
		}
	})
}

// lateAt delays what goes to some addresses.
type lateAt struct {
	netsim.Model
	by map[netip.AddrPort]time.Duration
}

func (m lateAt) Between(from, to netip.AddrPort) netsim.Path {
	path := m.Model.Between(from, to)
	path.Delay += m.by[to]
	return path
}

// A shard's holders share its repair, so they all fall behind together.
func TestHoldersThatAreAllLateStillServe(t *testing.T) {
	for _, late := range []time.Duration{300 * time.Millisecond, 800 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			w, c := warmClient(t)
			model := lateAt{delayed(20 * time.Millisecond), map[netip.AddrPort]time.Duration{}}
			for _, p := range w.ranked(0)[:16] {
				p.late.Store(int64(late))
				model.by[p.Addr] = late
			}
			w.net.SetModel(model)
			// The region and its keepers are about 30, and a holder may get a probe and a read.
			if w.mustGet(c, 0, 0); c.last.Asked > 60 {
				t.Errorf("%d calls were made, with holders that are %v late", c.last.Asked, late)
			}
		})
	}
}

func TestPeersBeyondTheRegionAreAskedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, c := warmClient(t)
		var again atomic.Int64
		for i, p := range w.ranked(0) {
			if i < 8 {
				p.ep.Close()
			}
			var asked atomic.Int64
			p.behave(func(_ context.Context, _ wire.Read, honest []byte) []byte {
				if asked.Add(1) == 2 {
					again.Add(1)
				}
				return honest
			})
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		// The region and its keepers are about 30.
		if _, err := c.Get(ctx, fetch.Want{Key: item.BundleKey(0)}); err == nil || c.last.Asked < len(w.peers) || again.Load() > 35 {
			t.Errorf("%d peers were asked again, in %d calls: %v", again.Load(), c.last.Asked, err)
		}
	})
}
