package repair_test

import (
	"context"
	"errors"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// refusing has peers, which keep no mirrors, deny the requests that a function picks.
func refusing(refuses func(*peertest.Node, transport.Request) bool) func(*peertest.Node, *peer.Config) {
	return func(node *peertest.Node, cfg *peer.Config) {
		cfg.NoMirrors = true
		cfg.Wrap = func(honest transport.Handler) transport.Handler {
			return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
				if !refuses(node, req) {
					return honest.Serve(ctx, req)
				} else if wire.Type(req.Body[0]) == wire.TypeRead {
					return transport.Response{Body: wire.Answer{Status: wire.StatusNotHere}.Encode()}
				}
				return transport.Response{}
			})
		}
	}
}

func retire(t *testing.T, node *peertest.Node, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	return node.Peer.Retire(ctx)
}

// mustWait fails unless a retirement is held up by an obstacle, for so long.
func mustWait(t *testing.T, node *peertest.Node, span time.Duration, want custody.Obstacle) {
	t.Helper()
	if retire(t, node, span) == nil {
		t.Fatal("it has retired")
	}
	if got := node.Peer.Stats().Repair.Obstacle; got != want {
		t.Fatalf("it waits since %q, want %q", got, want)
	}
}

// mustRetire has a node retire and go, and fails unless some items then have so many copies.
func mustRetire(t *testing.T, n *peertest.Network, node *peertest.Node, limit time.Duration, keys []item.Key, copies int) {
	t.Helper()
	if err := retire(t, node, limit); err != nil {
		t.Fatalf("%v; %v", err, node.Peer.Stats().Repair.Obstacle)
	}
	n.Kill(node)
	holders := n.Sweep()
	for _, key := range keys {
		if len(holders[key]) < copies {
			t.Fatalf("it has retired, and %v has %d copies, want %d", key, len(holders[key]), copies)
		}
	}
}

func keysOf(n *peertest.Network, node *peertest.Node) []item.Key {
	return slices.DeleteFunc(n.Keys(), func(key item.Key) bool { return !node.Peer.Has(key) })
}

// The proof of one shard is held up. Meanwhile the holders of another die, which was proved long before, and nobody can copy that.
// The survivors lie in one quarter of the space, which must not make them a Sybil cluster.
func TestARetirementDoesNotEndOnTheProofsOfTheDead(t *testing.T) {
	var heldUp, stranded atomic.Pointer[item.Shard]
	o := peertest.Options{Seed: 47, Peers: 36, Configure: refusing(func(_ *peertest.Node, req transport.Request) bool {
		if pull, err := holdings.ParsePull(req.Body); err == nil {
			return stranded.Load() != nil && pull.Shard == *stranded.Load()
		}
		q, err := holdings.ParseSummaryRequest(req.Body)
		return err == nil && q.Limit == 1 && heldUp.Load() != nil && q.Near == *heldUp.Load()
	})}
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		leaver := n.Nearest(item.BundleKey(1))[0]
		keys, holders := keysOf(n, leaver), n.Sweep()
		shared := func(a, b item.Key) int {
			return len(slices.DeleteFunc(slices.Clone(holders[a]), func(node *peertest.Node) bool { return !slices.Contains(holders[b], node) }))
		}
		late := slices.MinFunc(keys, func(a, b item.Key) int { return shared(a, item.BundleKey(1)) - shared(b, item.BundleKey(1)) })
		heldUp.Store(new(n.Sharding.Of(late)))
		mustWait(t, leaver, 30*time.Second, custody.Unshown)
		if left := leaver.Peer.Stats().Repair.Shards; left != 1 {
			t.Fatalf("%d shards are left", left)
		}
		n.KillHolders(item.BundleKey(1), leaver)
		heldUp.Store(nil)
		stranded.Store(new(n.Sharding.Of(item.BundleKey(1))))
		if retire(t, leaver, 2*time.Minute) == nil {
			t.Fatal("it has retired with a last copy")
		}
		stranded.Store(nil)
		mustRetire(t, n, leaver, 5*time.Minute, keys, item.Quorum)
	})
}

func TestANetworkIsNotSmallBecauseALineIsDown(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		peers, inside int
		restart       bool
	}{
		"its own host":             {peers: 16, inside: 2},
		"its own host, restarted":  {peers: 16, inside: 2, restart: true},
		"two hosts":                {peers: 16, inside: 4},
		"two hosts, restarted":     {peers: 16, inside: 4, restart: true},
		"most of a small network":  {peers: 16, inside: 10},
		"six hosts of a large one": {peers: 64, inside: 12},
	} {
		t.Run(name, func(t *testing.T) {
			o := peertest.Options{Seed: 48, Peers: c.peers, PeersPerHost: 2, Blocks: 32, ShardBits: 4, Configure: peertest.WithoutMirrors}
			simulate(t, o, func(t *testing.T, n *peertest.Network) {
				leaver := slices.MaxFunc(n.Nodes[:2], func(a, b *peertest.Node) int { return len(keysOf(n, a)) - len(keysOf(n, b)) })
				keys := keysOf(n, leaver)
				n.Partition(n.Nodes[:c.inside])
				if c.restart {
					time.Sleep(3 * time.Minute)
					n.Kill(leaver)
					n.Start(leaver)
				}
				mustWait(t, leaver, 10*time.Minute, custody.Silence)
				n.Sim.Heal()
				mustRetire(t, n, leaver, 5*time.Minute, keys, min(c.peers/2-1, item.Quorum))
			})
		})
	}
}

func TestAHostOfItsOwnIsNotEnoughToRetire(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 49, Peers: 10, PeersPerHost: 2, Blocks: 8, ShardBits: 2})
		for _, node := range slices.Backward(n.Nodes[2:]) {
			mustRetire(t, n, node, 3*time.Minute, n.Keys(), 1)
		}
		leaver := slices.MaxFunc(n.Nodes[:2], func(a, b *peertest.Node) int { return len(keysOf(n, a)) - len(keysOf(n, b)) })
		mustWait(t, leaver, 10*time.Minute, custody.TooFewHosts)
	})
}

func TestPeersOfASmallNetworkRetireTogether(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 50, Peers: 6, Blocks: 8, ShardBits: 2})
		var leavers sync.WaitGroup
		for _, node := range n.Nodes[3:] {
			leavers.Go(func() {
				if err := retire(t, node, time.Minute); err != nil {
					t.Error(err)
				}
			})
		}
		leavers.Wait()
		n.Kill(n.Nodes[3:]...)
		n.AwaitCopies(3, 0)
	})
}

// Every other holder has the same bad byte, in one bundle of many.
func TestCopiesThatTheirHoldersCannotReadAreNoProof(t *testing.T) {
	simulate(t, peertest.Options{Seed: 51, Peers: 8, ShardBits: 1, Blocks: 128, Configure: peertest.WithoutMirrors}, func(t *testing.T, n *peertest.Network) {
		time.Sleep(30 * time.Minute) // scrubs have become rare
		items, _ := n.Chain.Items(t.Context(), 77)
		for _, node := range n.Nodes[1:] {
			spoil(t, node.Disk, string(items[0].Parts[0].Data[:64]))
		}
		mustRetire(t, n, n.Nodes[0], 2*time.Minute, n.Keys(), 7)
	})
}

func TestAPeerThatHasMissedFarewellsRetires(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]bool{"the witnesses run on": false, "the witnesses restart": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				n := peertest.New(t, peertest.Options{Seed: 59, Peers: 7, Blocks: 8, ShardBits: 2})
				time.Sleep(time.Minute)
				absent := n.Nodes[0]
				n.Kill(absent)
				mustRetire(t, n, n.Nodes[6], 3*time.Minute, n.Keys(), 5)
				n.Start(absent)
				mustRetire(t, n, n.Nodes[5], 3*time.Minute, n.Keys(), 5)
				if restart {
					time.Sleep(10 * time.Second)
					n.Kill(n.Nodes[1:5]...)
					n.Start(n.Nodes[1:5]...)
				}
				mustRetire(t, n, absent, 3*time.Minute, n.Keys(), 4)
			})
		})
	}
}

// spoil changes the first byte of some text in a file of bundles.
func spoil(t *testing.T, d *disktest.Mem, text string) {
	t.Helper()
	files, _ := disk.List(d)
	for name := range files {
		data, _ := disk.ReadFile(d, name)
		if at := strings.Index(string(data), text); at >= 0 && strings.HasPrefix(name, "bundles-") && d.WriteAt(name, []byte{^data[at]}, int64(at)) == nil {
			return
		}
	}
	t.Fatal("the disk does not have the bundle")
}

// Each holder withholds, for good, just the bundles that the leaver asks it for in its first proof of each shard.
// An audit reads bundles too, so a proof is known by the challenge that comes a moment before its sample.
func TestASampleThatHasFailedIsNotDrawnAgain(t *testing.T) {
	type section struct {
		holder int
		shard  item.Shard
	}
	type replica struct {
		holder int
		key    item.Key
	}
	var leaver atomic.Pointer[netip.AddrPort]
	var challenged, withheld sync.Map
	o := peertest.Options{Seed: 52, Peers: 9, ShardBits: 1, Blocks: 96, BundleSize: 20_000, Configure: refusing(func(node *peertest.Node, req transport.Request) bool {
		if from := leaver.Load(); from == nil || req.From != *from {
			return false
		}
		if wire.Type(req.Body[0]) == holdings.TypeShow {
			challenged.LoadOrStore(section{node.Index, item.Shard(req.Body[1])}, time.Now())
		}
		q, err := wire.DecodeRead(req.Body)
		if err != nil || q.Key.Kind != item.Bundle {
			return false
		}
		// The next proof is 4 s away.
		if at, ok := challenged.Load(section{node.Index, item.Sharding(1).Of(q.Key)}); ok && time.Since(at.(time.Time)) < 3*time.Second {
			withheld.Store(replica{node.Index, q.Key}, true)
		}
		_, refused := withheld.Load(replica{node.Index, q.Key})
		return refused
	})}
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		node := n.Nearest(item.BundleKey(1))[0]
		keys := keysOf(n, node)
		leaver.Store(&node.Contact.Addr)
		if retire(t, node, 5*time.Minute) == nil {
			t.Fatal("it has retired")
		}
		leaver.Store(nil)
		mustRetire(t, n, node, 10*time.Minute, keys, item.Quorum)
	})
}

// One holder of seven passes audits, and never shows anything.
func TestAHolderThatShowsNothingDoesNotHoldUpARetirement(t *testing.T) {
	o := peertest.Options{Seed: 53, Peers: 8, Blocks: 16, ShardBits: 2, Configure: func(node *peertest.Node, cfg *peer.Config) {
		cfg.Wrap = func(honest transport.Handler) transport.Handler {
			return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
				if node.Index == 1 && wire.Type(req.Body[0]) == holdings.TypeShow {
					return transport.Response{Body: []byte{1}} // one block, and no marks
				}
				return honest.Serve(ctx, req)
			})
		}
	}}
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		mustWait(t, n.Nodes[0], 30*time.Second, custody.Unshown)
		mustRetire(t, n, n.Nodes[0], 2*time.Minute, n.Keys(), 7)
	})
}

// Other peers find nothing wrong with that holder, so to them the shard needs no further one.
func TestAHolderThatFailsOnlyProofsIsReplacedInALargeNetwork(t *testing.T) {
	t.Parallel()
	for name, refused := range map[string]func(transport.Request) transport.Response{
		"it shows nothing": func(req transport.Request) transport.Response {
			if wire.Type(req.Body[0]) == holdings.TypeShow {
				return transport.Response{Body: []byte{1}}
			}
			return transport.Response{}
		},
		"it lacks items": func(req transport.Request) transport.Response {
			if q, err := holdings.ParseSummaryRequest(req.Body); err == nil && q.Limit == 1 {
				return transport.Response{Body: new(holdings.Summary).Append(nil)}
			}
			return transport.Response{}
		},
	} {
		t.Run(name, func(t *testing.T) {
			var bad atomic.Pointer[peertest.Node]
			o := peertest.Options{Seed: 62, Peers: 32, Blocks: 16, ShardBits: 4, Locators: 1, Configure: func(node *peertest.Node, cfg *peer.Config) {
				cfg.NoMirrors = true
				cfg.Wrap = func(honest transport.Handler) transport.Handler {
					return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
						if answer := refused(req); node == bad.Load() && answer.Body != nil {
							return answer
						}
						return honest.Serve(ctx, req)
					})
				}
			}}
			simulate(t, o, func(t *testing.T, n *peertest.Network) {
				nearest := n.Nearest(item.BundleKey(1))
				bad.Store(nearest[1])
				mustRetire(t, n, nearest[0], 4*time.Minute, keysOf(n, nearest[0]), item.Copies+1)
			})
		})
	}
}

func failReads(d *disktest.Mem, err error) {
	d.SetFault(func(op disktest.Op, name string) error {
		if op == disktest.Read && strings.HasPrefix(name, "bundles-") && strings.HasSuffix(name, ".data") {
			return err
		}
		return nil
	})
}

func TestALastHolderDoesNotRetireWithDataThatItCannotRead(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		err     error
		atStart bool
	}{"errors at the start": {syscall.EIO, true}, "errors while running": {syscall.EIO, false}, "no permission": {syscall.EACCES, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				n := peertest.New(t, peertest.Options{Seed: 54, Peers: 6, Blocks: 16, ShardBits: 2})
				last := n.Nodes[0]
				n.Kill(n.Nodes...)
				if c.atStart {
					failReads(last.Disk, c.err)
				}
				n.Start(last)
				failReads(last.Disk, c.err)
				time.Sleep(time.Minute)
				for _, node := range n.Nodes[1:] {
					node.Disk = disktest.NewMem()
					n.Start(node)
				}
				mustWait(t, last, 5*time.Minute, custody.Unread)
				last.Disk.SetFault(nil)
				mustRetire(t, n, last, 5*time.Minute, n.Keys(), item.Quorum)
			})
		})
	}
}

func TestALastHolderDoesNotRetireOverFilesThatWereAway(t *testing.T) {
	t.Parallel()
	for name, hasRoll := range map[string]bool{"still away": true, "and the manifest too": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				n := peertest.New(t, peertest.Options{Seed: 54, Peers: 6, Blocks: 16, ShardBits: 2})
				time.Sleep(time.Minute)
				last := n.Nodes[0]
				closed := last.Peer.Close()
				last.Peer = nil
				n.Kill(n.Nodes[1:]...)
				backup := last.Disk.Clone()
				files, err := disk.List(backup)
				maps.DeleteFunc(files, func(name string, _ int64) bool {
					return !strings.HasPrefix(name, "bundles") && (hasRoll || !strings.HasPrefix(name, "roll"))
				})
				for name := range files {
					err = errors.Join(err, last.Disk.Remove(name))
				}
				for _, node := range n.Nodes[1:] {
					node.Disk = disktest.NewMem()
				}
				n.Start(n.Nodes...)
				time.Sleep(time.Minute)
				mustWait(t, last, 5*time.Minute, custody.Unread)
				for name := range files {
					data, unread := disk.ReadFile(backup, name)
					err = errors.Join(err, unread, last.Disk.WriteAt(name, data, 0))
				}
				if err := errors.Join(closed, err); err != nil {
					t.Fatal(err)
				}
				mustRetire(t, n, last, 5*time.Minute, n.Keys(), item.Quorum)
			})
		})
	}
}

func TestAPeerRetiresOnceOthersHaveShownWhatIsAway(t *testing.T) {
	simulate(t, peertest.Options{Seed: 57, Peers: 9, Blocks: 96, ShardBits: 2}, func(t *testing.T, n *peertest.Network) {
		node := n.Nearest(item.BundleKey(1))[0]
		closed := node.Peer.Close()
		node.Peer = nil
		files, err := disk.List(node.Disk)
		for name := range files {
			if strings.HasPrefix(name, "bundles") {
				err = errors.Join(err, node.Disk.Remove(name))
			}
		}
		if err := errors.Join(closed, err); err != nil {
			t.Fatal(err)
		}
		node.Disk.SetSize(1) // so it fetches nothing again
		n.Start(node)
		mustRetire(t, n, node, 10*time.Minute, n.Keys(), item.Quorum)
	})
}

// A failing disk is a good reason to retire.
func TestAPeerRetiresOnceOthersHaveShownWhatItCannotRead(t *testing.T) {
	simulate(t, peertest.Options{Seed: 55, Peers: 9, Blocks: 96, ShardBits: 2}, func(t *testing.T, n *peertest.Network) {
		node := n.Nearest(item.BundleKey(1))[0]
		failReads(node.Disk, syscall.EIO)
		mustRetire(t, n, node, 3*time.Minute, n.Keys(), item.Copies)
	})
}

func TestAPeerOverItsCapacityHandsShardsOverBeforeItDropsThem(t *testing.T) {
	const smaller = 4_500_000
	var shrunk atomic.Bool
	o := peertest.Options{Seed: 56, Peers: 5, ShardBits: 5, Blocks: 256, BundleSize: 27_000, Locators: 1, Configure: func(node *peertest.Node, cfg *peer.Config) {
		if node.Index == 0 && shrunk.Load() {
			cfg.Capacity = smaller
		}
	}}
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, o)
		last := n.Nodes[0]
		n.Kill(n.Nodes...)
		shrunk.Store(true)
		n.Start(last)
		time.Sleep(2 * time.Minute)
		if n.AwaitCopies(1, 0); last.Disk.Bytes() <= smaller {
			t.Fatalf("the folder has only %d bytes", last.Disk.Bytes())
		}
		for range item.Copies {
			n.Join()
		}
		for began := time.Now(); last.Disk.Bytes() > smaller; time.Sleep(5 * time.Second) {
			if time.Since(began) > 10*time.Minute {
				t.Fatalf("the folder still has %d bytes", last.Disk.Bytes())
			}
		}
		holders := n.Sweep()
		for _, key := range slices.DeleteFunc(n.Keys(), last.Peer.Has) {
			if len(holders[key]) < item.Copies {
				t.Fatalf("%v was dropped, and has %d copies", key, len(holders[key]))
			}
		}
		if len(keysOf(n, last)) < len(n.Keys())/4 {
			t.Errorf("it has kept only %d items", len(keysOf(n, last)))
		}
	})
}

// Proving them all takes longer than a proof of one shard would stand.
func TestAPeerWithVeryManyShardsRetires(t *testing.T) {
	o := peertest.Options{Seed: 57, Peers: 5, ShardBits: 7, Blocks: 128, Locators: 4, Configure: refusing(func(_ *peertest.Node, req transport.Request) bool {
		if wire.Type(req.Body[0]) == holdings.TypeShow {
			time.Sleep(6 * time.Second)
		}
		return false
	})}
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, o)
		began := time.Now()
		if mustRetire(t, n, n.Nodes[0], 15*time.Minute, n.Keys(), 4); time.Since(began) < 6*time.Minute {
			t.Errorf("it took only %v", time.Since(began))
		}
	})
}

// The last holder of the newest blocks has lost its history, and the others' ends before those blocks.
func TestAProofCoversItemsPastThePeersHistory(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 58, Peers: 6, Blocks: 16, ShardBits: 2})
		last, old := n.Nodes[0], map[*peertest.Node]*disktest.Mem{}
		for _, node := range n.Nodes[1:] {
			old[node] = node.Disk.Clone()
		}
		grow := func(blocks uint64) {
			from := n.Chain.Size()
			if n.Chain.Grow(int(blocks)); n.Publish(t.Context(), from, from+blocks-1) != nil {
				t.Fatal("the blocks were not stored")
			}
		}
		grow(16)
		n.Kill(n.Nodes...)
		files, _ := disk.List(last.Disk)
		for name := range files {
			if strings.HasPrefix(name, "history.") && last.Disk.Remove(name) != nil {
				t.Fatal("cannot remove", name)
			}
		}
		for node, d := range old {
			node.Disk = d
		}
		n.Start(n.Nodes...)
		time.Sleep(time.Minute)
		if retire(t, last, 5*time.Minute) == nil {
			t.Fatal("it has retired with the last copies")
		}
		grow(1)
		mustRetire(t, n, last, 5*time.Minute, n.Keys(), item.Quorum)
	})
}
