package census_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// Seven of eight peers come back with disks from when each of two shards had 200 bundles, and nobody can pull.
func TestBundlesThatOnePeerHasAreOneCopy(t *testing.T) {
	for name, c := range map[string]struct {
		more      uint64
		positions bool
	}{"75 more": {150, true}, "one more": {2, true}, "from peers that give no positions": {150, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			refuse := func(_ *peertest.Node, cfg *peer.Config) {
				cfg.Wrap = func(honest transport.Handler) transport.Handler {
					return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
						if wire.Type(req.Body[0]) == holdings.TypePull {
							return transport.Response{}
						}
						if q, err := holdings.ParseSummaryRequest(req.Body); err == nil && !c.positions {
							q.Positions = false
							req.Body = q.Append(nil)
						}
						return honest.Serve(ctx, req)
					})
				}
			}
			synctest.Test(t, func(t *testing.T) {
				n := peertest.New(t, peertest.Options{Seed: 3, Peers: 8, ShardBits: 1, Blocks: 400, BundleSize: 400, Locators: 1, Configure: refuse})
				var old []*disktest.Mem
				for _, node := range n.Nodes {
					old = append(old, node.Disk.Clone())
				}
				n.Chain.Grow(int(c.more))
				if err := n.Publish(t.Context(), 401, 400+c.more); err != nil {
					t.Fatal(err)
				}
				n.Kill(n.Nodes[1:]...)
				for i, node := range n.Nodes[1:] {
					node.Disk = old[1+i]
					n.Start(node)
				}
				time.Sleep(4 * time.Minute)
				if got, text := take(t, newTaker(t, n)); !slices.Equal(got.Copies, []int{0, 2}) || !slices.Equal(got.Scarce, []item.Shard{0, 1}) || len(got.Lost) > 0 {
					t.Errorf("census: %s", text)
				}
				if got := n.Nodes[0].Peer.Stats().Repair.FewestCopies; got != 1 {
					t.Errorf("the holder counts %d copies", got)
				}
			})
		})
	}
}

// Blocks 401 and 402 are stored nowhere. One peer, which passes most audits, claims them.
func TestAClaimedBundleCountsOnlyIfItComes(t *testing.T) {
	const sharding = item.Sharding(1)
	boast := func(node *peertest.Node, cfg *peer.Config) {
		cfg.Wrap = func(honest transport.Handler) transport.Handler {
			return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
				resp := honest.Serve(ctx, req)
				if q, _ := holdings.ParseSummaryRequest(req.Body); node.Index == 0 && q.Positions && q.Below == 404 {
					s, _ := holdings.ParseSummary(resp.Body, sharding)
					for i, c := range s.Claims {
						all, _ := holdings.Expected(item.Bundle, sharding, c.Shard, q.Below)
						s.Claims[i].Contents[0].Count, s.Claims[i].Positions = int(all.Len()), holdings.Positions{{all}}
					}
					resp.Body = s.Append(nil)
				}
				return resp
			})
		}
	}
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 4, Peers: 8, ShardBits: uint8(sharding), Blocks: 400, BundleSize: 400, Locators: 1, Configure: boast})
		n.Chain.Grow(3)
		if err := n.Publish(t.Context(), 403, 403); err != nil {
			t.Fatal(err)
		}
		time.Sleep(4 * time.Minute)
		if got, text := take(t, newTaker(t, n)); !strings.Contains(text, "Lost blocks 2: 401-402") || !slices.Equal(got.Copies, []int{7: 2}) {
			t.Errorf("census: %s", text)
		}
		if got := n.Nodes[1].Peer.Stats().Repair.FewestCopies; got < 7 {
			t.Errorf("a holder counts %d copies", got)
		}
	})
}
