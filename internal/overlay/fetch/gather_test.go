package fetch_test

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

func (p *testPeer) serveBlobs(ctx context.Context, req transport.Request) transport.Response {
	q, err := wire.DecodeBlobs(req.Body)
	if err != nil || p.blobs == nil {
		return transport.Response{}
	}
	return transport.Response{Body: p.blobs(ctx, q), Class: transport.Urgent}
}

// gatheredItem returns an item of 8 MB whose blobs a client will gather.
func gatheredItem() (item.Item, []item.Blob) {
	blobs := noiseBlobs(200, 40<<10)
	// Each part has one blob, so it is the data that makes the first one long.
	it, rest := listItem(0, 600<<10, blobs[0]), listItem(0, 100, blobs[1:]...)
	it.Parts = append(it.Parts, rest.Parts[1:]...)
	it.Parts[0].Data = append(it.Parts[0].Data, rest.Parts[0].Data...)
	return it, blobs
}

// renameLast gives the last blob another name.
func renameLast(blobs []item.Blob, to item.BlobHash) func(context.Context, wire.Read, []byte) []byte {
	return func(_ context.Context, q wire.Read, reply []byte) []byte {
		if from := blobs[len(blobs)-1].Hash(); q.Named {
			return bytes.ReplaceAll(reply, append([]byte{2 * byte(len(from))}, from[:]...), append([]byte{2 * byte(len(to))}, to[:]...))
		}
		return reply
	}
}

func TestAPhantomCostsNoOtherPartOfItsSender(t *testing.T) {
	it, blobs := gatheredItem()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, delayed(10*time.Millisecond), 4, it)
		holder := w.place(0, w.peers[:1])[0]
		holder.blobs = blobsOf(it)
		phantom := renameLast(blobs, item.BlobHash{1})
		var again atomic.Int64 // parts that are asked for with their blobs, once names have been
		var named atomic.Bool
		holder.behave(func(ctx context.Context, q wire.Read, reply []byte) []byte {
			if q.Named {
				named.Store(true)
			} else if named.Load() && !q.Probe {
				again.Add(int64(q.To - q.From))
			}
			return phantom(ctx, q, reply)
		})
		if w.mustGet(w.client(), 0, 0); !named.Load() || again.Load() > 20 {
			t.Errorf("named: %t; %d of %d parts were asked for again", named.Load(), again.Load(), len(it.Parts))
		}
	})
}

func TestBlobsAreGatheredPastLiars(t *testing.T) {
	longtest.Skip(t)
	it, blobs := gatheredItem()
	honest := blobsOf(it)
	for name, c := range map[string]struct {
		liars   int
		blobs   func(context.Context, wire.Blobs) []byte
		twist   func(context.Context, wire.Read, []byte) []byte
		mayBan  bool
		mustBan bool
	}{
		"nobody lies":        {},
		"some withhold":      {liars: 4, blobs: func(context.Context, wire.Blobs) []byte { return []byte{} }},
		"all withhold":       {liars: 8, blobs: func(context.Context, wire.Blobs) []byte { return []byte{} }},
		"some stall":         {liars: 4, blobs: func(ctx context.Context, _ wire.Blobs) []byte { <-ctx.Done(); return nil }},
		"some send others":   {liars: 4, mayBan: true, mustBan: true, blobs: func(ctx context.Context, q wire.Blobs) []byte { return honest(ctx, wire.Blobs{q[0], q[0], q[0]}) }},
		"all name a phantom": {liars: 8, blobs: honest, twist: renameLast(blobs, item.BlobHash{1})},
		"most name another":  {liars: 7, blobs: honest, mayBan: true, twist: renameLast(blobs, blobs[0].Hash())},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				line := netsim.Access{Up: 10 * netsim.Mbit, Down: 100 * netsim.Mbit, Queue: 100 * time.Millisecond}
				w := newWorld(t, netsim.Uniform{Access: line, Path: netsim.Path{Delay: 20 * time.Millisecond}}, 8, it)
				for i, p := range w.place(0, w.peers) {
					if p.blobs = honest; i < c.liars {
						p.blobs = c.blobs
						p.behave(c.twist)
					}
				}
				client := w.client()
				w.mustGet(client, 0, 0)
				for addr := range client.banned {
					if !c.mayBan || !slices.ContainsFunc(w.peers[:c.liars], func(p *testPeer) bool { return p.Addr == addr }) {
						t.Errorf("%v is banned", addr)
					}
				}
				if c.mustBan && len(client.banned) == 0 {
					t.Error("nobody is banned")
				}
				// One holder takes 7 s to send them all.
				if took := client.last.Done; name != "all withhold" && took > 5*time.Second {
					t.Errorf("it took %v of simulated time", took)
				}
			})
		})
	}
}
