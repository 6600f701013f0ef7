package census_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/census"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

var limits = census.Limits{MaxAge: 2 * time.Minute, Grace: 30 * time.Second}

// kinds checks a network, and returns the kinds of its problems.
func kinds(t *testing.T, taker *census.Taker, l census.Limits) (found []string) {
	t.Helper()
	l.NoIndex = true // these networks have none
	c, err := taker.Check(t.Context(), l)
	if err != nil {
		t.Fatal(err)
	}
	for _, p := range c.Problems {
		found = append(found, p.Kind)
	}
	return slices.Compact(found)
}

func expectProblems(t *testing.T, taker *census.Taker, when string, want ...string) {
	t.Helper()
	if got := kinds(t, taker, limits); !slices.Equal(got, want) {
		t.Errorf("%s, the problems are %v, want %v", when, got, want)
	}
}

// follow runs a bridge on a chain that grows, until the returned function kills the bridge.
func follow(t *testing.T, n *peertest.Network, from uint64) (kill func()) {
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	b := n.Bridge(from, 0)
	go func() {
		defer close(done)
		_ = b.Run(ctx) // it ends only with ctx
	}()
	go func() {
		for ctx.Err() == nil {
			n.Chain.Grow(1)
			select {
			case <-time.After(12 * time.Second):
			case <-ctx.Done():
			}
		}
	}()
	return func() {
		cancel()
		<-done
	}
}

func TestCheckPassesWhileABridgeFollowsAndFailsOnceItIsDead(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 10, ShardBits: 2, Blocks: 8})
		taker, kill := newTaker(t, n), follow(t, n, 9)
		for range 8 {
			time.Sleep(25*time.Second + 500*time.Millisecond)
			expectProblems(t, taker, "with a bridge")
		}
		kill()
		time.Sleep(limits.MaxAge + time.Minute)
		// Peers that restart have forgotten how long it has been.
		restarted := n.Some(4)
		n.Kill(restarted...)
		n.Start(restarted...)
		time.Sleep(10 * time.Second)
		expectProblems(t, taker, "with the bridge dead", "stale")
	})
}

func TestAStaleChainIsStaleAfterEveryPeerRestarts(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 10, ShardBits: 2, Blocks: 8})
		taker, kill := newTaker(t, n), follow(t, n, 9)
		time.Sleep(time.Minute)
		kill()
		time.Sleep(limits.MaxAge + time.Minute)
		expectProblems(t, taker, "with the bridge dead", "stale")
		n.Kill(n.Nodes...)
		n.Start(n.Nodes...)
		time.Sleep(time.Minute)
		expectProblems(t, taker, "after the restart", "stale")
	})
}

// restartWithout restarts every peer without its journal, and its files whose names have some prefixes.
func restartWithout(t *testing.T, n *peertest.Network, prefixes ...string) {
	t.Helper()
	n.Kill(n.Nodes...)
	for _, node := range n.Nodes {
		files, err := disk.List(node.Disk)
		for name := range files {
			if slices.ContainsFunc(append(prefixes, "journal"), func(p string) bool { return strings.HasPrefix(name, p) }) {
				err = errors.Join(err, node.Disk.Remove(name))
			}
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	n.Start(n.Nodes...)
	time.Sleep(time.Minute)
}

func TestCheckFailsOnBlocksLostAtTheLowEndButNotOnALateStart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 10, ShardBits: 6, Blocks: 1, Locators: 12})
		restartWithout(t, n, "bundles", "locators")
		n.Chain.Grow(11)
		if err := n.Publish(t.Context(), 4, 12); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		expectProblems(t, newTaker(t, n), "with a backfill stopped at block 4", "stale")
		if got := kinds(t, newTaker(t, n), census.Limits{From: 4}); len(got) > 0 {
			t.Errorf("in a network that is meant to begin at block 4, the problems are %v", got)
		}

		file := func(block uint64) string { return fmt.Sprintf("bundles-%06x.", n.Sharding.Of(item.BundleKey(block))) }
		restartWithout(t, n, file(4), file(5))
		taker := newTaker(t, n)
		if c, _ := take(t, taker); c.Lost.String() != "4-5" {
			t.Errorf("the lost blocks are %v, and the stored %v", c.Lost, c.Stored)
		}
		if got := kinds(t, taker, census.Limits{Grace: limits.Grace}); !slices.Contains(got, "lost") {
			t.Errorf("the problems are %v", got)
		}
	})
}

func TestCheckFailsOnAFullNetwork(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 8, ShardBits: 2, Blocks: 4, BundleSize: 200_000, Configure: func(_ *peertest.Node, cfg *peer.Config) {
			cfg.Capacity = 8 << 20
		}})
		taker := newTaker(t, n)
		expectProblems(t, taker, "with room")
		n.Chain.Grow(60)
		defer follow(t, n, 5)()
		time.Sleep(time.Minute)
		// The blocks that did not fit are stale, or if a newer one has been stored, lost.
		got := kinds(t, taker, limits)
		if !slices.Contains(got, "full") || !slices.Contains(got, "stale") && !slices.Contains(got, "lost") {
			t.Errorf("the problems are %v", got)
		}
	})
}

func TestCheckFailsOnWhatRepairDoesNotMend(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 1, ShardBits: 4, Blocks: 64})
		taker, key := newTaker(t, n), item.BundleKey(30)
		n.KillHolders(key)
		n.Root.Bootstrap = []string{n.Live()[0].Contact.Addr.String()}
		if got := kinds(t, taker, limits); !slices.Contains(got, "lost") {
			t.Errorf("with a shard gone, the problems are %v", got)
		}

		small := peertest.New(t, peertest.Options{Seed: 2, Peers: 8, ShardBits: 2, Blocks: 8})
		small.Kill(small.Some(4)...)
		expectProblems(t, newTaker(t, small), "with four peers left", "scarce", "full")
	})
}

func FuzzDecodeVitals(f *testing.F) {
	f.Add(census.Vitals{Quiet: time.Hour, Free: 1 << 40, Visited: true, Restarted: true}.Encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		if v, err := census.DecodeVitals(body); err == nil && (v.Quiet < 0 || v.Free < 0 || !bytes.Equal(v.Encode(), body)) {
			t.Errorf("%x decodes as %+v", body, v)
		}
	})
}

// Each peer has megabytes free, but under the share of its capacity that it keeps so.
func TestCheckFailsOnAFullNetworkOfLargePeers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const capacity = 150 << 20
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: item.Quorum, ShardBits: 2, Blocks: 4, Configure: func(_ *peertest.Node, cfg *peer.Config) {
			cfg.Capacity = capacity
		}})
		expectProblems(t, newTaker(t, n), "with room")
		node := n.Nodes[0]
		ballast := make([]byte, node.Peer.Stats().Store.Free-capacity*3/100)
		n.Kill(node)
		if err := disk.Replace(node.Disk, "ballast", ballast); err != nil {
			t.Fatal(err)
		}
		n.Start(node)
		time.Sleep(20 * time.Second)
		if got := kinds(t, newTaker(t, n), limits); !slices.Contains(got, "full") {
			t.Errorf("with %d bytes free, the problems are %v", node.Peer.Stats().Store.Free, got)
		}
	})
}

// claimingRoom has each peer report some room, in place of its own.
func claimingRoom(free func(*peertest.Node) int64) func(*peertest.Node, *peer.Config) {
	return func(node *peertest.Node, cfg *peer.Config) {
		cfg.Wrap = func(honest transport.Handler) transport.Handler {
			return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
				if wire.Type(req.Body[0]) == census.TypeVitals {
					return transport.Response{Body: census.Vitals{Free: free(node)}.Encode()}
				}
				return honest.Serve(ctx, req)
			})
		}
	}
}

func TestTheRoomOfPeersPastTheirHostsBoundHidesNoFullNetwork(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var table *routing.Table
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 15, PeersPerHost: 3, HostBound: 2, ShardBits: 2, Blocks: 4, Configure: claimingRoom(func(node *peertest.Node) int64 {
			if table == nil || table.Counts(node.Contact) { // the bridge asks too
				return 0
			}
			return 1 << 30
		})})
		table = routing.NewTable(0, n.Root.Hosts)
		for _, node := range n.Nodes {
			table.Add(node.Contact)
		}
		expectProblems(t, newTaker(t, n), "with room only where no bridge stores", "full")
	})
}

// fullButForLiars returns a network in which five of twelve hosts claim room.
func fullButForLiars(t *testing.T) *peertest.Network {
	return peertest.New(t, peertest.Options{Seed: 1, Peers: 12, ShardBits: 2, Blocks: 4, Configure: claimingRoom(func(node *peertest.Node) int64 {
		return int64(max(item.Quorum-node.Index, 0)) << 30
	})})
}

func TestFalseRoomHidesNoFullNetworkOnceABlockIsMissing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := fullButForLiars(t)
		n.Chain.Grow(2)
		if err := n.Publish(t.Context(), 5, 5); err != nil {
			t.Fatal(err)
		}
		expectProblems(t, newTaker(t, n), "with block 6 unstored", "stale", "full")
	})
}

// backUp returns a function that puts every peer back to now.
func backUp(n *peertest.Network) (restore func()) {
	var copies []*disktest.Mem
	for _, node := range n.Nodes {
		copies = append(copies, node.Disk.Clone())
	}
	return func() {
		n.Kill(n.Nodes...)
		for i, node := range n.Nodes {
			node.Disk = copies[i]
		}
		n.Start(n.Nodes...)
		time.Sleep(20 * time.Second)
	}
}

func TestACheckOfRestoredPeersCannotTellUntilABridgeHasRun(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 8, ShardBits: 2, Blocks: 8})
		expect := func(when string, want error, withSource ...string) {
			t.Helper()
			l := census.Limits{NoIndex: true, Grace: time.Second}
			if c, err := newTaker(t, n).Check(t.Context(), l); !errors.Is(err, want) || err == nil && len(c.Problems) > 0 {
				t.Errorf("%s: %+v, %v", when, c, err)
			}
			if l.Final = 13; !slices.Equal(kinds(t, newTaker(t, n), l), withSource) {
				t.Errorf("%s, a check that knows the chain's length does not find just %v", when, withSource)
			}
		}
		restart := func(nodes ...*peertest.Node) {
			n.Kill(nodes...)
			n.Start(nodes...)
			time.Sleep(20 * time.Second)
		}
		restore := backUp(n)
		n.Chain.Grow(4)
		if err := n.Publish(t.Context(), 9, 12); err != nil {
			t.Fatal(err)
		}
		expect("after a backfill", nil)
		restart(n.Nodes[:5]...)
		expect("after most have restarted", nil)
		restart(n.Nodes...)
		expect("after a restart", census.ErrUnclear)
		restore()
		expect("after a restore", census.ErrUnclear, "stale")
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_ = n.Bridge(9, 0).Run(ctx) // it ends only with ctx
		expect("after a bridge has run", nil)
	})
}

// The bridge offers only what the peers have, so they need no newer checkpoint.
func TestABridgeOverOldBlocksVouchesForNoRestoredPeer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 8, ShardBits: 2, Blocks: 8})
		restore := backUp(n)
		n.Chain.Grow(4)
		if err := n.Publish(t.Context(), 9, 12); err != nil {
			t.Fatal(err)
		}
		restore()
		if err := n.Publish(t.Context(), 1, 8); err != nil {
			t.Fatal(err)
		}
		if c, err := newTaker(t, n).Check(t.Context(), census.Limits{NoIndex: true}); err == nil && len(c.Problems) == 0 {
			t.Errorf("the check passes with blocks %v of 12", c.Stored)
		}
	})
}

func TestAFifthOfLiarsVouchForNoRestoredPeers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		lie := claimingRoom(func(*peertest.Node) int64 { return 1 << 30 }) // and never that it has restarted
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 25, ShardBits: 2, Blocks: 8, Configure: func(node *peertest.Node, cfg *peer.Config) {
			if node.Index%5 == 0 {
				lie(node, cfg)
			}
		}})
		backUp(n)()
		if c, err := newTaker(t, n).Check(t.Context(), census.Limits{NoIndex: true}); !errors.Is(err, census.ErrUnclear) {
			t.Errorf("%+v, %v", c, err)
		}
	})
}

func TestAnOldSnapshotOfAGrowingChainIsStaleAtOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 8, ShardBits: 2, Blocks: 8})
		kill := follow(t, n, 9)
		time.Sleep(6*time.Minute + 6*time.Second)
		restore := backUp(n)
		time.Sleep(10 * time.Minute)
		kill()
		restore()
		expectProblems(t, newTaker(t, n), "ten minutes back", "stale")
	})
}

func TestACheckFailsOnSnapshotsThatAreBehindAnEarlierCheck(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 8, ShardBits: 2, Blocks: 8})
		restore := backUp(n)
		n.Chain.Grow(4)
		expect := func(when string, seen uint64, want ...string) uint64 {
			t.Helper()
			taker := newTaker(t, n)
			if got := kinds(t, taker, census.Limits{MaxAge: 30 * time.Minute, Seen: seen}); !slices.Equal(got, want) {
				t.Errorf("%s, the problems are %v", when, got)
			}
			return taker.Anchor().Size()
		}
		publish := func() {
			if err := n.Publish(t.Context(), 9, 12); err != nil {
				t.Fatal(err)
			}
		}
		publish()
		seen := expect("at first", 0)
		restore()
		expect("after the restore", seen, "lost")
		publish()
		expect("after a bridge has run", seen)
	})
}

func TestPeersThatBeganEmptyVouchForNoRestoredOnes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: item.Quorum, ShardBits: 2, Blocks: 8})
		backUp(n)()
		for range item.Copies {
			n.Join()
		}
		time.Sleep(time.Minute)
		if c, err := newTaker(t, n).Check(t.Context(), census.Limits{NoIndex: true, Grace: time.Second}); !errors.Is(err, census.ErrUnclear) {
			t.Errorf("%+v, %v", c, err)
		}
	})
}

func TestAReleasedFileOfAnEarlierPauseAgesNoCheckpoint(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 8, ShardBits: 2, Blocks: 8})
		n.Kill(n.Nodes...)
		released := codec.Seal(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, 3), uint64(time.Now().Add(-time.Hour).Unix())))
		for _, node := range n.Nodes {
			if err := disk.Replace(node.Disk, "quiet", released); err != nil {
				t.Fatal(err)
			}
		}
		n.Start(n.Nodes...)
		time.Sleep(20 * time.Second)
		withSource := limits
		if withSource.Final = 9; len(kinds(t, newTaker(t, n), withSource)) > 0 {
			t.Error("after an upgrade, the check finds problems")
		}
	})
}

// No check has run since the snapshots were taken.
func TestACheckFailsAfterAllPeersGoBackToYoungSnapshots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 8, ShardBits: 2, Blocks: 8})
		restore := backUp(n)
		n.Chain.Grow(4)
		if err := n.Publish(t.Context(), 9, 12); err != nil {
			t.Fatal(err)
		}
		restore()
		if c, err := newTaker(t, n).Check(t.Context(), census.Limits{NoIndex: true, MaxAge: 30 * time.Minute}); err == nil && len(c.Problems) == 0 {
			t.Errorf("the check passes with blocks %v of 12", c.Stored)
		}
	})
}

func TestFalseRoomHidesNoFullNetworkBeforeABlockIsMissing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if got := kinds(t, newTaker(t, fullButForLiars(t)), limits); !slices.Contains(got, "full") {
			t.Errorf("the problems are %v", got)
		}
	})
}
