package bridge_test

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

func TestNewestBlocksGoFirstAfterARestart(t *testing.T) {
	for name, keepFolder := range map[string]bool{"same folder": true, "empty folder": false} {
		t.Run(name, func(t *testing.T) {
			simulate(t, layout{peers: 8, blocks: 1500, model: slow}, func(t *testing.T, n *network) {
				folder := disktest.NewMem()
				r := n.bridge(setup{FS: folder})
				time.Sleep(2 * time.Second)
				// It sees these become final, and cannot place them.
				n.sim.Partition(func(a netip.AddrPort) bool { return a == r.addr })
				if err := n.archive.Mine(3); err != nil {
					t.Fatal(err)
				}
				time.Sleep(2 * time.Second)
				r.stop()
				n.sim.Heal()
				if !keepFolder {
					folder = disktest.NewMem()
				}
				r = n.bridge(setup{FS: folder})
				for block := uint64(1501); block <= 1503; block++ {
					r.until(t, block, 15*time.Second)
				}
				if done := r.Progress().Stored.Within(blockset.Through(1, 1000)).Len(); done > 0 {
					t.Errorf("%d old blocks were stored before the newest", done)
				}
			})
		})
	}
}

func TestAStartingNetworksFirstPeersAreNotGivenEveryShard(t *testing.T) {
	for _, age := range []time.Duration{1, 20 * time.Millisecond, 100 * time.Millisecond, 500 * time.Millisecond} {
		t.Run(age.String(), func(t *testing.T) {
			simulate(t, layout{peers: 60, blocks: 20, age: age}, func(_ *testing.T, n *network) {
				n.wantNearest(n.load(20 * time.Second).receipts)
			})
		})
	}
}

// stall accepts an offer, and never answers it.
func stall(ctx context.Context) (transport.Response, bool) {
	<-ctx.Done()
	return transport.Response{}, true
}

func TestPeersThatStallOffersCostLittle(t *testing.T) {
	var stalled atomic.Int64
	simulate(t, layout{peers: 60, perHost: 5, blocks: 100, onOffer: func(ctx context.Context, peer int) (transport.Response, bool) {
		if peer%5 != 4 {
			return transport.Response{}, false
		}
		stalled.Add(1)
		return stall(ctx)
	}}, func(t *testing.T, n *network) {
		r := n.bridge(setup{To: 100})
		if time.Sleep(15 * time.Second); len(r.stored()) != 100 {
			t.Errorf("after 15 s, %d of 100 blocks are stored", len(r.stored()))
		}
		if err := r.wait(30 * time.Second); err != nil || stalled.Load() > 12 {
			t.Fatalf("%v, after %d offers to 12 stallers", err, stalled.Load())
		}
		n.wantHosts("receipts", r.receipts, n.all(), item.Copies)
	})
}

// keyNear returns a key whose ID shares its first bits with a point.
func keyNear(point uint64, bits, nth int) ed25519.PrivateKey {
	for try := 0; ; try++ {
		seed := sha256.Sum256(fmt.Append(nil, nth, try))
		key := ed25519.NewKeyFromSeed(seed[:])
		if id := transport.PublicKey(key.Public().(ed25519.PublicKey)).ID(); (uint64(id)^point)>>(64-bits) == 0 {
			return key
		}
	}
}

func TestASybilClusterTakesNoPlaceAndDelaysNothing(t *testing.T) {
	const honest, sybilCluster = 40, 20
	sharding := item.Sharding(6)
	point := sharding.Point(sharding.Of(item.BundleKey(1)))
	for name, l := range map[string]layout{
		"that stores":  {},
		"that forgets": {behaviours: slices.Repeat([]workload.Behaviour{workload.Forget}, sybilCluster)},
		"that stalls offers": {onOffer: func(ctx context.Context, peer int) (transport.Response, bool) {
			if peer < honest {
				return transport.Response{}, false
			}
			return stall(ctx)
		}},
	} {
		l.peers, l.blocks, l.configure = honest+sybilCluster, 4, func(i int, cfg *peer.Config) {
			if i >= honest {
				cfg.Key = keyNear(point, 9, i)
			}
		}
		t.Run(name, func(t *testing.T) {
			simulate(t, l, func(t *testing.T, n *network) {
				r := n.bridge(setup{To: 4})
				r.until(t, 1, 15*time.Second)
				if err := r.wait(30 * time.Second); err != nil {
					t.Fatal(err)
				}
				for i := honest; i < honest+sybilCluster; i++ {
					for _, hosts := range r.receipts {
						delete(hosts, n.addr(i).Addr())
					}
				}
				n.wantHosts("receipts from outside the crowd", r.receipts, n.all(), item.Copies)
			})
		})
	}
}

func TestFiveHostsWithRoomAnywhereStoreABlock(t *testing.T) {
	simulate(t, layout{peers: 200, blocks: 2, onOffer: func(_ context.Context, peer int) (transport.Response, bool) {
		return transport.Response{Body: []byte{statusFull}}, peer >= item.Quorum
	}}, func(_ *testing.T, n *network) {
		n.load(30 * time.Second)
		n.wantHosts("copies", n.copies(), n.all(), item.Quorum)
	})
}

// A walled socket hears only peers and bridges' first sockets, as if its router had been opened to those alone.
type walled struct {
	transport.Conn
	up *atomic.Bool
}

func (w walled) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	for {
		n, from, err := w.Conn.ReadFromUDPAddrPort(b)
		if err != nil || !w.up.Load() || from.Addr().As4()[2] == 0 {
			return n, from, err
		}
	}
}

func TestReceiptsOfPeersThatNoStrangerCanReadDoNotCount(t *testing.T) {
	var up atomic.Bool
	up.Store(true)
	simulate(t, layout{peers: 12, blocks: 5, configure: func(i int, cfg *peer.Config) {
		if i >= item.Quorum-1 {
			cfg.Conn = walled{cfg.Conn, &up}
		}
	}}, func(t *testing.T, n *network) {
		r := n.bridge(setup{To: 5})
		if err := r.wait(2 * time.Minute); !errors.Is(err, errRunning) || len(r.stored()) > 0 {
			t.Fatalf("with four peers in a stranger's reach: %v, and %d blocks stored", err, len(r.stored()))
		}
		up.Store(false)
		if err := r.wait(2 * time.Minute); err != nil {
			t.Fatal(err)
		}
	})
}

func TestARestartedBridgeRejoinsWithoutTheBootstrapPeers(t *testing.T) {
	simulate(t, layout{peers: 12, blocks: 5}, func(t *testing.T, n *network) {
		folder := disktest.NewMem()
		r := n.bridge(setup{FS: folder})
		time.Sleep(5 * time.Second)
		folder = folder.PowerLoss(nil)
		r.stop()
		n.stopPeer(0)
		n.stopPeer(1)
		if err := n.archive.Mine(1); err != nil {
			t.Fatal(err)
		}
		n.bridge(setup{FS: folder}).until(t, 6, 30*time.Second)
	})
}

func TestABurstIsNotTakenForLostData(t *testing.T) {
	simulate(t, layout{peers: 12, blocks: 10, model: slow}, func(t *testing.T, n *network) {
		var log lockedBuffer
		r := n.bridge(setup{Logger: slog.New(slog.NewTextHandler(&log, nil))})
		time.Sleep(40 * time.Second) // the first census is about to begin
		if err := n.archive.Mine(300); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		if r.stop(); strings.Contains(log.String(), "lost data") || len(r.stored()) != 310 {
			t.Errorf("%d blocks are stored, and the bridge said:\n%s", len(r.stored()), log.String())
		}
	})
}

type lockedBuffer struct {
	sync.Mutex
	strings.Builder
}

func (b *lockedBuffer) Write(p []byte) (int, error) {
	b.Lock()
	defer b.Unlock()
	return b.Builder.Write(p)
}
