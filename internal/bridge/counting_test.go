package bridge_test

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
	"github.com/larchain/tracewell/internal/storage/historydisk"
)

func TestAWipedPeersHostCountsOnce(t *testing.T) {
	simulate(t, layout{peers: 4, blocks: 3}, func(t *testing.T, n *network) {
		r := n.bridge(bridge.Config{To: 3})
		time.Sleep(30 * time.Second)
		n.stopPeer(3)
		time.Sleep(10 * time.Minute)
		n.disks[3] = disktest.NewMem()
		n.configure = func(_ int, cfg *peer.Config) { cfg.Key = peerKey(9) }
		n.startPeer(3)
		if err := r.wait(3 * time.Minute); !errors.Is(err, errRunning) || len(r.stored()) > 0 {
			t.Fatalf("with four hosts: %v, and %d blocks stored", err, len(r.stored()))
		}
	})
}

func TestAPeerThatHasLeftIsNotOneOfTheFive(t *testing.T) {
	simulate(t, layout{peers: 5, blocks: 3}, func(t *testing.T, n *network) {
		n.stopPeer(4)
		r := n.bridge(bridge.Config{To: 3})
		time.Sleep(30 * time.Second)
		n.stopPeer(3)
		time.Sleep(10 * time.Minute)
		n.startPeer(4)
		if err := r.wait(3 * time.Minute); !errors.Is(err, errRunning) || len(r.stored()) > 0 {
			t.Fatalf("with four hosts: %v, and %d blocks stored", err, len(r.stored()))
		}
		n.startPeer(3)
		if err := r.wait(3 * time.Minute); err != nil {
			t.Fatal(err)
		}
	})
}

func TestWaitingBlocksAreStoredAfterTwoPeersExchangeAddresses(t *testing.T) {
	simulate(t, layout{peers: 5, blocks: 3}, func(t *testing.T, n *network) {
		n.stopPeer(4)
		r := n.bridge(bridge.Config{To: 3})
		time.Sleep(30 * time.Second)
		n.stopPeer(3)
		n.disks[3], n.disks[4] = n.disks[4], n.disks[3]
		n.configure = func(i int, cfg *peer.Config) { cfg.Key = peerKey(3 + 4 - i) }
		n.startPeer(3)
		n.startPeer(4)
		if err := r.wait(10 * time.Minute); err != nil {
			t.Fatal(err)
		}
		n.wantHosts("copies", n.copies(), n.all(), item.Quorum)
	})
}

func TestLocatorsThatTheSourceLeavesOutAreStored(t *testing.T) {
	simulate(t, layout{peers: 8, blocks: 6}, func(t *testing.T, n *network) {
		short := tampered{n.archive, func(block uint64, items []item.Item) ([]item.Item, error) { return items[:1+block%2], nil }}
		if err := n.bridge(bridge.Config{To: 6, Source: short}).wait(time.Minute); err != nil {
			t.Fatal(err)
		}
		n.wantHosts("copies", n.copies(), n.all(), item.Copies)
	})
}

// No item of these blocks is long enough to be slow in coming, and with so many shards an offer may hold just one.
func TestPeersThatDripDoNotCountForShortItems(t *testing.T) {
	for _, delay := range []time.Duration{2 * time.Millisecond, 250 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			l := layout{
				peers: 30, blocks: 3, blockScale: 0.01, shardBits: 16, model: netsim.Uniform{Path: netsim.Path{Delay: delay}}, age: time.Minute,
				behaviours: slices.Repeat([]workload.Behaviour{workload.Drip}, 15),
			}
			simulate(t, l, func(_ *testing.T, n *network) {
				n.load(3 * time.Minute)
				n.wantHosts("honest copies", n.copies(), n.all(), item.Copies)
			})
		})
	}
}

// An owner has four good signers for every item. The fifth is good too, but for the parcel's last item.
func TestEachOfAPartnersSignersIsChecked(t *testing.T) {
	const good = 16
	for name, behaviour := range map[string]workload.Behaviour{"forgets": workload.Forget, "drips": workload.Drip, "is hidden from dialers": workload.Honest} {
		t.Run(name, func(t *testing.T) {
			simulate(t, layout{peers: good + 1, blocks: 20, behaviours: []workload.Behaviour{behaviour}}, func(t *testing.T, n *network) {
				var sender *admit.Sender
				sender = n.owner(bridgeAddr(2), historydisk.Open(n.root, disktest.NewMem()),
					impostor{place: func(ctx context.Context, e *transport.Endpoint, c *admit.Consignment) (receipts []admit.Receipt) {
						all := fetchAll(ctx, c)
						last := len(all) - 1
						for i, records := range map[int][]*item.Record{0: all, 1: all, 2: all, 3: all, 4: all[:last], good: all[last:]} {
							result, err := sender.Offer(ctx, e, n.peers[i].Contact(), admit.Batch{Lots: []admit.Lot{{Records: records}}, Form: admit.Tree})
							if err != nil {
								t.Error(err)
							}
							receipts = append(receipts, result.Receipt)
						}
						if behaviour == workload.Honest {
							n.sim.Block(func(from, to netip.AddrPort) bool { return to == n.addr(good) && from.Addr().As4()[1] == 0 })
						}
						return receipts
					}})
				r := n.share(1, 2)[0]
				for block := range uint64(n.blocks) {
					r.until(t, block+1, time.Minute)
				}
				n.disks = n.disks[:good]
				n.wantHosts("good copies", n.copies(), n.all(), item.Quorum)
			})
		})
	}
}

// The five are sound peers, but the owner has chosen them, and so they may all be its own.
func TestAPartnerCannotPassOverTheCore(t *testing.T) {
	simulate(t, layout{peers: 24, blocks: 6}, func(t *testing.T, n *network) {
		n.lyingOwner(bridgeAddr(2), []int{0, 1, 2, 3, 4})
		r := n.share(1, 2)[0]
		for block := range uint64(n.blocks) {
			r.until(t, block+1, 30*time.Second)
		}
		r.stop()
		n.wantWithin(r.receipts, routing.Radius(len(n.peers), item.Quorum))
	})
}
