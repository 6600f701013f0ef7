package fetch_test

import (
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A lastMile gives clients a line of their own.
type lastMile struct {
	netsim.Uniform
	client netsim.Access
}

func (m lastMile) AccessOf(_ netip.AddrPort, role netsim.Role) netsim.Access {
	if role == netsim.Client {
		return m.client
	}
	return m.Access
}

func clientLine(down netsim.Rate, queue, roundTrip time.Duration) lastMile {
	peers := netsim.Access{Up: 100 * netsim.Mbit, Down: 100 * netsim.Mbit, Queue: 100 * time.Millisecond}
	return lastMile{netsim.Uniform{Access: peers, Path: netsim.Path{Delay: roundTrip / 2}}, netsim.Access{Up: 10 * netsim.Mbit, Down: down, Queue: queue}}
}

func noiseBlobs(count, size int) []item.Blob {
	blobs := make([]item.Blob, count)
	for i := range blobs {
		raw := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{byte(i), byte(i >> 8), byte(size)}).Read(raw)
		blobs[i] = item.NewBlob(raw)
	}
	return blobs
}

// codeItem returns an item with all the blobs in one part.
func codeItem(blobs []item.Blob) item.Item {
	it, hash := listItem(0, 100, blobs[0]), hashOf(blobs)
	copy(it.Parts[0].Data[32:], hash[:])
	it.Parts[1].Blobs = blobs
	return it
}

// blobsOf answers requests for an item's blobs.
func blobsOf(it item.Item) func(context.Context, wire.Blobs) []byte {
	packed := map[item.BlobHash]item.PackedBlob{}
	for _, part := range it.Parts {
		for _, blob := range part.Blobs {
			packed[blob.Hash()] = blob.Pack()
		}
	}
	return func(_ context.Context, q wire.Blobs) []byte {
		return q.Reply(func(hash item.BlobHash) (item.PackedBlob, error) {
			if blob, ok := packed[hash]; ok {
				return blob, nil
			}
			return item.PackedBlob{}, fs.ErrNotExist
		})
	}
}

// heldBy starts eight peers, of which so many hold an item.
func heldBy(t *testing.T, model netsim.Model, holders int, it item.Item) *world {
	w, blobs := newWorld(t, model, max(holders, 8), it), blobsOf(it)
	for _, p := range w.place(0, w.peers[:holders]) {
		p.blobs = blobs
	}
	return w
}

func mustGetWithin(t *testing.T, c *client, limit time.Duration) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	if _, err := c.Get(ctx, fetch.Want{Key: item.BundleKey(0)}); err != nil {
		t.Errorf("after %v: %v", limit, err)
	}
	t.Logf("it took %v of %v", c.last.Done, limit)
}

// largeItems returns three of about 3 MB.
func largeItems() map[string]item.Item {
	return map[string]item.Item{
		"many parts":  listItem(0, 7000, someBlobs(400)...),
		"a long part": listItem(0, 3<<20, someBlobs(1)...),
		"much code":   codeItem(noiseBlobs(130, 24<<10)),
	}
}

func TestASlowLineCarriesALargeItemAboutOnce(t *testing.T) {
	longtest.Skip(t)
	for shape, it := range largeItems() {
		for _, down := range []netsim.Rate{netsim.Mbit / 4, netsim.Mbit, 7 * netsim.Mbit} {
			for _, queue := range []time.Duration{100 * time.Millisecond, 300 * time.Millisecond} {
				t.Run(fmt.Sprintf("%s/%d kbit/%v", shape, down/1000, queue), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						c := heldBy(t, clientLine(down, queue, 40*time.Millisecond), 8, it).client()
						once := time.Duration(item.Size(it.Parts)) * 8 * time.Second / time.Duration(down)
						mustGetWithin(t, c, 2*once+time.Second)
					})
				})
			}
		}
	}
}

// A slowSenders gives all peers but one a slow uplink.
type slowSenders struct {
	lastMile
	up   netsim.Rate
	fast netip.Addr
}

func (m slowSenders) AccessOf(addr netip.AddrPort, role netsim.Role) netsim.Access {
	access := m.lastMile.AccessOf(addr, role)
	if role == netsim.Peer && addr.Addr() != m.fast {
		access.Up = m.up
	}
	return access
}

// Their replies lose pieces, as on a full line, and one of them takes a minute.
func TestSlowHoldersDoNotPassForASlowLine(t *testing.T) {
	const holders = 40
	for shape, it := range largeItems() {
		t.Run(shape, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fast := netip.AddrFrom4([4]byte{127, 1, 0, holders - 1})
				model := slowSenders{clientLine(100*netsim.Mbit, 100*time.Millisecond, 40*time.Millisecond), netsim.Mbit / 2, fast}
				mustGetWithin(t, heldBy(t, model, holders, it).client(), 10*time.Second)
			})
		})
	}
}

func TestAFarClientGathersThousandsOfSmallBlobs(t *testing.T) {
	small, large := noiseBlobs(6400, 5), noiseBlobs(100, 24<<10)
	for order, blobs := range map[string][]item.Blob{"small first": slices.Concat(small, large), "large first": slices.Concat(large, small)} {
		for holders, limit := range map[int]time.Duration{1: 7 * time.Second, 8: 4 * time.Second} {
			t.Run(fmt.Sprint(order, " from ", holders), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					model := clientLine(100*netsim.Mbit, 100*time.Millisecond, 200*time.Millisecond)
					mustGetWithin(t, heldBy(t, model, holders, codeItem(blobs)).client(), limit)
				})
			})
		}
	}
}

func TestTriesThatRunOutOfTimeAddUp(t *testing.T) {
	items := largeItems()
	delete(items, "a long part") // of which nothing can be checked until all has come
	for shape, it := range items {
		t.Run(shape, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const needed, most = 3, 7 // tries of 10 s
				w := heldBy(t, clientLine(netsim.Mbit, 300*time.Millisecond, 40*time.Millisecond), 8, it)
				c, tries := w.client(), 1
				for w.get(c, 0, 0) != nil && tries <= most {
					tries++
				}
				if t.Logf("it took %d tries, and %d peers are banned", tries, len(c.banned)); tries < needed || tries > most || len(c.banned) > 0 {
					t.Fail()
				}
			})
		})
	}
}
