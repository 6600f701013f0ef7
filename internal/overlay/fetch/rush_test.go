package fetch_test

import (
	"context"
	"net/netip"
	"slices"
	"sync"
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

// wanHint returns about the hint that a peer would settle on.
func wanHint(model netsim.WAN, addr netip.AddrPort) hint.Hint {
	site := model.SiteOf(addr)
	place := [...][hint.Size]byte{netsim.EU: {0, 0, 0, 12}, netsim.NA: {22, 0, 0, 20}, netsim.Asia: {44, 38, 0, 30}, netsim.South: {44, 256 - 36, 0, 20}}[site.Region]
	place[3] += byte(site.Extra.Milliseconds())
	h := hint.From(place)
	h.Settled, h.Uplink = true, hint.SpeedOf(int(model.AccessOf(addr, netsim.Peer).Up/8))
	return h
}

// New clients want 180 Mbit/s of a block whose only holder has 10, and nobody repairs it. Tables still list the other owners.
func TestARushForALastCopyOnASlowLine(t *testing.T) {
	longtest.Skip(t)
	synctest.Test(t, func(t *testing.T) { rushForALastCopy(t, rushWAN, 300, 14_000) })
}

var rushWAN = netsim.WAN{Seed: 3}

// rushForALastCopy runs on some lines, with the hints of [rushWAN].
func rushForALastCopy(t *testing.T, lines netsim.Model, crowd, partSize int) {
	model, rank := rushWAN, 40 // the holder is a mirror beyond the region
	w := newWorld(t, lines, 160, listItem(0, partSize, someBlobs(30)...))
	w.hintAll(model)
	w.placeWithLocator(0)
	ranked := w.ranked(0)
	rank += slices.IndexFunc(ranked[rank:], func(p *testPeer) bool { return model.AccessOf(p.Addr, netsim.Peer).Up == 10*netsim.Mbit })
	last := w.place(0, ranked[rank:rank+1])[0]
	for _, p := range ranked[:8] {
		if p != last {
			p.ep.Close()
		}
	}
	w.root.Bootstrap = nil
	for _, p := range ranked[144:] {
		w.root.Bootstrap = append(w.root.Bootstrap, p.Addr.String())
	}

	var clients sync.WaitGroup
	took, errs, asked := make([]time.Duration, crowd), make([]error, crowd), make([]int, crowd)
	for i := range took {
		c := w.client()
		clients.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			began := time.Now()
			if _, errs[i] = c.Get(ctx, fetch.Want{Key: w.locator(0), Parts: 1, Onward: true}); errs[i] == nil {
				_, errs[i] = c.Get(ctx, fetch.Want{Key: w.items[0].Key, Parts: passedParts, Guess: func(int) int { return 10_000 }})
			}
			took[i], asked[i] = time.Since(began), c.last.Asked
			c.Close()
		})
		time.Sleep(12 * time.Millisecond)
	}
	clients.Wait()
	slices.Sort(took)
	slices.Sort(asked)
	errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil })
	t.Logf("holder %d in %v: median %v, p90 %v, most %v; p90 of the calls %d", rank, model.SiteOf(last.Addr).Region, took[len(took)/2], took[len(took)*9/10], took[len(took)-1], asked[len(took)*9/10])
	if len(errs) > 0 {
		t.Errorf("%d clients were refused: %v", len(errs), errs[0])
	}
}

func (w *world) hintAll(model netsim.WAN) {
	for _, p := range w.peers {
		p.hint = wanHint(model, p.Addr)
		for _, other := range w.peers {
			other.table.SetHint(p.Contact, p.hint)
		}
	}
}

// recruits reports whether another peer agrees to be a cache of block 0.
func (p *testPeer) recruits(ctx context.Context, cache *testPeer) bool {
	keep := wire.Keep{Key: item.BundleKey(0), Parts: passedParts}
	reply, err := p.ep.Do(ctx, cache.Contact, transport.Ask{Body: keep.Encode(), Class: transport.Urgent, Limit: 1})
	return err == nil && slices.Equal(reply.Body, []byte{byte(wire.StatusOffer)})
}

// A rush reaches the holders of a locator first, and they recruit caches of a block that they lack.
func TestACacheFillsFromAHolderThatAsksItSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, delayed(10*time.Millisecond), 80, listItem(0, 1000, someBlobs(30)...))
		ranked := w.ranked(0)
		holder, first, cache := w.place(0, ranked[50:51])[0], ranked[51], ranked[52]
		w.root.Bootstrap = []string{first.Addr.String()}
		cache.table.Remove(holder.Contact) // or it may be drawn as a guide
		cache.table.Add(transport.Contact{ID: holder.ID, Addr: netip.AddrPortFrom(holder.Addr.Addr(), inventedPort)})
		ranked[0].ep.Close() // an owner that has just died
		var asking sync.WaitGroup
		defer asking.Wait()
		asking.Go(func() { first.recruits(t.Context(), cache) })
		if time.Sleep(200 * time.Millisecond); !holder.recruits(t.Context(), cache) {
			t.Error("the cache has declined")
		}
	})
}

func TestACacheFinishesACopyThatIsComingSlowly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, netsim.Uniform{Access: netsim.Access{Up: 2 * netsim.Mbit, Queue: 2 * time.Second}}, 20, listItem(0, 25_000, someBlobs(30)...))
		holder := w.place(0, w.ranked(0)[:1])[0]
		began := time.Now()
		busy := func(wire.Read, bool) bool { return time.Since(began) < 2500*time.Millisecond }
		if holder.sheds.Store(&busy); !holder.recruits(t.Context(), w.ranked(0)[15]) {
			t.Errorf("the cache has declined after %v", time.Since(began))
		}
	})
}

// A holder's line that sent whole blocks to caches would keep the crowd waiting for parts that nobody wants.
func TestCachesTakeLittleMoreThanTheirCrowdWants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, netsim.Uniform{Access: netsim.Access{Up: 10 * netsim.Mbit, Queue: time.Second}}, 20, listItem(0, 4000, someBlobs(200)...))
		var mu sync.Mutex
		most := 0
		note := func(q wire.Read, _ bool) bool {
			mu.Lock()
			defer mu.Unlock()
			if q.ForCache {
				most = max(most, q.To, q.Describe)
			}
			return false
		}
		w.place(0, w.ranked(0)[:1])[0].sheds.Store(&note)
		var clients sync.WaitGroup
		for i := range 40 {
			c := w.client()
			clients.Go(func() {
				defer c.Close()
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				defer cancel()
				if _, err := c.Get(ctx, fetch.Want{Key: w.items[0].Key, Parts: 17 + i%10}); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(25 * time.Millisecond)
		}
		clients.Wait()
		mu.Lock()
		defer mu.Unlock()
		if most < 26 || most > 2*26 {
			t.Errorf("clients want 26 parts at most, and a cache has asked for %d", most)
		}
	})
}

// A client that has read most of a hot block elsewhere wants only a short rest, and every holder has the same crowd.
func TestLongReadsDoNotCrowdOutAShortOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, netsim.Uniform{Access: netsim.Access{Up: 2 * netsim.Mbit, Queue: 2 * time.Second}}, 4, listItem(0, 2000, someBlobs(30)...))
		holder := w.place(0, w.ranked(0)[:1])[0]
		ctx, stop := context.WithCancel(t.Context())
		read := func(c *client, to int) (served bool) {
			q := wire.Read{Key: item.BundleKey(0), From: 1, To: to}
			reply, _ := c.ep.Do(ctx, holder.Contact, transport.Ask{Body: q.Encode(), Class: transport.Client, Expect: 100})
			a, _, err := wire.CutAnswer(reply.Body)
			return err == nil && a.Status == wire.StatusParts
		}
		var crowd sync.WaitGroup
		defer crowd.Wait()
		defer stop()
		for range 16 {
			c := w.client()
			crowd.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
					read(c, 20)
				}
			})
			time.Sleep(13 * time.Millisecond)
		}
		time.Sleep(5 * time.Second)
		c := w.client()
		for try := range 20 {
			if time.Sleep(330 * time.Millisecond); !read(c, 2) {
				t.Fatalf("short read %d is turned away", try)
			}
		}
	})
}
