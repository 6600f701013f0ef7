package serve_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
)

func TestOtherHostsCannotKeepAHolderFromAClient(t *testing.T) { readAmongOtherHosts(t, false) }

// Other hosts keep calls open to one holder, each for one of two blocks. A new client then reads both, and is never turned away.
func readAmongOtherHosts(t *testing.T, audited bool) {
	const slow = 2000 // bytes a second
	sizes := map[uint64]int{2: 150_000, 3: 3_000_000}
	for _, c := range []struct{ hosts, calls, speed int }{{3, 60, slow}, {10, 20, slow}, {150, 1, slow}, {3, 8, 0}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := peertest.New(t, peertest.Options{Peers: 8, Blocks: 1})
				n.Kill(n.Nodes...) // they read the sizes
				n.Chain.BundleSize = func(block uint64) int { return max(sizes[block], 2000) }
				n.Chain.Grow(2)
				n.Start(n.Nodes...)
				time.Sleep(10 * time.Second)
				if err := n.Publish(t.Context(), 2, 3); err != nil {
					t.Fatal(err)
				}
				if !audited {
					n.Kill(n.Nodes[1:]...)
				}
				n.Sim.SetModel(netsim.Uniform{Access: netsim.Access{Up: 20 * netsim.Mbit, Queue: 100 * time.Millisecond}, Path: netsim.Path{Delay: 20 * time.Millisecond}})
				open := func(ctx context.Context, from *transport.Endpoint, block uint64) *transport.Stream {
					q := wire.Read{Key: item.BundleKey(block), Known: n.Chain.Size(), To: 1}
					return from.Open(ctx, n.Nodes[0].Contact, transport.Ask{Body: q.Encode(), Class: transport.Client, Expect: 10_000})
				}

				ctx, stop := context.WithCancel(t.Context())
				var others sync.WaitGroup
				defer others.Wait()
				defer stop()
				for host := range c.hosts {
					e := transport.New(n.Socket(), transport.Config{DownloadLimit: c.speed})
					defer e.Close()
					for call := range c.calls {
						others.Go(func() {
							for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
								_, _ = io.Copy(io.Discard, open(ctx, e, uint64(2+(host+call)%2)))
							}
						})
					}
				}
				time.Sleep(20 * time.Second)

				for _, block := range []uint64{2, 2, 2, 2, 2, 3} {
					client, began := transport.New(n.Socket(), transport.Config{}), time.Now()
					defer client.Close()
					reply, err := open(ctx, client, block).Finish()
					items, _ := n.Chain.Items(ctx, block)
					if err != nil || !bytes.Contains(reply.Body, items[0].Parts[0].Data) {
						t.Fatalf("block %d: got %d bytes, and error %v", block, len(reply.Body), err)
					}
					if took := time.Since(began); block == 2 && took > 500*time.Millisecond {
						t.Errorf("a usual read took %v of simulated time", took)
					} else if c.calls == 1 && took > 3*time.Second { // the others wait for each other, and ask again for what is only late
						t.Errorf("the long read took %v, on a line that needs 1.3 s", took)
					}
					time.Sleep(time.Second)
				}
			})
		})
	}
}
