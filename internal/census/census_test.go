package census_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/census"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/lab/dishonest"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/transport"
)

// observe runs a test on 24 peers and 64 blocks. Peers 10 and 11 fake their copies.
func observe(t *testing.T, test func(*testing.T, *peertest.Network, *census.Taker)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 1, ShardBits: 4, Blocks: 64, Locators: 12, Configure: func(node *peertest.Node, cfg *peer.Config) {
			if behaviour, ok := map[int]workload.Behaviour{10: workload.Forget, 11: workload.Junk}[node.Index]; ok {
				node.Dishonest = true
				dishonest.Infect(cfg, dishonest.Config{Behaviour: behaviour}).SetLying(true)
			}
		}})
		time.Sleep(time.Minute)
		endpoint := transport.New(n.Socket(), transport.Config{})
		defer endpoint.Close()
		taker := census.New(n.Root, endpoint, n.Chain)
		defer taker.Close()
		test(t, n, taker)
	})
}

func take(t *testing.T, taker *census.Taker) (*census.Census, string) {
	t.Helper()
	c, err := taker.Take(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	var text strings.Builder
	if err := c.Print(&text); err != nil {
		t.Fatal(err)
	}
	return c, strings.Join(strings.Fields(text.String()), " ")
}

func TestAWholeNetwork(t *testing.T) {
	observe(t, func(t *testing.T, n *peertest.Network, taker *census.Taker) {
		c, text := take(t, taker)
		for _, want := range []string{"Peers 24 on 24 hosts; 2 failed", "Newest final block 64", "Stored blocks 1-64", "Lost blocks none", "locators none"} {
			if !strings.Contains(text, want) {
				t.Errorf("%q lacks %q", text, want)
			}
		}
		holders, want := n.Sweep(), make([]int, len(c.Copies))
		for block := range uint64(16) { // one in each shard
			want[len(holders[item.BundleKey(block+1)])]++
		}
		if !slices.Equal(c.Copies, want) {
			t.Errorf("shards by copies = %v, and on the disks %v", c.Copies, want)
		}
	})
}

func TestHoldersAreThoseThatProveIt(t *testing.T) {
	observe(t, func(t *testing.T, n *peertest.Network, taker *census.Taker) {
		onDisk := n.Sweep()
		for _, block := range []uint64{1, 2, 3, 4, 999} {
			key := item.BundleKey(block)
			var want []transport.Contact
			for _, node := range n.Nearest(key) {
				if slices.Contains(onDisk[key], node) {
					want = append(want, node.Contact)
				}
			}
			if got, err := taker.Holders(t.Context(), key); err != nil || !slices.Equal(got, want) {
				t.Errorf("block %d: %v, %v; want %v", block, got, err, want)
			}
		}
	})
}

func TestLossesAreReported(t *testing.T) {
	observe(t, func(t *testing.T, n *peertest.Network, taker *census.Taker) {
		n.Kill(n.Sweep()[item.BundleKey(30)]...)
		c, text := take(t, taker)
		holders := n.Sweep()
		for block := c.Stored.First; block <= c.Stored.Last; block++ {
			reported := slices.ContainsFunc(c.Lost, func(s census.Span) bool { return s.First <= block && block <= s.Last })
			if lost := len(holders[item.BundleKey(block)]) == 0; reported != lost {
				t.Errorf("block %d: reported %v, lost %v", block, reported, lost)
			}
		}
		if !slices.Contains(c.LostLocators, n.Sharding.Of(item.BundleKey(30))) || c.Copies[0] != len(c.LostLocators) {
			t.Errorf("census: %s", text)
		}

		n.Kill(n.Live()...)
		if _, err := taker.Take(t.Context()); !errors.Is(err, census.ErrNoPeers) {
			t.Errorf("with no peers, Take = %v", err)
		}
		if _, err := taker.Holders(t.Context(), item.BundleKey(1)); !errors.Is(err, census.ErrNoPeers) {
			t.Errorf("with no peers, Holders = %v", err)
		}
	})
}
