package fetch_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

// newRootedWorld has 200 peers with hints, 40 ms apart, and two blocks. It returns the root file's 32 peers, which hold none.
func newRootedWorld(t *testing.T, random *rand.Rand) (w *world, entries []*testPeer) {
	var items []item.Item
	for block := range uint64(2) {
		items = append(items, listItem(block, 2000, someBlobs(10)...))
	}
	w = newWorld(t, delayed(20*time.Millisecond), 200, items...)
	place := hint.From([hint.Size]byte{3: 20})
	place.Settled = true
	for _, p := range w.peers {
		for _, other := range w.peers {
			p.table.SetHint(other.Contact, place)
		}
		p.hint = place
	}
	for block := range uint64(len(items)) {
		w.placeWithLocator(block)
	}
	w.root.Bootstrap = nil
	for _, i := range random.Perm(len(w.peers)) {
		if p := w.peers[i]; len(p.held) == 0 && len(entries) < 32 {
			entries, w.root.Bootstrap = append(entries, p), append(w.root.Bootstrap, p.Addr.String())
		}
	}
	return w, entries
}

// getAll fetches every bundle and locator at once, and returns when each fetch ended.
func (w *world) getAll(c *client) []time.Duration {
	ctx, cancel := context.WithTimeout(w.t.Context(), 10*time.Second)
	defer cancel()
	wants := []fetch.Want{{Key: item.BundleKey(0)}, {Key: item.BundleKey(1)}, {Key: w.locator(0), Parts: 1}, {Key: w.locator(1), Parts: 1}}
	began, took := time.Now(), make([]time.Duration, len(wants))
	var fetches sync.WaitGroup
	for i, want := range wants {
		fetches.Go(func() {
			if _, err := c.Get(ctx, want); err != nil {
				w.t.Errorf("%v: %v", want.Key, err)
			}
			took[i] = time.Since(began)
		})
	}
	fetches.Wait()
	return took
}

// recoveries runs a fault on many seeds, and checks how long after its end each fetch has ended.
func recoveries(t *testing.T, fault func(*testing.T, *rand.Rand) (lasted time.Duration, took []time.Duration)) {
	const limit = 5 * time.Second
	var all []time.Duration
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				lasted, took := fault(t, rand.New(rand.NewPCG(seed, 0)))
				for _, d := range took {
					all = append(all, d-lasted)
				}
			})
		})
	}
	slices.Sort(all)
	t.Logf("after the fault: median %v, p90 %v, most %v", all[len(all)/2], all[len(all)*9/10], all[len(all)-1])
	if all[len(all)-1] > limit {
		t.Errorf("a fetch went on for over %v after the fault", limit)
	}
}

// reportQueue has a peer's denials say that its link has a queue.
func reportQueue(_ context.Context, _ wire.Read, honest []byte) []byte {
	a, _, err := wire.CutAnswer(honest)
	if err != nil || a.Status != wire.StatusNotHere {
		return honest
	}
	a.Offer = wire.Offer{Speed: 1 << 20, Wait: 200 * time.Millisecond}
	return a.Encode()
}

// Hundreds of new clients start at once, so the root file's peers turn most of them away. A tenth of those peers are gone.
func TestANewClientOutlastsARushAtTheRootFilesPeers(t *testing.T) {
	recoveries(t, func(t *testing.T, random *rand.Rand) (time.Duration, []time.Duration) {
		w, entries := newRootedWorld(t, random)
		model := lateAt{delayed(20 * time.Millisecond), map[netip.AddrPort]time.Duration{}}
		rush := time.Duration(1000+random.IntN(3000)) * time.Millisecond
		for i, p := range entries {
			model.by[p.Addr] = time.Duration(random.IntN(600)) * time.Millisecond
			lucky := random.IntN(2) == 0
			sheds := func(q wire.Read, hedge bool) bool { return hedge || !lucky || q.Key.Kind == item.Bundle }
			if p.sheds.Store(&sheds); i < 3 {
				p.ep.Close()
			}
			time.AfterFunc(rush, func() { p.sheds.Store(nil) })
		}
		for _, p := range w.peers {
			if random.IntN(3) == 0 {
				p.behave(reportQueue)
			}
		}
		w.net.SetModel(model)
		return rush, w.getAll(w.client())
	})
}

func TestAFetchEndsSoonAfterAPartition(t *testing.T) {
	longtest.Skip(t)
	for name, c := range map[string]struct {
		warm   bool
		inside float64 // the share of peers that the client can reach, holders aside
	}{"new and alone": {false, 0}, "new": {false, 0.3}, "warm and alone": {true, 0}, "warm": {true, 0.3}} {
		t.Run(name, func(t *testing.T) {
			recoveries(t, func(t *testing.T, random *rand.Rand) (time.Duration, []time.Duration) {
				w, _ := newRootedWorld(t, random)
				client := w.client()
				if c.warm {
					w.mustGet(client, 0, 0)
					time.Sleep(time.Minute)
				}
				cut := map[netip.AddrPort]bool{}
				for _, p := range w.peers {
					cut[p.Addr] = len(p.held) > 0 || random.Float64() >= c.inside
				}
				w.net.Partition(func(addr netip.AddrPort) bool { return cut[addr] })
				lasts := time.Duration(2000+random.IntN(4000)) * time.Millisecond
				time.AfterFunc(lasts, w.net.Heal)
				return lasts, w.getAll(client)
			})
		})
	}
}

// A search for an unknown hash can last until its deadline, though the root file's peers have long given it directions.
func TestANewClientsFetchDoesNotWaitForAHopelessOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, entries := newRootedWorld(t, rand.New(rand.NewPCG(1, 0)))
		unknown := item.LocatorKey([32]byte{0x40})
		for _, p := range w.rankedFor(unknown)[:8] {
			p.behave(answering(wire.StatusBusy))
		}
		until := time.Now().Add(200 * time.Millisecond)
		sheds := func(wire.Read, bool) bool { return time.Now().Before(until) }
		for _, p := range entries {
			p.sheds.Store(&sheds)
		}
		c := w.client()
		var hopeless sync.WaitGroup
		defer hopeless.Wait()
		hopeless.Go(func() { _ = refusalAfter(t, c, unknown, 10*time.Second) })
		time.Sleep(100 * time.Millisecond)
		began := time.Now()
		if w.mustGet(c, 0, 0); time.Since(began) > 2*time.Second {
			t.Errorf("it took %v of simulated time", time.Since(began))
		}
	})
}
