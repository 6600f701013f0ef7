package serve_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/audit"
)

// The other hosts are too many for any to pass its usual share, and ask again at once. The checks come as seldom as a proof's.
func TestAPatientHostIsServedOnAFullLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hosts, size = 32, 30_000
		n := peertest.New(t, peertest.Options{Peers: 8, Blocks: 2, BundleSize: size})
		n.Kill(n.Nodes[1:]...)
		n.Sim.SetModel(netsim.Uniform{Access: netsim.Access{Up: netsim.Mbit, Queue: 100 * time.Millisecond}, Path: netsim.Path{Delay: 20 * time.Millisecond}})
		holder := n.Nodes[0].Contact

		ctx, stop := context.WithCancel(t.Context())
		var others sync.WaitGroup
		defer others.Wait()
		defer stop()
		for range hosts {
			others.Go(func() {
				e := transport.New(n.Socket(), transport.Config{})
				defer e.Close()
				q := wire.Read{Key: item.BundleKey(1), Known: n.Chain.Size(), To: item.MaxParts}
				for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
					_, _ = e.Do(ctx, holder, transport.Ask{Body: q.Encode(), Class: transport.Client, Expect: 100})
				}
			})
			time.Sleep(70 * time.Millisecond)
		}
		time.Sleep(30 * time.Second)

		items, err := n.Chain.Items(ctx, 1)
		if err != nil {
			t.Fatal(err)
		}
		rec := items[0].Pack(historytest.Header(n.Chain.Builder, 1).Stub(), item.Blob.Pack)
		spot, err := audit.DrawSpot(historytest.NewLog(n.Root, n.Chain), rec)
		if err != nil {
			t.Fatal(err)
		}
		patient := transport.New(n.Socket(), transport.Config{})
		defer patient.Close()
		for range 5 { // of a block that is not hot
			q := wire.Read{Key: item.BundleKey(2), Known: n.Chain.Size(), To: item.MaxParts}
			e := transport.New(n.Socket(), transport.Config{})
			reply, err := e.Do(ctx, holder, transport.Ask{Body: q.Encode(), Class: transport.Urgent, Expect: size})
			if e.Close(); err != nil || len(reply.Body) < size/2 {
				t.Errorf("a read that will wait got %d bytes: %v", len(reply.Body), err)
			}
		}
		for range 3 {
			for tries := 1; ; tries++ {
				if err := spot.Check(ctx, patient, holder); err == nil {
					break
				} else if tries == 7 {
					t.Fatalf("try %d: %v", tries, err)
				}
				time.Sleep(45 * time.Second)
			}
		}
	})
}
