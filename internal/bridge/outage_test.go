package bridge_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

// The line goes down before new blocks come, or while they are being placed.
func TestAnOutageOfTheBridgesLineLeavesEachItemOnItsOwnHosts(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			simulate(t, layout{peers: 12 + 12*int(seed%2), blocks: 4, blockScale: 0.03, model: slow}, func(t *testing.T, n *network) {
				const last = 44
				r := n.bridge(setup{To: last})
				time.Sleep(10 * time.Second)
				if err := n.archive.Mine(last - 4); err != nil {
					t.Fatal(err)
				}
				for seed >= 4 && r.signers(item.BundleKey(last)) < int(seed)-2 {
					time.Sleep(time.Millisecond)
				}
				n.sim.Partition(func(addr netip.AddrPort) bool { return addr.Addr().As4()[1] == 9 })
				time.Sleep(time.Duration(15_000+random.IntN(45_000)) * time.Millisecond)
				n.sim.Heal()
				n.await([]*run{r}, time.Minute)
				n.wantHosts("receipts", r.receipts, blockset.Of(blockset.Through(1, last)), item.Copies)
				if seed < 4 { // otherwise a new block may have had eight hosts already
					n.wantRadius(r.receipts)
				}
			})
		})
	}
}

// The line goes down amid a backfill, and a few peers are on the bridge's side of it.
func TestPeersAtABridgesOwnSiteDoNotHideAnOutage(t *testing.T) {
	for seed := range 6 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			simulate(t, layout{peers: 12, blocks: 60, blockScale: 0.03, model: slow}, func(_ *testing.T, n *network) {
				r := n.bridge(setup{To: 60})
				for r.signers(item.BundleKey(60)) < item.Quorum+seed%2 {
					time.Sleep(time.Millisecond)
				}
				n.sim.Partition(func(addr netip.AddrPort) bool {
					return addr.Addr().As4()[1] == 9 || slices.Contains([]netip.AddrPort{n.addr(0), n.addr(1), n.addr(2)}[:1+seed%3], addr)
				})
				time.Sleep(time.Duration(20+8*seed) * time.Second)
				n.sim.Heal()
				n.await([]*run{r}, 2*time.Minute)
				n.wantHosts("receipts", r.receipts, n.all(), item.Copies)
			})
		})
	}
}

// One peer of each host signs for everything while the other is busy, and dies unnoticed as the line goes down.
func TestAnOutageIsOutlastedForAPeerBesideADeadSigner(t *testing.T) {
	const hosts, blocks = 6, 20
	for seed := range 3 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			var cut atomic.Bool
			signsFirst := func(peer int) bool { return peer%2 == (peer/2+seed)%2 }
			busy := func(_ context.Context, peer int) (transport.Response, bool) {
				return bridge.Busy, !signsFirst(peer) && !cut.Load()
			}
			simulate(t, layout{peers: 2 * hosts, perHost: 2, blocks: blocks, blockScale: 0.03, onOffer: busy}, func(t *testing.T, n *network) {
				r := n.bridge(setup{To: blocks})
				for block := range uint64(blocks) {
					r.until(t, block+1, time.Minute)
				}
				for i := range n.peers {
					if signsFirst(i) {
						n.stopPeer(i)
					}
				}
				synctest.Wait() // the progress shows a block before the run is told of it
				r.mu.Lock()
				clear(r.receipts)
				r.mu.Unlock()
				n.sim.Partition(func(addr netip.AddrPort) bool { return addr.Addr().As4()[1] == 9 || int(addr.Addr().As4()[3]) <= seed })
				cut.Store(true)
				time.Sleep(40 * time.Second)
				n.sim.Heal()
				n.await([]*run{r}, 5*time.Minute)
				n.wantHosts("receipts of live peers", r.receipts, n.all(), 1)
				n.wantRadius(r.receipts)
			})
		})
	}
}

func TestABridgeIsCutOffUnlessFiveHostsAnswer(t *testing.T) {
	for _, c := range []struct{ peers, perHost, hostsLeft int }{{24, 1, 5}, {30, 3, 4}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			simulate(t, layout{peers: c.peers, perHost: c.perHost, blocks: 1, blockScale: 0.03}, func(t *testing.T, n *network) {
				r := n.bridge(setup{})
				time.Sleep(30 * time.Second)
				for i := c.hostsLeft * c.perHost; i < c.peers; i++ {
					n.stopPeer(i)
				}
				var checks sync.WaitGroup
				defer checks.Wait()
				for range 20 {
					checks.Go(func() {
						if got := r.CutOff(t.Context()); got != (c.hostsLeft < item.Quorum) {
							t.Errorf("with %d hosts, cut off is %v", c.hostsLeft, got)
						}
					})
				}
			})
		})
	}
}

// Each peer refuses its offers for about half a minute, and answers pings.
func TestPeersThatAllFailForAWhileAllGetTheirItems(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			var mended atomic.Bool
			refuse := func(ctx context.Context, peer int) (transport.Response, bool) {
				return transport.Response{}, !mended.Load() && beat.Sleep(ctx, time.Duration(peer)*100*time.Millisecond) == nil
			}
			simulate(t, layout{peers: 12, blocks: 20, blockScale: 0.03, onOffer: refuse}, func(_ *testing.T, n *network) {
				time.AfterFunc(time.Duration(30+3*seed)*time.Second, func() { mended.Store(true) })
				receipts := n.load(2 * time.Minute).receipts
				n.wantHosts("receipts", receipts, n.all(), item.Copies)
				n.wantRadius(receipts)
			})
		})
	}
}

func (r *run) signers(key item.Key) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.receipts[key])
}
