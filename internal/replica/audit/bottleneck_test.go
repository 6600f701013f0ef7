package audit_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/audit"
	"github.com/larchain/tracewell/internal/storage/store"
)

// Ten auditors ask for far more than their shared line carries. If their breakers
// let audits by, as they do clients' reads, its queue of a second stays full.
func TestAuditsGiveWayOnASharedLine(t *testing.T) {
	const auditors, atOnce, size = 10, 8, 100_000
	for name, whole := range map[string]bool{"whole reads": true, "spot checks": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				var givenAway atomic.Int64
				n := peertest.New(t, peertest.Options{Seed: 1, Peers: item.Copies, ShardBits: 1, Blocks: 1, BundleSize: size, Configure: func(_ *peertest.Node, cfg *peer.Config) {
					cfg.Wrap = func(h transport.Handler) transport.Handler {
						return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
							if read, err := wire.DecodeRead(req.Body); err == nil && !read.Upkeep && !read.ForCache && req.Class != transport.Client {
								givenAway.Add(1)
							}
							return h.Serve(ctx, req)
						})
					}
				}})
				entry := store.Entry{Key: item.BundleKey(1), Size: size}
				spot := drawSpot(t, n, entry.Key)
				n.Sim.SetModel(netsim.Uniform{Path: netsim.Path{Delay: 20 * time.Millisecond}})
				n.Sim.Narrow(4*netsim.Mbit, time.Second)

				var pings, late atomic.Int64
				var tasks sync.WaitGroup
				t.Cleanup(tasks.Wait)
				repeat := func(first int, call func(holder transport.Contact)) {
					tasks.Go(func() {
						for i := first; beat.Sleep(t.Context(), 300*time.Millisecond) == nil; i++ {
							call(n.Nodes[i%len(n.Nodes)].Contact)
						}
					})
				}
				silent := transport.HandlerFunc(func(context.Context, transport.Request) transport.Response { return transport.Response{} })
				for i := range auditors {
					e := transport.New(n.Socket(), transport.Config{Handler: silent}) // a light client has no breaker
					f := fetch.New(fetch.Config{Root: n.Root, Endpoint: e, Verifier: n.Chain})
					t.Cleanup(func() {
						f.Close()
						e.Close()
					})
					for first := range atOnce {
						repeat(first, func(holder transport.Contact) {
							if whole {
								_ = audit.Asker{}.Read(t.Context(), f, holder, entry)
							} else {
								_ = spot.Check(t.Context(), e, holder)
							}
						})
					}
					repeat(i, func(holder transport.Contact) {
						began := time.Now()
						if err := routing.Ping(t.Context(), e, holder); err != nil || time.Since(began) > 800*time.Millisecond {
							late.Add(1)
						}
						pings.Add(1)
					})
				}
				time.Sleep(30 * time.Second)
				pings.Store(0)
				late.Store(0)
				time.Sleep(time.Minute)
				if t.Logf("%d of %d pings met a full queue", late.Load(), pings.Load()); late.Load() > pings.Load()/3 {
					t.Fail()
				}
				if givenAway.Load() > 0 {
					t.Errorf("%d audits gave themselves away by their class", givenAway.Load())
				}
			})
		})
	}
}

func drawSpot(t *testing.T, n *peertest.Network, key item.Key) audit.Spot {
	t.Helper()
	log := history.NewLog(n.Root)
	if err := log.Pull(t.Context(), n.Chain); err != nil {
		t.Fatal(err)
	}
	rec, err := openStore(t, n, &peertest.Node{Disk: n.Nodes[0].Disk.Clone()}).Get(key)
	if err != nil {
		t.Fatal(err)
	}
	spot, err := audit.DrawSpot(log, rec)
	if err != nil {
		t.Fatal(err)
	}
	return spot
}
