package repair_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// replaceHolders stores a long block on eight peers, and replaces all but the first few. Those have one setting by then, and the newcomers another.
func replaceHolders(t *testing.T, size, left int, old, fresh func(*peer.Config), test func(*testing.T, *peertest.Network)) {
	t.Helper()
	set := asItIs
	o := peertest.Options{Seed: 91, Peers: item.Copies, ShardBits: 2, Blocks: 8, BundleSize: 2000, Locators: 1}
	o.Configure = func(_ *peertest.Node, cfg *peer.Config) { set(cfg) }
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		long := n.Chain.Size()
		n.Chain.BundleSize = func(block uint64) int {
			if block == long {
				return size
			}
			return o.BundleSize
		}
		addBlocks(t, n, 1)
		n.AwaitCopies(item.Copies, 2*time.Minute)
		set = old
		n.Kill(n.Nodes[:left]...)
		n.Start(n.Nodes[:left]...)
		time.Sleep(time.Minute)
		n.Kill(n.Nodes[left:]...)
		set = fresh
		for range item.Copies - left {
			n.Join()
		}
		test(t, n)
	})
}

func asItIs(*peer.Config)           {}
func slowUplink(cfg *peer.Config)   { cfg.UploadLimit = 200 * kbit }
func slowDownlink(cfg *peer.Config) { cfg.DownloadLimit = 400 * kbit }

// hiccup cuts the first peer off for 6 s in each of so many minutes, until it is stopped.
func hiccup(ctx context.Context, n *peertest.Network, minutes int) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	first := slices.Clone(n.Nodes[:1])
	var line sync.WaitGroup
	line.Go(func() {
		for ; minutes > 0 && beat.Sleep(ctx, 54*time.Second) == nil; minutes-- {
			n.Partition(first)
			time.Sleep(6 * time.Second)
			n.Sim.Heal()
		}
	})
	return func() {
		cancel()
		line.Wait()
	}
}

func TestALongBlockIsCopiedFromSlowHolders(t *testing.T) {
	replaceHolders(t, 2_500_000, 7, slowUplink, asItIs, func(t *testing.T, n *peertest.Network) {
		t.Log(n.AwaitCopies(item.Copies, 5*time.Minute))
	})
}

func TestALongBlockIsCopiedToASlowNewcomer(t *testing.T) {
	replaceHolders(t, 2_500_000, 7, asItIs, slowDownlink, func(t *testing.T, n *peertest.Network) {
		t.Log(n.AwaitCopies(item.Copies, 5*time.Minute))
	})
}

func TestALongBlockIsRescuedOverALineThatDropsOut(t *testing.T) {
	for name, size := range map[string]int{"in two tries": 2_500_000, "in eight": 10_000_000} {
		t.Run(name, func(t *testing.T) {
			replaceHolders(t, size, 1, slowUplink, asItIs, func(t *testing.T, n *peertest.Network) {
				defer hiccup(t.Context(), n, 60)()
				lineTime := time.Duration(size/(200*kbit)) * time.Second
				t.Log(n.AwaitCopies(item.Copies, 100*time.Second+2*lineTime))
			})
		})
	}
}

// The holder gives up a reply after 3 s, and so resets a puller that has not given up itself.
func TestALongBlockIsRescuedOverALineThatResetsItsPulls(t *testing.T) {
	replaceHolders(t, 2_500_000, 1, slowUplink, asItIs, func(t *testing.T, n *peertest.Network) {
		n.Kill(n.Live()[2:]...)
		for range 16 {
			time.Sleep(25 * time.Second)
			n.Partition(n.Nodes[:1])
			time.Sleep(4 * time.Second)
			n.Sim.Heal()
		}
		n.AwaitCopies(2, time.Second)
	})
}

func TestALongBlockIsRescuedFromAHolderThatTakesNoBookmarks(t *testing.T) {
	refuse := func(cfg *peer.Config) {
		slowUplink(cfg)
		cfg.Wrap = func(h transport.Handler) transport.Handler {
			return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
				if pull, err := holdings.ParsePull(req.Body); err == nil && pull.Bookmarks != nil {
					return transport.Response{}
				}
				return h.Serve(ctx, req)
			})
		}
	}
	replaceHolders(t, 2_500_000, 1, refuse, asItIs, func(t *testing.T, n *peertest.Network) {
		n.Kill(n.Live()[2:]...)
		defer hiccup(t.Context(), n, 1)()
		t.Log(n.AwaitCopies(2, 8*time.Minute))
	})
}

// The first peer alone answers pulls: one of the long block, and after the deaths those of the other shards.
func TestALongBlockWithPlentyOfCopiesHoldsUpNoLastCopy(t *testing.T) {
	const longShard = 2
	var began, stranded atomic.Bool
	peers := 0
	choosy := func(cfg *peer.Config) {
		slowUplink(cfg)
		peers++
		first := peers == 1
		cfg.Wrap = func(h transport.Handler) transport.Handler {
			return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
				pull, err := holdings.ParsePull(req.Body)
				if err == nil && (!first || stranded.Load() == (pull.Shard == longShard)) {
					return transport.Response{}
				}
				resp := h.Serve(ctx, req)
				began.CompareAndSwap(false, err == nil && resp.Len() > holdings.PullSize)
				return resp
			})
		}
	}
	replaceHolders(t, 10_000_000, 7, choosy, asItIs, func(t *testing.T, n *peertest.Network) {
		for waited := 0; !began.Load(); waited++ {
			if time.Sleep(time.Second); waited > 300 {
				t.Fatal("the long block is never pulled")
			}
		}
		n.Kill(n.Nodes[1:7]...)
		stranded.Store(true)
		n.Join()
		awaitHolders(t, n, []item.Key{item.BundleKey(4)}, 2, 2*time.Minute)
	})
}
