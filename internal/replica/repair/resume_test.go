package repair_test

import (
	"context"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/blockset"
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
	t.Parallel()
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

// A lostEnd is the end of a reply, at which its call is reset.
type lostEnd int

func (u lostEnd) Len() int             { return int(u) }
func (lostEnd) Memory() int            { return 0 }
func (lostEnd) Fill([]byte, int) error { return io.ErrUnexpectedEOF }

func TestALongBlockIsRescuedFromAHolderThatResetsItsReplies(t *testing.T) {
	const most = 700_000
	breaking := func(cfg *peer.Config) {
		slowUplink(cfg)
		cfg.Wrap = func(h transport.Handler) transport.Handler {
			return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
				resp := h.Serve(ctx, req)
				if len(resp.Body) > most && resp.Rest == nil {
					resp.Body, resp.Rest = resp.Body[:most], lostEnd(len(resp.Body)-most)
				}
				return resp
			})
		}
	}
	replaceHolders(t, 2_500_000, 1, breaking, asItIs, func(t *testing.T, n *peertest.Network) {
		n.Kill(n.Live()[2:]...)
		t.Log(n.AwaitCopies(2, 4*time.Minute))
	})
}

func TestALongBlockWithPlentyOfCopiesHoldsUpNoLastCopy(t *testing.T) {
	var first sync.Once // slow holders fail audits, and the block would not have plenty
	oneSlow := func(cfg *peer.Config) { first.Do(func() { slowUplink(cfg) }) }
	replaceHolders(t, 3_000_000, item.Copies, oneSlow, asItIs, func(t *testing.T, n *peertest.Network) {
		e := transport.New(n.Socket(), transport.Config{})
		defer e.Close()
		pull := func(block uint64) *transport.Stream {
			q := holdings.Pull{Shard: n.Sharding.Of(item.BundleKey(block)), Kind: item.Bundle, Blocks: blockset.Set{{From: block, To: block + 1}}}
			return e.Open(t.Context(), n.Nodes[0].Contact, transport.Ask{Body: q.Append(nil), Buffer: transport.MaxReply})
		}
		long := pull(n.Chain.Size() - 1)
		defer long.Close()
		if _, err := io.CopyN(io.Discard, long, 20_000); err != nil {
			t.Fatal(err)
		}
		n.Kill(n.Nodes[1:]...)
		time.Sleep(rescueTime)
		if _, err := pull(4).Finish(); err != nil {
			t.Errorf("a pull of a last copy gives %v", err)
		}
	})
}
