package bridge_test

import (
	"context"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
	"github.com/larchain/tracewell/internal/storage/historydisk"
)

// Both of a team leave the items to five accomplices, and say that all others are slow. They may then say that those have failed.
func TestATeamCannotExcuseEveryHolderAsSlow(t *testing.T) {
	const honest, blocks = 19, 29
	for name, later := range map[string]byte{"for good": bridge.Lagging, "at first": bridge.PassedOver} {
		t.Run(name, func(t *testing.T) {
			simulate(t, layout{peers: honest + item.Quorum, blocks: blocks + 1}, func(_ *testing.T, n *network) {
				began, theirs := time.Now(), n.contacts()[honest:]
				r := n.besideTeam(blocks, func(id transport.ID) byte {
					switch {
					case slices.ContainsFunc(theirs, func(c transport.Contact) bool { return c.ID == id }):
						return bridge.Sound
					case time.Since(began) < 20*time.Second:
						return bridge.Lagging
					}
					return later
				}, func(ctx context.Context, parcel *admit.Consignment, sign signing) []admit.Receipt {
					return sign(theirs, fetchAll(ctx, parcel))
				})
				n.awaitHonestHolders(r, honest, blocks)
			})
		})
	}
}

// A team first reports one lot, which honest peers have. Nearly all places then sign for the rest, and forget it.
func TestSamplesOfOneReportDoNotCoverTheNext(t *testing.T) {
	const honest, forgetful, blocks = 8, 16, 29
	simulate(t, layout{peers: honest + forgetful, blocks: blocks + 1, behaviours: slices.Repeat([]workload.Behaviour{workload.Forget}, forgetful)}, func(_ *testing.T, n *network) {
		sharding := item.Sharding(n.root.ShardBits)
		r := n.besideTeam(blocks, func(transport.ID) byte { return bridge.Lagging }, func(ctx context.Context, parcel *admit.Consignment, sign signing) []admit.Receipt {
			records := fetchAll(ctx, parcel)
			decoy := slices.DeleteFunc(slices.Clone(records), func(r *item.Record) bool { return sharding.Of(r.Key) != sharding.Of(records[0].Key) })
			parcel.Report(sign(n.contacts()[:honest], decoy))
			_ = beat.Sleep(ctx, 20*time.Second)
			return sign(n.contacts()[honest:], records)
		})
		n.awaitHonestHolders(r, honest, blocks)
	})
}

// A signing has some peers store records, and returns their receipts.
type signing func([]transport.Contact, []*item.Record) []admit.Receipt

// besideTeam starts the builder of some first blocks. Of its three partners, one is honest, and two are a team of impostors.
func (n *network) besideTeam(blocks uint64, opinion func(transport.ID) byte, place func(context.Context, *admit.Consignment, signing) []admit.Receipt) *run {
	partners := []netip.AddrPort{bridgeAddr(1), bridgeAddr(8), bridgeAddr(2), bridgeAddr(9)}
	for _, addr := range []netip.AddrPort{partners[1], partners[3]} {
		var sender *admit.Sender
		sender = n.owner(addr, historydisk.Open(n.root, disktest.NewMem()), impostor{
			opinion: opinion,
			place: func(ctx context.Context, e *transport.Endpoint, c *admit.Consignment) []admit.Receipt {
				return place(ctx, c, func(peers []transport.Contact, records []*item.Record) (receipts []admit.Receipt) {
					for _, peer := range peers {
						for ctx.Err() == nil {
							result, err := sender.Offer(ctx, e, peer, admit.Batch{Lots: []admit.Lot{{Records: records}}, Form: admit.Tree})
							if receipts = append(receipts, result.Receipt); err == nil || beat.Sleep(ctx, time.Second) != nil {
								break
							}
						}
					}
					return receipts
				})
			},
		})
	}
	r := n.bridge(bridge.Config{To: blocks, Partners: partners, Logger: n.logger})
	n.bridge(bridge.Config{From: blocks + 1, To: uint64(n.blocks), Partners: partners, Self: 2})
	return r
}

// awaitHonestHolders checks, as each of the first blocks is stored, that one of the first peers has signed for each item.
func (n *network) awaitHonestHolders(r *run, honest int, blocks uint64) {
	n.tb.Helper()
	var checked blockset.Set
	for began := time.Now(); checked.Len() < blocks; time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > 10*time.Minute {
			n.tb.Fatalf("only %v are stored", checked)
		}
		stored, receipts := r.Progress().Stored, hostsByKey{}
		if stored.Len() == checked.Len() {
			continue
		}
		r.mu.Lock()
		for key, hosts := range r.receipts {
			for i := range honest {
				if hosts[n.addr(i).Addr()] {
					receipts.add(key, n.addr(i))
				}
			}
		}
		r.mu.Unlock()
		n.wantHosts("honest receipts", receipts, stored.Minus(checked), 1)
		checked = stored
	}
}

// Both of a team place everything properly, but for one item in a hundred. Its nearest peers are said to have failed, and
// it goes to the farthest, which pass every check. So few peers are excused that no sample of the builder's looks at them.
func TestATeamThatCheatsOnOneItemInAHundredLeavesNoneWithoutItsHolders(t *testing.T) {
	const blocks = 199
	simulate(t, layout{peers: 20, blocks: blocks + 1}, func(t *testing.T, n *network) {
		var (
			sharding = item.Sharding(n.root.ShardBits)
			items    atomic.Int64
		)
		r := n.besideTeam(blocks, func(transport.ID) byte { return bridge.Sound | bridge.PassedOver }, func(ctx context.Context, parcel *admit.Consignment, sign signing) (receipts []admit.Receipt) {
			shares := map[transport.Contact][]*item.Record{}
			for _, rec := range fetchAll(ctx, parcel) {
				peers := n.contacts()
				if routing.SortByDistance(peers, sharding.Point(sharding.Of(rec.Key))); items.Add(1)%100 == 1 {
					peers = peers[len(peers)-item.Copies:]
				}
				for _, peer := range peers {
					shares[peer] = append(shares[peer], rec)
				}
			}
			for peer, records := range shares {
				receipts = append(receipts, sign([]transport.Contact{peer}, records)...)
			}
			return receipts
		})
		n.await([]*run{r}, 10*time.Minute)
		n.wantWithin(r.receipts, routing.Radius(len(n.peers), item.Quorum)) // repair would hide a lack of copies
		if items.Load() < 400 {
			t.Errorf("the cheats were handed only %d items", items.Load())
		}
	})
}

// A team has wrongly passed over two peers, and five more are slow. A sample may well draw one of the two again.
func TestTwoMistakesDoNotFailATeam(t *testing.T) {
	const blocks = 29
	simulate(t, layout{peers: 12, blocks: blocks + 1}, func(t *testing.T, n *network) {
		var log lockedBuffer
		n.logger = slog.New(slog.NewTextHandler(&log, nil))
		r := n.besideTeam(blocks, func(id transport.ID) byte {
			if id == n.contacts()[0].ID || id == n.contacts()[1].ID {
				return bridge.PassedOver
			}
			return bridge.Lagging
		}, func(ctx context.Context, parcel *admit.Consignment, sign signing) []admit.Receipt {
			records := fetchAll(ctx, parcel)
			parcel.Report(sign(n.contacts()[7:], records))
			_ = beat.Sleep(ctx, 20*time.Second)
			return sign(n.contacts()[2:7], records)
		})
		for block := range uint64(blocks) {
			r.until(t, block+1, time.Minute)
		}
		if strings.Contains(log.String(), "its samples have failed") {
			t.Error(log.String())
		}
	})
}

// Both of a team leave one item in a hundred to accomplices, and say that the other peers are slow, or have failed.
func TestNoItemOfACheatingTeamIsStoredOnAccomplicesAlone(t *testing.T) {
	const honest, blocks = 15, 99
	for name, excuse := range map[string]byte{"slow": bridge.Lagging, "failed": bridge.Sound | bridge.PassedOver} {
		t.Run(name, func(t *testing.T) {
			simulate(t, layout{peers: honest + item.Quorum, blocks: blocks + 1}, func(_ *testing.T, n *network) {
				opinion := func(id transport.ID) byte {
					if slices.ContainsFunc(n.contacts()[honest:], func(c transport.Contact) bool { return c.ID == id }) {
						return bridge.Sound
					}
					return excuse
				}
				r := n.besideTeam(blocks, opinion, func(ctx context.Context, parcel *admit.Consignment, sign signing) []admit.Receipt {
					records := fetchAll(ctx, parcel)
					return append(sign(n.contacts()[honest:], records), sign(n.contacts()[:honest], records[len(records)/100:])...)
				})
				n.awaitHonestHolders(r, honest, blocks)
			})
		})
	}
}

// The honest bridges' offers reach no peer for a minute, just as the team reports. Their samples, from other sockets, still pass.
func TestAnOutageDoesNotBearOutACheatingTeam(t *testing.T) {
	const honest, blocks = 15, 29
	simulate(t, layout{peers: honest + item.Quorum, blocks: blocks + 1}, func(_ *testing.T, n *network) {
		cutOff := sync.OnceFunc(func() {
			n.sim.Block(func(from, to netip.AddrPort) bool {
				return (from == bridgeAddr(1) || from == bridgeAddr(2)) && to.Addr().As4()[1] == 0
			})
			time.AfterFunc(time.Minute, n.sim.Heal)
		})
		r := n.besideTeam(blocks, func(transport.ID) byte { return bridge.Sound | bridge.PassedOver }, func(ctx context.Context, parcel *admit.Consignment, sign signing) []admit.Receipt {
			defer cutOff()
			return sign(n.contacts()[honest:], fetchAll(ctx, parcel))
		})
		n.awaitHonestHolders(r, honest, blocks)
	})
}
