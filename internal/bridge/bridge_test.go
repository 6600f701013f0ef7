package bridge_test

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
	"github.com/larchain/tracewell/internal/storage/store"
)

func simulate(t *testing.T, l layout, test func(*testing.T, *network)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, start(t, l)) })
}

// slow lines make a load last long enough to be interrupted.
var slow = netsim.Uniform{
	Access: netsim.Access{Up: 5 * netsim.Mbit, Queue: 100 * time.Millisecond},
	Path:   netsim.Path{Delay: 20 * time.Millisecond, Loss: 0.003},
}

func TestBackfillGoesToTheNearestHostsInAboutOneCopy(t *testing.T) {
	simulate(t, layout{peers: 32, perHost: 2, blocks: 150}, func(t *testing.T, n *network) {
		r := n.load(5 * time.Second)
		n.wantHosts("copies", n.copies(), n.all(), item.Copies)
		n.wantNearest(r.receipts)
		n.wantRadius(n.copies())
		if copies := float64(r.conn.Stats().SentBytes) / float64(n.oneCopy()); copies > 1.5 {
			t.Errorf("the bridge sent %.2f copies", copies)
		}
	})
}

func TestOnlyTheRangeIsPublished(t *testing.T) {
	simulate(t, layout{peers: 10, blocks: 30}, func(t *testing.T, n *network) {
		r := n.bridge(setup{From: 20, To: 35})
		if err := r.wait(10 * time.Second); !errors.Is(err, errRunning) {
			t.Fatalf("the bridge did not wait for block 35: %v", err)
		}
		if err := errors.Join(n.archive.Mine(10), r.wait(10*time.Second)); err != nil {
			t.Fatal(err)
		}
		if got := r.Progress().Stored; !slices.Equal(got, blockset.Of(blockset.Through(20, 35))) {
			t.Errorf("stored %v", got)
		}
	})
}

func TestFourHostsStoreNothingUntilAFifthJoins(t *testing.T) {
	simulate(t, layout{peers: 15, perHost: 3, blocks: 10}, func(t *testing.T, n *network) {
		for i := 12; i < 15; i++ {
			n.stopPeer(i)
		}
		r := n.bridge(setup{To: 10})
		if err := r.wait(time.Minute); !errors.Is(err, errRunning) || len(r.stored()) > 0 {
			t.Fatalf("with four hosts: %v, and %d blocks stored", err, len(r.stored()))
		}
		n.startPeer(12)
		if err := r.wait(30 * time.Second); err != nil {
			t.Fatal(err)
		}
	})
}

func TestLiarsAreNotCountedAndDoNotHoldUpTheLoad(t *testing.T) {
	liars := slices.Repeat([]workload.Behaviour{workload.Forget, workload.Stall, workload.Drip, workload.Junk, workload.Deny}, 2)
	simulate(t, layout{peers: 30, blocks: 100, behaviours: liars}, func(_ *testing.T, n *network) {
		n.load(20 * time.Second)
		n.wantHosts("honest copies", n.copies(), n.all(), item.Copies)
	})
}

func TestBundlesDoNotRestOnPeersThatDrip(t *testing.T) {
	drippers := slices.Repeat([]workload.Behaviour{workload.Drip}, 5)
	simulate(t, layout{peers: 30, blocks: 20, blockScale: 1, behaviours: drippers}, func(t *testing.T, n *network) {
		n.load(time.Minute)
		copies := n.copies()
		for block := range uint64(n.blocks) {
			if got := len(copies[item.BundleKey(block+1)]); got < item.Copies {
				t.Errorf("block %d has %d honest copies", block+1, got)
			}
		}
	})
}

func TestReceiptsOfPeersThatFailTheirSpotChecksNeverCount(t *testing.T) {
	liars := slices.Repeat([]workload.Behaviour{workload.Junk, workload.Stall, workload.Deny, workload.Forget}, 2)
	simulate(t, layout{peers: item.Quorum - 1 + len(liars), blocks: 10, behaviours: liars}, func(t *testing.T, n *network) {
		r := n.bridge(setup{To: 10})
		if err := r.wait(3 * time.Minute); !errors.Is(err, errRunning) || len(r.stored()) > 0 {
			t.Fatalf("with four honest peers: %v, and %d blocks stored", err, len(r.stored()))
		}
		if s := r.Status(); s.State != bridge.NoPeers || !strings.Contains(s.Advice, "8 do not give back") {
			t.Errorf("the bridge says %s: %s", s.State, s.Advice)
		}
	})
}

// statusFull is a peer's answer to an offer for which it has no room.
const statusFull = 2

func TestLiarsAloneStoreNothingWhileHonestPeersAreFull(t *testing.T) {
	const honest = 6
	var full atomic.Bool
	full.Store(true)
	onOffer := func(_ context.Context, peer int) (transport.Response, bool) {
		return transport.Response{Body: []byte{statusFull}}, peer < honest && full.Load()
	}
	liars := slices.Repeat([]workload.Behaviour{workload.Junk, workload.Stall, workload.Deny}, 2)
	simulate(t, layout{peers: honest + len(liars), blocks: 10, behaviours: liars, onOffer: onOffer}, func(t *testing.T, n *network) {
		r := n.bridge(setup{To: 10})
		if err := r.wait(2 * time.Minute); !errors.Is(err, errRunning) || len(r.stored()) > 0 {
			t.Fatalf("with no room on honest peers: %v, and %d blocks stored", err, len(r.stored()))
		}
		full.Store(false)
		if err := r.wait(2 * time.Minute); err != nil {
			t.Fatal(err)
		}
		n.wantHosts("honest copies", n.copies(), n.all(), 1)
	})
}

func TestPeersThatFailedASpotCheckAreCheckedAgain(t *testing.T) {
	var unreadable atomic.Bool
	unreadable.Store(true)
	onOffer := func(_ context.Context, peer int) (transport.Response, bool) {
		return transport.Response{Body: []byte{statusFull}}, peer == 0
	}
	simulate(t, layout{peers: 9, blocks: 10, onOffer: onOffer, unreadable: unreadable.Load}, func(t *testing.T, n *network) {
		r := n.bridge(setup{To: 10})
		if err := r.wait(30 * time.Second); !errors.Is(err, errRunning) || len(r.stored()) > 0 {
			t.Fatalf("while no peer can be read: %v, and %d blocks stored", err, len(r.stored()))
		}
		unreadable.Store(false)
		if err := r.wait(30 * time.Second); err != nil {
			t.Fatal(err)
		}
		n.wantHosts("honest copies", n.copies(), n.all(), item.Copies)
	})
}

func TestFullAndDeadPeersArePassedOver(t *testing.T) {
	capacity := func(i int) int64 {
		if i%4 == 3 {
			return 4400 << 10
		}
		return 1 << 30
	}
	simulate(t, layout{peers: 20, blocks: 200, capacity: capacity}, func(_ *testing.T, n *network) {
		n.stopPeer(4)
		n.stopPeer(5)
		n.wantHosts("receipts", n.load(20*time.Second).receipts, n.all(), item.Copies)
	})
}

func TestPowerLossEverywhereLosesNothingThatWasCounted(t *testing.T) {
	simulate(t, layout{peers: 10, blocks: 60, model: slow}, func(t *testing.T, n *network) {
		random, folder := rand.New(rand.NewPCG(1, 2)), disktest.NewMem()
		n.archive.SetInterval(200 * time.Millisecond)
		var before blockset.Set
		for range 4 {
			r := n.bridge(setup{FS: folder})
			r.until(t, n.archive.Final()+3, time.Minute)
			time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
			folder = folder.PowerLoss(random)
			for i := range n.disks {
				n.disks[i] = n.disks[i].PowerLoss(random)
			}
			r.stop()
			counted := r.Progress().Stored
			n.wantHosts("saved receipts", n.savedReceipts(folder), counted, item.Quorum)
			n.wantHosts("copies", n.copies(), counted, item.Quorum)
			if !counted.Covers(before) {
				t.Fatalf("progress went from %v back to %v", before, counted)
			}
			before = counted
			for i := range n.peers {
				n.stopPeer(i)
				n.startPeer(i)
			}
		}
		if err := n.bridge(setup{FS: folder, To: n.archive.Final()}).wait(time.Minute); err != nil {
			t.Fatal(err)
		}
	})
}

func TestRestartSkipsWhatIsSettledAndRedoesDamagedProgress(t *testing.T) {
	simulate(t, layout{peers: 10, blocks: 30}, func(t *testing.T, n *network) {
		folder := disktest.NewMem()
		life := func(to uint64) *run {
			r := n.bridge(setup{FS: folder, To: to})
			if err := r.wait(10 * time.Second); err != nil {
				t.Fatal(err)
			}
			return r
		}
		life(20)
		if r := life(30); len(r.stored()) != 10 || r.receipts[item.BundleKey(20)] != nil {
			t.Errorf("the second run stored %d blocks, or offered a settled one", len(r.stored()))
		}
		if err := disk.Replace(folder, "progress.json", []byte(`{"version":1,"stor`)); err != nil {
			t.Fatal(err)
		}
		if r := life(30); len(r.stored()) != 30 || int(r.conn.Stats().SentBytes) > n.oneCopy()/2 {
			t.Errorf("after the damage it stored %d blocks, and sent %d bytes", len(r.stored()), r.conn.Stats().SentBytes)
		}
	})
}

func TestTwoBridgesAtOnce(t *testing.T) {
	simulate(t, layout{peers: 16, blocks: 60}, func(t *testing.T, n *network) {
		a, b := n.bridge(setup{To: 60}), n.bridge(setup{To: 60})
		if err := errors.Join(a.wait(10*time.Second), b.wait(10*time.Second)); err != nil {
			t.Fatal(err)
		}
		n.wantHosts("copies", n.copies(), n.all(), item.Copies)
	})
}

func TestTipGoesBeforeBackfill(t *testing.T) {
	simulate(t, layout{peers: 12, blocks: 500, model: slow}, func(t *testing.T, n *network) {
		r := n.bridge(setup{})
		time.Sleep(2 * time.Second)
		if err := n.archive.Mine(1); err != nil {
			t.Fatal(err)
		}
		r.until(t, 501, 10*time.Second)
		if done := r.Progress().Stored.Within(blockset.Through(1, 500)).Len(); done == 500 {
			t.Error("the backfill finished first")
		}
	})
}

func TestTipThroughReorgsAndAnEpochsEnd(t *testing.T) {
	simulate(t, layout{peers: 20, blocks: 500, model: netsim.WAN{Seed: 1}}, func(t *testing.T, n *network) {
		r := n.bridge(setup{From: 501})
		n.archive.SetInterval(time.Second)
		for _, depth := range []int{127, 3, 60} {
			time.Sleep(7 * time.Second)
			if err := n.archive.Reorg(depth); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(7 * time.Second)
		n.archive.SetInterval(0)
		time.Sleep(15 * time.Second)
		for block := uint64(501); block <= n.archive.Final(); block++ {
			final, _ := n.archive.FinalAt(block)
			if at, ok := r.stored()[block]; !ok || at.Sub(final) > 15*time.Second {
				t.Errorf("block %d: stored is %v, after %v", block, ok, at.Sub(final))
			}
		}
		n.wantHosts("copies", n.copies(), blockset.Of(blockset.Through(501, n.archive.Final())), item.Copies)
	})
}

func TestTipCatchesUpAfterAPartition(t *testing.T) {
	simulate(t, layout{peers: 16, blocks: 5}, func(t *testing.T, n *network) {
		r := n.bridge(setup{})
		r.until(t, 5, 10*time.Second)
		n.sim.Partition(func(a netip.AddrPort) bool { return a == r.addr || a == n.addr(7) || a == n.addr(8) })
		n.archive.SetInterval(2 * time.Second)
		time.Sleep(2 * time.Minute)
		n.archive.SetInterval(0)
		if got := r.Progress().Stored; !slices.Equal(got, n.all()) {
			t.Fatalf("with two peers in reach it counts %v as stored", got)
		}
		n.sim.Heal()
		time.Sleep(30 * time.Second)
		whole := blockset.Of(blockset.Through(1, n.archive.Final()))
		if got := r.Progress().Settled; !slices.Equal(got, whole) {
			t.Fatalf("after the heal it has settled %v, want %v", got, whole)
		}
		n.wantHosts("copies", n.copies(), whole, item.Quorum)
	})
}

func TestLostBlocksAndLocatorsArePublishedAgain(t *testing.T) { publishesAgain(t, 24) }

func TestLostBlocksArePublishedAgainInALargerNetwork(t *testing.T) { publishesAgain(t, 32) }

func publishesAgain(t *testing.T, peers int) {
	for name, interval := range map[string]time.Duration{"still chain": 0, "growing chain": 5 * time.Second} {
		t.Run(name, func(t *testing.T) {
			simulate(t, layout{peers: peers, blocks: 130, shardBits: 4}, func(t *testing.T, n *network) {
				r := n.bridge(setup{})
				n.archive.SetInterval(interval)
				time.Sleep(20 * time.Second)
				for i, d := range n.disks {
					holds := false
					if err := store.Walk(d, func(rec *item.Record) error {
						holds = holds || rec.Key == item.BundleKey(130)
						return nil
					}); err != nil {
						t.Fatal(err)
					}
					if holds {
						n.stopPeer(i)
						n.disks[i] = disktest.NewMem()
					}
				}
				if len(n.copies()[item.BundleKey(130)]) > 0 {
					t.Fatal("the block was not lost")
				}
				time.Sleep(2 * time.Minute)
				r.stop()
				n.wantHosts("copies", n.copies(), n.all(), item.Quorum)
			})
		})
	}
}

// tampered is a source whose items pass through a function.
type tampered struct {
	bridge.Source
	change func(block uint64, items []item.Item) ([]item.Item, error)
}

func (s tampered) Items(ctx context.Context, block uint64) ([]item.Item, error) {
	return s.change(block, must(s.Source.Items(ctx, block)))
}

type unreachable struct{ bridge.Source }

func (unreachable) Checkpoint(context.Context) ([]byte, error) {
	return nil, errors.New("connection refused")
}

func TestSourcesAndFoldersThatFail(t *testing.T) {
	simulate(t, layout{peers: 8, blocks: 10}, func(t *testing.T, n *network) {
		var calls atomic.Int32
		flaky := tampered{n.archive, func(_ uint64, items []item.Item) ([]item.Item, error) {
			if calls.Add(1) < 30 {
				return nil, errors.New("restarting")
			}
			return items, nil
		}}
		used := disktest.NewMem()
		if err := n.bridge(setup{Source: flaky, FS: used, To: 10}).wait(time.Minute); err != nil {
			t.Errorf("a source that comes back: %v", err)
		}

		other := must(archive.Open(t.Context(), archive.Config{Seed: 2, Blocks: 10, BlockScale: 0.1, StateScale: 0.01}))
		defer other.Close()
		broken := disktest.NewMem()
		broken.SetFault(func(op disktest.Op, _ string) error {
			if op == disktest.Sync {
				return errors.New("I/O error")
			}
			return nil
		})
		for want, cfg := range map[string]setup{
			"does not have the chain": {Source: other},
			"connection refused":      {Source: unreachable{n.archive}},
			"saving receipts":         {FS: broken},
			"gave a wrong bundle 1": {Source: tampered{n.archive, func(_ uint64, items []item.Item) ([]item.Item, error) {
				return []item.Item{{Key: items[0].Key, Parts: append(slices.Clip(items[0].Parts), item.Part{})}}, nil
			}}},
		} {
			r := n.bridge(cfg)
			if err := r.wait(time.Minute); err == nil || !strings.Contains(err.Error(), want) || len(r.stored()) > 0 {
				t.Errorf("error is %v, want it to say %q; %d blocks stored", err, want, len(r.stored()))
			}
		}
		_, err := bridge.Open(bridge.Config{
			Root: other.Root(6, history.ByAddress, nil), FS: used, Sources: []bridge.Node{{Source: other}}, Verifier: bundle.Verifier{},
			Conn: must(n.sim.Listen(netip.MustParseAddrPort("10.8.0.1:1"), netsim.Peer)),
		})
		if err == nil || !strings.Contains(err.Error(), "a folder of its own") {
			t.Errorf("another network's folder: %v", err)
		}
	})
}

// BenchmarkLoad stores full-sized blocks on real peers in one process, in real time.
func BenchmarkLoad(b *testing.B) {
	for name, liars := range map[string][]workload.Behaviour{
		"honest": nil,
		"liars":  slices.Repeat([]workload.Behaviour{workload.Forget, workload.Stall, workload.Drip, workload.Junk, workload.Deny}, 8),
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				n := start(b, layout{peers: 200, blocks: 3000, blockScale: 1, shardBits: 11, model: netsim.LAN(), behaviours: liars})
				b.StartTimer()
				began := time.Now()
				r := n.load(10 * time.Minute)
				b.ReportMetric(float64(n.blocks)/time.Since(began).Seconds(), "blocks/s")
				b.StopTimer()
				b.ReportMetric(float64(r.conn.Stats().SentBytes)/float64(n.oneCopy()), "copies-sent")
				b.StartTimer()
			}
		})
	}
}

// BenchmarkBackfillOnWAN is a lone bridge among volunteers' lines, in real time, with its folder on a real disk.
func BenchmarkBackfillOnWAN(b *testing.B) {
	for name, liars := range map[string][]workload.Behaviour{
		"honest": nil, "clog": {workload.Clog}, "sly": {workload.Sly}, "mixed": workload.Mixed(),
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				liars := slices.Repeat(liars, 12/max(len(liars), 1))
				n := start(b, layout{peers: 60, blocks: 300, blockScale: 1, shardBits: 8, model: netsim.WAN{Seed: 1}, behaviours: liars})
				folder, began := must(disk.Open(b.TempDir())), time.Now()
				r := n.bridge(setup{FS: folder, To: uint64(n.blocks)})
				for block := range uint64(n.blocks) {
					r.until(b, block+1, 10*time.Minute)
				}
				b.ReportMetric(time.Since(began).Seconds(), "stored-s")
				if err := errors.Join(r.wait(10*time.Minute), folder.Close()); err != nil {
					b.Fatal(err)
				}
				b.ReportMetric(time.Since(began).Seconds(), "settled-s")
				size := float64(n.oneCopy())
				b.ReportMetric(float64(r.conn.Stats().SentBytes)/size, "copies-sent")
				b.ReportMetric(8*size/float64(n.model.AccessOf(r.addr, netsim.Peer).Up), "one-copy-s")
			}
		})
	}
}

// Releases wrote these folders, after they had stored two blocks. The second was one of two partners, whose receipts are cut from trees.
func TestAReleasedFolderOpensWhole(t *testing.T) {
	var attesters []ed25519.PrivateKey
	for i := range 4 {
		secret := sha256.Sum256(fmt.Appendf(nil, "larchain 1 attester %d", i))
		attesters = append(attesters, ed25519.NewKeyFromSeed(secret[:]))
	}
	for name, blocks := range map[string]int{"v1": 2, "partner": 4} {
		t.Run(name, func(t *testing.T) {
			simulate(t, layout{peers: 5, blocks: blocks, attesters: attesters}, func(t *testing.T, n *network) {
				folder := disktest.NewMem()
				for _, path := range must(filepath.Glob(filepath.Join("testdata", name, "*"))) {
					if err := disk.Replace(folder, filepath.Base(path), must(os.ReadFile(path))); err != nil {
						t.Fatal(err)
					}
				}
				n.wantHosts("receipts of the release", n.savedReceipts(folder), blockset.Of(blockset.Through(1, 2)), item.Quorum)
				r := n.bridge(setup{FS: folder, To: 3})
				if err := errors.Join(n.archive.Mine(1), r.wait(10*time.Second)); err != nil || len(r.stored()) != 1 {
					t.Fatalf("it stored %v: %v", r.stored(), err)
				}
				n.wantHosts("saved receipts", n.savedReceipts(folder), blockset.Of(blockset.Through(1, 3)), item.Quorum)
			})
		})
	}
}
