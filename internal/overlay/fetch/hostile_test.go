package fetch_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

func late(by time.Duration) func(context.Context, wire.Read, []byte) []byte {
	return func(_ context.Context, _ wire.Read, honest []byte) []byte {
		time.Sleep(by)
		return honest
	}
}

// A client whose root file has no attesters cannot check a later checkpoint, so
// anyone can show it one. That must not end a request that the pin can serve.
func TestUncheckableCheckpointEndsNoRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		locator := listItem(1, 0)
		locator.Key = item.LocatorKey(sha256.Sum256(nil))
		w := newWorld(t, wan, 8, listItem(0, 2000, someBlobs(10)...), locator)
		pinned := history.NewBuilder(w.root.ChainID, nil)
		for _, it := range w.items {
			pinned.Append(sha256.Sum256(it.Parts[0].Data))
		}
		root := pinned.Root(w.root.ShardBits)
		root.Hosts, root.Bootstrap, w.root = w.root.Hosts, w.root.Bootstrap, root

		// Block 2 of an unsigned checkpoint of size 3, and an empty head.
		proof := append([]byte{3, 2, 3, 0}, make([]byte, 64)...)
		claim := append(codec.AppendBytes(wire.Answer{Status: wire.StatusParts}.Encode(), proof), 1, 0)
		w.place(0, w.peers)
		w.place(1, w.peers)
		for _, p := range w.peers[1:] {
			p.behave(func(context.Context, wire.Read, []byte) []byte { return claim })
		}
		w.peers[0].behave(late(300 * time.Millisecond))
		get := func(c *client, key item.Key) error {
			_, err := c.Get(t.Context(), fetch.Want{Key: key})
			return err
		}
		c := w.client()
		if err := get(c, locator.Key); err != nil || len(c.banned) > 0 {
			t.Errorf("a locator within the pin: %v, and %d bans for what might be true", err, len(c.banned))
		}
		if err := get(c, item.LocatorKey([32]byte{1})); !errors.Is(err, history.ErrBeyondPin) {
			t.Errorf("a locator that only a later checkpoint proves: %v", err)
		}
		if w.mustGet(c, 0, 0); len(c.banned) == 0 || c.banned[w.peers[0].Addr] {
			t.Errorf("for a block within the pin, the bans are %v", c.banned)
		}
	})
}

// This holder claims that all of the bytes lie in the last part. Once another
// has taken that over, it seems about to finish while it sends an endless head.
func TestFalseSizesDoNotHoldAFetch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := netsim.Uniform{Access: netsim.Access{Up: 10e6, Down: 100e6, Queue: 100 * time.Millisecond}, Path: netsim.Path{Delay: 20 * time.Millisecond}}
		w := newWorld(t, model, 4, listItem(0, 20_000, someBlobs(20)...))
		w.place(0, w.peers[:2])
		w.peers[0].behave(late(5 * time.Millisecond))
		offer := wire.Offer{Speed: 5 << 20, Sizes: append(make([]int, 20), 400_000)}
		endless := codec.AppendBytes(wire.Answer{Status: wire.StatusParts, Offer: offer}.Encode(), make([]byte, item.MaxSize))
		w.peers[1].behave(func(_ context.Context, q wire.Read, _ []byte) []byte {
			if !q.Probe {
				return endless
			}
			return wire.Answer{Status: wire.StatusOffer, Offer: offer}.Encode()
		})
		c := w.client()
		if w.mustGet(c, 0, 0); c.last.Done > 2*time.Second {
			t.Errorf("the fetch took %v of simulated time", c.last.Done)
		}
	})
}

// A peer that is asked to keep an item which it lacks looks for a copy. Its own
// probes must not set off the same search in every peer that they reach.
func TestDemandForNothingSetsOffNoChainOfSearches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, wan, 200, listItem(0, 0))
		q := wire.Keep{Key: item.LocatorKey([32]byte{1}), Parts: 1}
		var probes atomic.Int64
		for _, p := range w.peers {
			p.behave(func(_ context.Context, _ wire.Read, honest []byte) []byte {
				probes.Add(1)
				return honest
			})
		}
		const targets, askers = 8, 8
		for _, c := range w.peers[targets:][:askers] {
			for _, p := range w.peers[:targets] {
				defer c.ep.Open(t.Context(), p.Contact, transport.Ask{Body: q.Encode(), Expect: 400}).Close()
			}
		}
		time.Sleep(20 * time.Second)
		caused := probes.Load()
		if t.Logf("%d requests caused %d more", targets*askers, caused); caused == 0 || caused > 6*targets*askers {
			t.Fail()
		}
	})
}

func TestOneRequestMakesNoPeerFetchForItsCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, wan, 40, listItem(0, 0))
		var reads atomic.Int64
		for _, p := range w.place(0, w.peers[1:]) {
			p.behave(func(_ context.Context, _ wire.Read, honest []byte) []byte {
				reads.Add(1)
				return honest
			})
		}
		q := wire.Keep{Key: item.BundleKey(0), Parts: 1}
		defer w.client().ep.Open(t.Context(), w.peers[0].Contact, transport.Ask{Body: q.Encode(), Expect: 400}).Close()
		if time.Sleep(20 * time.Second); reads.Load() > 0 {
			t.Errorf("a stranger's one request caused %d reads", reads.Load())
		}
	})
}

// FuzzReplies has three peers answer as they like, before one that is honest.
func FuzzReplies(f *testing.F) {
	offer := wire.Answer{Status: wire.StatusOffer, Offer: wire.Offer{Speed: 1 << 30, Sizes: []int{0, 5000, 0, 1 << 20}}}.Encode()
	f.Add(offer, append(wire.Answer{Status: wire.StatusParts}.Encode(), 0, 1, 0), uint16(0))
	f.Add(offer, offer, uint16(3000))
	f.Add(wire.Answer{Status: wire.StatusBusy}.Encode(), []byte{}, uint16(0))
	f.Fuzz(func(t *testing.T, toProbe, toRead []byte, honestBytes uint16) {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, netsim.Uniform{Path: netsim.Path{Delay: 10 * time.Millisecond}}, 4, listItem(0, 2000, someBlobs(3)...))
			w.place(0, w.peers)
			w.peers[0].behave(late(5 * time.Millisecond))
			for _, p := range w.peers[1:] {
				p.behave(func(_ context.Context, q wire.Read, honest []byte) []byte {
					if q.Probe {
						return toProbe
					}
					return append(honest[:min(len(honest), int(honestBytes))], toRead...)
				})
			}
			c := w.client()
			if w.mustGet(c, 0, 0); c.Banned(w.peers[0].Contact) {
				t.Error("the honest peer is banned")
			}
		})
	})
}
