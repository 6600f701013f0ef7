package fetch_test

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/proof/item"
)

// thinPeers gives every peer the same uplink.
type thinPeers struct {
	netsim.WAN
	up netsim.Rate
}

func (m thinPeers) AccessOf(addr netip.AddrPort, role netsim.Role) netsim.Access {
	access := m.WAN.AccessOf(addr, role)
	if role == netsim.Peer {
		access.Up = m.up
	}
	return access
}

// traceByHash fetches a block's locator and then its bundle, within the usual timeout. It returns the bundle's bytes.
func (w *world) traceByHash(c *client, block uint64) (int, error) {
	ctx, cancel := context.WithTimeout(w.t.Context(), 10*time.Second)
	defer cancel()
	located, err := c.Get(ctx, fetch.Want{Key: w.locator(block), Parts: 1, Onward: true})
	if err != nil {
		return 0, err
	}
	c.Follow(located, passedParts)
	got, err := c.Get(ctx, fetch.Want{Key: item.BundleKey(block), Parts: passedParts, Guess: func(int) int { return len(w.items[block].Parts[1].Data) }})
	return item.Size(got.Parts), err
}

// The peers' lines carry about 140 traces a second.
func TestTenfoldLoadKeepsLinesUsefulAndLeavesLittleBehind(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const peers, uplink = 24, 5 * netsim.Mbit
		random, items := rand.New(rand.NewPCG(1, 1)), make([]item.Item, 100)
		for i := range items {
			items[i] = listItem(uint64(i), 1000+random.IntN(8500), someBlobs(passedParts)...)
		}
		w := newWorld(t, thinPeers{rushWAN, uplink}, peers, items...)
		w.hintAll(rushWAN)
		for _, it := range items {
			w.placeWithLocator(it.Block)
		}
		clients := make([]*client, 250)
		for i := range clients {
			clients[i] = w.client()
		}

		var (
			mu           sync.Mutex
			traces       sync.WaitGroup
			useful, left int
			waits        []time.Duration
		)
		const measured = 5 * time.Second
		end := time.Now().Add(26 * time.Second)
		for _, step := range []struct{ seconds, rate int }{{12, 45}, {4, 450}, {10, 1500}, {4, 45}} {
			for range step.seconds * step.rate {
				c, block := oneOf(random, clients...), oneOf(random, items...).Block
				traces.Go(func() {
					began := time.Now()
					size, err := w.traceByHash(c, block)
					mu.Lock()
					defer mu.Unlock()
					switch after := time.Since(end); {
					case err != nil || began.After(end):
					case after > 3*time.Second:
						left++
					case after > -measured && after <= 0:
						useful, waits = useful+size, append(waits, time.Since(began))
					}
				})
				time.Sleep(time.Second / time.Duration(step.rate))
			}
		}
		traces.Wait()
		slices.Sort(waits)
		share, median := float64(8*useful)/measured.Seconds()/float64(peers*uplink), waits[len(waits)/2]
		t.Logf("%.2f of the lines was useful, the median wait was %v, and %d traces were answered over 3 s after the load", share, median, left)
		if share < 0.72 || median > 2*time.Second || left > 140 {
			t.Fail()
		}
	})
}
