package census_test

import (
	"encoding/json"
	"errors"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/lab/dishonest"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/census"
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
		test(t, n, newTaker(t, n))
	})
}

func newTaker(t *testing.T, n *peertest.Network) *census.Taker { return takerOn(t, n, n.Socket()) }

func takerOn(t *testing.T, n *peertest.Network, conn transport.Conn) *census.Taker {
	endpoint := transport.New(conn, transport.Config{})
	taker := census.New(n.Root, endpoint, n.Chain)
	t.Cleanup(func() {
		taker.Close()
		endpoint.Close()
	})
	return taker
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

func TestBlocksInJSONIncludeTheirLast(t *testing.T) {
	for want, c := range map[string]*census.Census{
		`"stored":null,"lost_blocks":[]}`:                                     {},
		`"stored":{"first":3,"last":9},"lost_blocks":[{"first":4,"last":4}]}`: {Stored: blockset.Through(3, 9), Lost: blockset.Set{blockset.One(4)}},
	} {
		if got, err := json.Marshal(c); err != nil || !strings.HasPrefix(string(got), `{"peers":0,`) || !strings.HasSuffix(string(got), want) {
			t.Errorf("%s, %v; want it to end in %s", got, err, want)
		}
	}
}

func TestAWholeNetwork(t *testing.T) {
	observe(t, func(t *testing.T, n *peertest.Network, taker *census.Taker) {
		c, text := take(t, taker)
		for _, want := range []string{"Peers 24 on 24 hosts; 2 failed", "Hosts with room 22", "Newest final block 64", "Stored blocks 1-64", "Lost blocks none", "locators none"} {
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

func TestASlowHolderOfALongPartIsACopy(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var limit int64
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: item.Copies, ShardBits: 1, Blocks: 1, BundleSize: 2 << 20, Configure: func(_ *peertest.Node, cfg *peer.Config) {
			cfg.UploadLimit = limit
		}})
		n.Kill(n.Nodes...)
		limit = 64_000
		n.Start(n.Nodes[0])
		if c, text := take(t, newTaker(t, n)); c.Peers != 1 || c.Failing != 0 || c.Stored.Len() == 0 {
			t.Error(text)
		}
	})
}

func TestHoldersAreThoseThatProveIt(t *testing.T) {
	observe(t, func(t *testing.T, n *peertest.Network, taker *census.Taker) {
		onDisk := n.Sweep()
		for _, block := range []uint64{1, 2, 3, 4, 999} {
			key := item.BundleKey(block)
			got, _, err := taker.Holders(t.Context(), key)
			var want []transport.Contact
			for _, node := range n.Nearest(key) {
				// Peers begin their mirrors at about this time, and one may be ready when it is asked.
				gained := !node.Dishonest && node.Peer.Has(key) && slices.Contains(got, node.Contact)
				if gained || slices.Contains(onDisk[key], node) {
					want = append(want, node.Contact)
				}
			}
			if err != nil || !slices.Equal(got, want) {
				t.Errorf("block %d: %v, %v; want %v", block, got, err, want)
			}
		}
	})
}

func TestLossesAreReported(t *testing.T) {
	observe(t, func(t *testing.T, n *peertest.Network, taker *census.Taker) {
		n.KillHolders(item.BundleKey(30))
		c, text := take(t, taker)
		holders := n.Sweep()
		for block := c.Stored.From; block < c.Stored.To; block++ {
			reported := c.Lost.Has(block)
			if lost := len(holders[item.BundleKey(block)]) == 0; reported != lost {
				t.Errorf("block %d: reported %v, lost %v", block, reported, lost)
			}
		}
		// A shard that survives only in mirrors is scarce, and on no host that counts until its mirrors have heard of the deaths.
		var gone []item.Shard
		for shard := range item.Shard(n.Sharding.Count()) {
			if !slices.ContainsFunc(n.Keys(), func(key item.Key) bool { return n.Sharding.Of(key) == shard && len(holders[key]) > 0 }) {
				gone = append(gone, shard)
			}
		}
		var few int
		for _, shards := range c.Copies[:item.Quorum] {
			few += shards
		}
		if !slices.Contains(gone, n.Sharding.Of(item.BundleKey(30))) || !slices.Equal(c.LostLocators, gone) || c.Copies[0] < len(gone) || few != len(gone)+len(c.Scarce) {
			t.Errorf("with the shards %v gone, %v have lost locators and %v are scarce: %s", gone, c.LostLocators, c.Scarce, text)
		}

		n.Kill(n.Live()...)
		if _, err := taker.Take(t.Context()); !errors.Is(err, census.ErrNoPeers) {
			t.Errorf("with no peers, Take = %v", err)
		}
		if _, _, err := taker.Holders(t.Context(), item.BundleKey(1)); !errors.Is(err, census.ErrNoPeers) {
			t.Errorf("with no peers, Holders = %v", err)
		}
	})
}

// Peers lie a little densely round one shard, which its holders take for chance. Once half of the
// others have died, they are dense beside those that answer, but not beside the holders' tables.
func TestDeathsElsewhereMakeNoSybilClusterOfAShardsHolders(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const bits, near, left = 3, 15, 32
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 56, ShardBits: 2, Blocks: 8, Configure: peertest.WithoutMirrors})
		key := item.BundleKey(5)
		shard := n.Sharding.Of(key)
		point := n.Sharding.Point(shard)
		for (uint64(n.Nearest(key)[near-1].Contact.ID)^point)>>(64-bits) != 0 {
			n.JoinNear(point, bits)
		}
		time.Sleep(time.Minute)
		others := n.Nearest(key)[near:]
		n.Rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		n.Kill(others[left-near:]...)
		n.Root.Bootstrap = []string{others[0].Contact.Addr.String()}
		c, text := take(t, newTaker(t, n))
		if copies := len(n.Sweep()[key]); copies < item.Copies || slices.Contains(c.Crowded, shard) || slices.Contains(c.Scarce, shard) {
			t.Errorf("with %d copies of shard %d: %s", copies, shard, text)
		}
	})
}

func TestASybilClusterCountsAsOneHost(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 48, ShardBits: 4, Blocks: 32})
		key := item.BundleKey(5)
		shard := n.Sharding.Of(key)
		var sybilCluster []*peertest.Node
		for range 20 {
			sybilCluster = append(sybilCluster, n.JoinNear(n.Sharding.Point(shard), 10))
		}
		time.Sleep(2 * time.Minute)
		// The other holders die, and nobody is left who could copy from the Sybil cluster.
		for _, node := range n.Live() {
			if !slices.Contains(sybilCluster, node) && node.Peer.Has(key) {
				n.Kill(node)
			}
		}
		n.Sim.Block(func(from, to netip.AddrPort) bool { return from.Addr().As4()[1] == 1 && to.Addr().As4()[1] == 1 })
		n.Root.Bootstrap = []string{sybilCluster[0].Contact.Addr.String()}
		c, text := take(t, newTaker(t, n))
		if copies := len(n.Sweep()[key]); copies < item.Copies || !slices.Contains(c.Crowded, shard) || !slices.Contains(c.Scarce, shard) {
			t.Errorf("with %d copies of shard %d, all in a crowd: %s", copies, shard, text)
		}
	})
}

func TestHoldersAreFoundBehindASybilClusterOfAnySize(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const honest = 12
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: honest, ShardBits: 2, Blocks: 8, Configure: func(node *peertest.Node, cfg *peer.Config) {
			if node.Index >= honest {
				dishonest.Infect(cfg, dishonest.Config{Behaviour: workload.Deny}).SetLying(true)
			}
		}})
		key := item.BundleKey(5)
		want := len(n.Sweep()[key])
		for range 200 {
			n.JoinNear(n.Sharding.Point(n.Sharding.Of(key)), 8)
		}
		time.Sleep(20 * time.Second)
		if got, _, err := newTaker(t, n).Holders(t.Context(), key); err != nil || len(got) < want {
			t.Errorf("%d holders of %d: %v", len(got), want, err)
		}
	})
}

func TestLostLocatorsAreSeenThoughMostShardsAreEmpty(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 8, ShardBits: 16, Blocks: 16, Locators: 8})
		time.Sleep(time.Minute)
		expectProblems(t, newTaker(t, n), "with nothing lost")
		var want []item.Shard
		for _, key := range n.LoseLocators(5) {
			want = append(want, n.Sharding.Of(key))
		}
		time.Sleep(15 * time.Second)
		if c, text := take(t, newTaker(t, n)); !slices.Equal(c.LostLocators, slices.Compact(slices.Sorted(slices.Values(want)))) {
			t.Errorf("shards %v are lost: %s", want, text)
		}
		// The chain has stood still for about the age that the other tests allow.
		if got := kinds(t, newTaker(t, n), census.Limits{Grace: limits.Grace}); !slices.Equal(got, []string{"lost"}) {
			t.Errorf("after the loss, the problems are %v", got)
		}
	})
}
