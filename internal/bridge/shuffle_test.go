package bridge_test

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/overlay/logsync"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
	"github.com/larchain/tracewell/internal/storage/historydisk"
)

// share starts the first bridges of some partners, with equal ranges.
func (n *network) share(started, partners int) []*run {
	return n.shareBlocks(started, partners, n.blocks)
}

func (n *network) shareBlocks(started, partners, blocks int) (runs []*run) {
	var addrs []netip.AddrPort
	for i := range partners {
		addrs = append(addrs, bridgeAddr(i+1))
	}
	for i := range started {
		from, to := uint64(i*blocks/started+1), uint64((i+1)*blocks/started)
		runs = append(runs, n.bridge(bridge.Config{From: from, To: to, Partners: addrs, Self: i}))
	}
	return runs
}

func (n *network) await(runs []*run, within time.Duration) {
	n.tb.Helper()
	giveUp := time.Now().Add(within)
	for _, r := range runs {
		if err := r.wait(time.Until(giveUp)); err != nil {
			n.tb.Fatal(err)
		}
	}
}

// Alone, each of these bridges would make an offer to nearly every peer.
func TestPartnersMakeFewOffersAndKeepTheirOwnReceipts(t *testing.T) {
	const peers, partners = 60, 20
	var offers atomic.Int64
	simulate(t, layout{
		peers: peers, perHost: 3, blocks: 6 * partners, shardBits: 9,
		behaviours: slices.Repeat([]workload.Behaviour{workload.Forget, workload.Stall, workload.Junk, workload.Deny}, 2),
		onOffer: func(context.Context, int) (transport.Response, bool) {
			offers.Add(1)
			return transport.Response{}, false
		},
	}, func(t *testing.T, n *network) {
		n.await(n.share(partners, partners), time.Minute)
		n.wantHosts("honest copies", n.copies(), n.all(), item.Copies)
		if t.Logf("%d offers", offers.Load()); offers.Load() > peers*partners/2 {
			t.Fail()
		}
	})
}

func TestAnAbsentPartnerOnlyDelays(t *testing.T) {
	simulate(t, layout{peers: 12, blocks: 10}, func(_ *testing.T, n *network) {
		n.await(n.share(2, 3), 4*time.Minute)
		n.wantHosts("copies", n.copies(), n.all(), item.Copies)
	})
}

// A stuck partner answers no handover, or says "busy" to each.
func TestAStuckPartnerOnlyDelays(t *testing.T) {
	for name, answer := range map[string]func(context.Context) transport.Response{
		"silent": func(ctx context.Context) transport.Response { resp, _ := stall(ctx); return resp },
		"busy":   func(context.Context) transport.Response { return admit.Busy() },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, layout{peers: 12, blocks: 10}, func(t *testing.T, n *network) {
				handler := transport.HandlerFunc(func(ctx context.Context, _ transport.Request) transport.Response { return answer(ctx) })
				defer transport.New(must(n.sim.Listen(bridgeAddr(2), netsim.Peer)), transport.Config{Handler: handler}).Close()
				r := n.share(1, 2)[0]
				for block := range uint64(n.blocks) {
					r.until(t, block+1, 4*time.Minute)
				}
			})
		})
	}
}

func TestASlowPartnerIsNotGivenUpWhileParcelsComeBack(t *testing.T) {
	simulate(t, layout{peers: 8, blocks: 8}, func(t *testing.T, n *network) {
		partners := []netip.AddrPort{bridgeAddr(1), bridgeAddr(2), bridgeAddr(3)}
		for i, addr := range partners[1:] {
			free := time.Now().Add(time.Duration(i+1) * 2 * time.Minute)
			handler := transport.HandlerFunc(func(context.Context, transport.Request) transport.Response {
				if time.Now().Before(free) {
					return admit.Busy()
				}
				return transport.Response{Body: []byte{0, 1}} // final, with no receipts
			})
			defer transport.New(must(n.sim.Listen(addr, netsim.Peer)), transport.Config{Handler: handler}).Close()
		}
		var log lockedBuffer
		r := n.bridge(bridge.Config{To: 8, Partners: partners, Logger: slog.New(slog.NewTextHandler(&log, nil))})
		r.until(t, 8, 5*time.Minute)
		if r.stop(); strings.Contains(log.String(), "partner") {
			t.Error(log.String())
		}
	})
}

func TestAnOwnerThatStartsAgainIsHandedItsParcelsAgain(t *testing.T) {
	var free atomic.Bool
	simulate(t, layout{peers: 12, blocks: 8, onOffer: func(context.Context, int) (transport.Response, bool) {
		return admit.Busy(), !free.Load()
	}}, func(t *testing.T, n *network) {
		var log lockedBuffer
		partners := []netip.AddrPort{bridgeAddr(1), bridgeAddr(2)}
		builder := n.bridge(bridge.Config{To: 4, Partners: partners, Logger: slog.New(slog.NewTextHandler(&log, nil))})
		owner := bridge.Config{From: 5, To: 8, Partners: partners, Self: 1}
		first := n.bridge(owner)
		time.Sleep(20 * time.Second)
		first.stop()
		free.Store(true)
		n.bridges-- // the same address
		n.await([]*run{builder, n.bridge(owner)}, time.Minute)
		n.wantHosts("copies", n.copies(), n.all(), item.Copies)
		if strings.Contains(log.String(), "partner") {
			t.Error(log.String())
		}
	})
}

// One bridge's range is settled early, and the other cannot hear it for a while.
func TestAMissedFarewellIsSaidAgain(t *testing.T) {
	simulate(t, layout{peers: 8, blocks: 4}, func(t *testing.T, n *network) {
		var (
			partners  = []netip.AddrPort{bridgeAddr(1), bridgeAddr(2)}
			deafUntil = time.Now().Add(time.Minute)
			heard     atomic.Bool
		)
		handler := transport.HandlerFunc(func(_ context.Context, req transport.Request) transport.Response {
			if wire.Type(req.Body[0]) != admit.TypeFarewell {
				return transport.Response{Body: []byte{0, 1}} // final, with no receipts
			} else if time.Now().Before(deafUntil) {
				return transport.Response{}
			}
			heard.Store(true)
			return transport.Response{Body: []byte{}}
		})
		defer transport.New(must(n.sim.Listen(partners[1], netsim.Peer)), transport.Config{Handler: handler}).Close()
		n.bridge(bridge.Config{To: 4, Partners: partners}).until(t, 4, 20*time.Second)
		if time.Sleep(time.Until(deafUntil) + 20*time.Second); !heard.Load() {
			t.Error("the partner is left to wait")
		}
	})
}

// spoilt is a source with a wrong byte in one part of some bundles.
type spoilt struct {
	bridge.Source
	blocks blockset.Set
	head   bool // or else the last part
}

func (s spoilt) Items(ctx context.Context, block uint64) ([]item.Item, error) {
	items, err := s.Source.Items(ctx, block)
	if err == nil && s.blocks.Has(block) {
		items = slices.Clone(items)
		items[0].Parts = slices.Clone(items[0].Parts)
		part := &items[0].Parts[len(items[0].Parts)-1]
		if s.head {
			part = &items[0].Parts[0]
		}
		part.Data = append(slices.Clip(part.Data), 0)
	}
	return items, err
}

func TestAWrongBundleStopsItsBuilderWhoeverOwnsIt(t *testing.T) {
	for _, block := range []uint64{1, 2} {
		// Only a peer finds a wrong tape, and it then shuns the owner for 30 s.
		for head, within := range map[bool]time.Duration{true: 10 * time.Second, false: time.Minute} {
			t.Run(fmt.Sprint(block, head), func(t *testing.T) {
				simulate(t, layout{peers: 8, blocks: 4}, func(t *testing.T, n *network) {
					partners := []netip.AddrPort{bridgeAddr(1), bridgeAddr(2)}
					builder := n.bridge(bridge.Config{To: 2, Partners: partners, Source: spoilt{n.archive, blockset.Of(blockset.Through(block, block)), head}})
					owner := n.bridge(bridge.Config{From: 3, To: 4, Partners: partners, Self: 1})
					if err := builder.wait(within); err == nil || !strings.Contains(err.Error(), fmt.Sprint("the source gave a wrong bundle ", block)) {
						t.Errorf("the builder ended with %v", err)
					}
					owner.until(t, 3, 5*time.Minute)
					owner.until(t, 4, 5*time.Minute)
				})
			})
		}
	}
}

// A partner hands over a parcel of junk every 20 s.
func TestAPartnersJunkHasAnOwnerShunnedOnlyOnce(t *testing.T) {
	var log lockedBuffer
	simulate(t, layout{peers: 8, blocks: 40, configure: func(_ int, cfg *peer.Config) {
		cfg.Logger = slog.New(slog.NewTextHandler(&log, nil))
	}}, func(t *testing.T, n *network) {
		wrap := n.junkSender(bridgeAddr(2), bridgeAddr(1))
		n.bridge(bridge.Config{To: 4, Partners: []netip.AddrPort{bridgeAddr(1), bridgeAddr(2)}})
		rejections := 0
		for block := uint64(5); block <= 40; block += 3 {
			parcel := wrap(block, block+2)
			time.Sleep(20 * time.Second)
			if receipts, _, err := parcel.HandOver(t.Context()); err != nil || len(receipts) > 0 {
				t.Fatalf("block %d: %d receipts, %v", block, len(receipts), err)
			}
			rejections = cmp.Or(rejections, strings.Count(log.String(), "refused a batch"))
		}
		if all := strings.Count(log.String(), "refused a batch"); rejections == 0 || all != rejections {
			t.Errorf("peers rejected %d offers for the first parcel, and %d in all", rejections, all)
		}
	})
}

// late is a source that takes half a minute over a block.
type late struct{ bridge.Source }

func (s late) Items(ctx context.Context, block uint64) ([]item.Item, error) {
	time.Sleep(30 * time.Second)
	return s.Source.Items(ctx, block)
}

// Peers sign for bundles that they hold already, and a spot check against the junk then fails.
func TestAPartnersJunkPutsNoHolderUnderSuspicion(t *testing.T) {
	simulate(t, layout{peers: 8, blocks: 20}, func(t *testing.T, n *network) {
		n.load(time.Minute)
		wrap := n.junkSender(bridgeAddr(3), bridgeAddr(2))
		owner := n.bridge(bridge.Config{To: 1, Partners: []netip.AddrPort{bridgeAddr(2), bridgeAddr(3)}, Source: late{n.archive}})
		time.Sleep(5 * time.Second)
		wrap(2, 20)
		owner.until(t, 1, 4*time.Minute)
	})
}

// junkSender returns a function that hands an owner some bundles with wrong tapes.
func (n *network) junkSender(from, owner netip.AddrPort) func(first, last uint64) *admit.Parcel {
	ctx, headers := n.tb.Context(), historydisk.Open(n.root, disktest.NewMem())
	if err := headers.Pull(ctx, n.archive); err != nil {
		n.tb.Fatal(err)
	}
	sender := admit.NewSender(n.root.ChainID, headers)
	e := transport.New(must(n.sim.Listen(from, netsim.Peer)), transport.Config{Handler: sender})
	n.tb.Cleanup(func() { e.Close() })
	return func(first, last uint64) *admit.Parcel {
		var records []*item.Record
		for block := first; block <= last; block++ {
			if it := must(spoilt{n.archive, n.all(), false}.Items(ctx, block))[0]; len(it.Parts) > 1 {
				records = append(records, it.Pack(must(headers.Header(block)).Stub(), item.Blob.Pack))
			}
		}
		parcel := sender.Wrap(e, owner, []admit.Lot{{Records: records}})
		if _, _, err := parcel.HandOver(ctx); !errors.Is(err, admit.ErrBusy) {
			n.tb.Fatalf("the owner did not take the parcel in hand: %v", err)
		}
		return parcel
	}
}

func TestALyingPartnerOnlyDelays(t *testing.T) {
	const honest = 12
	forgetful := slices.Repeat([]workload.Behaviour{workload.Forget}, item.Quorum)
	for name, signers := range map[string][]int{
		"no receipts":            nil,
		"too few":                {0, 1, 2, 3},
		"the same again":         {0, 0, 0, 1, 1, 1},
		"from peers that forget": {honest, honest + 1, honest + 2, honest + 3, honest + 4},
		"one of which forgets":   {0, 1, 2, 3, honest},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, layout{peers: honest + len(forgetful), blocks: 6, behaviours: forgetful}, func(t *testing.T, n *network) {
				parcels := n.lyingOwner(bridgeAddr(2), signers)
				r := n.share(1, 2)[0]
				for block := range uint64(n.blocks) {
					r.until(t, block+1, 30*time.Second)
				}
				n.wantHosts("honest copies", n.copies(), n.all(), item.Quorum)
				if parcels.Load() == 0 {
					t.Error("the liar was handed nothing")
				}
			})
		})
	}
}

// lyingOwner answers handovers with the true receipts of some peers, and counts them.
func (n *network) lyingOwner(addr netip.AddrPort, signers []int) (parcels *atomic.Int32) {
	var (
		log    = historydisk.Open(n.root, disktest.NewMem())
		sender *admit.Sender
	)
	parcels = new(atomic.Int32)
	sender = n.owner(addr, log, impostor{place: func(ctx context.Context, e *transport.Endpoint, c *admit.Consignment) (receipts []admit.Receipt) {
		parcels.Add(1)
		lot := admit.Lot{Records: fetchAll(ctx, c)}
		for _, i := range signers {
			result, err := sender.Offer(ctx, e, n.peers[i].Contact(), admit.Batch{Lots: []admit.Lot{lot}, Form: admit.Tree})
			if err != nil {
				n.tb.Error(err)
			}
			receipts = append(receipts, result.Receipt)
		}
		return receipts
	}})
	return parcels
}

// fetchAll returns a parcel's records, or those that came before the test ended.
func fetchAll(ctx context.Context, c *admit.Consignment) (all []*item.Record) {
	_ = c.Fetch(ctx, func(v item.Verified) error {
		all = append(all, v.Item().Pack(v.Stub(), item.Blob.Pack))
		return nil
	})
	return all
}

// An impostor is what a test's own partner does.
type impostor struct {
	// place returns a parcel's receipts, to which junk is added.
	place func(context.Context, *transport.Endpoint, *admit.Consignment) []admit.Receipt
	// opinion, if not nil, answers inquiries.
	opinion    func(transport.ID) byte
	onFarewell func()
}

// owner starts an impostor.
func (n *network) owner(addr netip.AddrPort, log *history.Log, acts impostor) *admit.Sender {
	var (
		sender   = admit.NewSender(n.root.ChainID, log)
		mux      wire.Mux
		endpoint atomic.Pointer[transport.Endpoint]
	)
	mux.Handle(sender, admit.SenderTypes...)
	mux.Handle(logsync.New(logsync.Config{Log: log}), logsync.Types...)
	noBlobs := func(item.BlobHash) (item.PackedBlob, error) { return item.PackedBlob{}, errors.ErrUnsupported }
	receiver := admit.NewReceiver(log, bundle.Verifier{}, noBlobs, func(ctx context.Context, c *admit.Consignment) error {
		c.Report(append(acts.place(ctx, endpoint.Load(), c), admit.Receipt{Holder: n.peers[0].Contact()}))
		return nil
	})
	n.tb.Cleanup(receiver.Close)
	mux.Handle(transport.HandlerFunc(func(_ context.Context, req transport.Request) transport.Response {
		reply := []byte{}
		switch kind := wire.Type(req.Body[0]); {
		case !req.Proved:
			return transport.Response{NeedProof: true}
		case kind == admit.TypeHandOver:
			return receiver.Serve(endpoint.Load(), req)
		case kind == admit.TypeFarewell && acts.onFarewell != nil:
			acts.onFarewell()
		case kind == admit.TypeInquiry && acts.opinion != nil:
			for id := range slices.Chunk(req.Body[1:], 8) {
				reply = append(reply, acts.opinion(transport.ID(binary.BigEndian.Uint64(id))))
			}
		}
		return transport.Response{Body: reply}
	}), admit.TypeHandOver, admit.TypeFarewell, admit.TypeInquiry)
	endpoint.Store(transport.New(must(n.sim.Listen(addr, netsim.Peer)), transport.Config{Handler: &mux}))
	n.tb.Cleanup(func() { endpoint.Load().Close() })
	return sender
}

// signedBy has a peer store records, and returns its receipt.
func (n *network) signedBy(ctx context.Context, sender *admit.Sender, e *transport.Endpoint, peer transport.Contact, records []*item.Record) admit.Receipt {
	result, err := sender.Offer(ctx, e, peer, admit.Batch{Lots: []admit.Lot{{Records: records}}, Form: admit.Tree})
	if err != nil {
		n.tb.Error(err)
	}
	return result.Receipt
}

// Of four partners, the second and the fourth are a team. The second gives one item in a hundred only
// to the peers that are farthest from it, which pass every check. Its deputy is a real bridge.
func TestAnOwnerThatCheatsOnOneItemInAHundredLeavesNoneWithoutItsHolders(t *testing.T) {
	simulate(t, layout{peers: 20, blocks: 200}, func(t *testing.T, n *network) {
		var (
			partners = []netip.AddrPort{bridgeAddr(1), bridgeAddr(9), bridgeAddr(2), bridgeAddr(3)}
			sharding = item.Sharding(n.root.ShardBits)
			sender   *admit.Sender
			items    atomic.Int64
		)
		sender = n.owner(partners[1], historydisk.Open(n.root, disktest.NewMem()), impostor{
			opinion: func(transport.ID) byte { return bridge.Sound },
			place: func(ctx context.Context, e *transport.Endpoint, c *admit.Consignment) (receipts []admit.Receipt) {
				shares := map[transport.Contact][]*item.Record{}
				for _, rec := range fetchAll(ctx, c) {
					peers := n.contacts()
					if routing.SortByDistance(peers, sharding.Point(sharding.Of(rec.Key))); items.Add(1)%100 == 1 {
						peers = peers[len(peers)-item.Copies:]
					}
					for _, peer := range peers {
						shares[peer] = append(shares[peer], rec)
					}
				}
				for peer, records := range shares {
					receipts = append(receipts, n.signedBy(ctx, sender, e, peer, records))
				}
				return receipts
			},
		})
		var runs []*run
		for i, self := range []int{0, 2, 3} {
			runs = append(runs, n.bridge(bridge.Config{From: []uint64{1, 199, 200}[i], To: []uint64{198, 199, 200}[i], Partners: partners, Self: self}))
		}
		n.await(runs, 5*time.Minute)
		for _, r := range runs {
			n.wantWithin(r.receipts, routing.Radius(len(n.peers), item.Quorum)) // repair would hide a lack of copies
		}
		if items.Load() < 200 {
			t.Errorf("the cheat was handed only %d items", items.Load())
		}
	})
}

// Both of a team leave everything to the same five peers, and say that all others have failed.
func TestATeamThatLiesTogetherIsFoundOut(t *testing.T) {
	const honest = 19
	for _, accomplices := range []workload.Behaviour{workload.Forget, workload.Honest} {
		t.Run(string(accomplices), func(t *testing.T) {
			simulate(t, layout{peers: honest + item.Quorum, blocks: 30, behaviours: slices.Repeat([]workload.Behaviour{accomplices}, item.Quorum)}, func(t *testing.T, n *network) {
				partners, theirs := []netip.AddrPort{bridgeAddr(1), bridgeAddr(8), bridgeAddr(2), bridgeAddr(9)}, n.contacts()[honest:]
				for _, addr := range []netip.AddrPort{partners[1], partners[3]} {
					var sender *admit.Sender
					sender = n.owner(addr, historydisk.Open(n.root, disktest.NewMem()), impostor{
						opinion: func(id transport.ID) byte {
							if slices.ContainsFunc(theirs, func(c transport.Contact) bool { return c.ID == id }) {
								return bridge.Sound
							}
							return bridge.PassedOver
						},
						place: func(ctx context.Context, e *transport.Endpoint, c *admit.Consignment) (receipts []admit.Receipt) {
							records := fetchAll(ctx, c)
							for _, peer := range theirs {
								receipts = append(receipts, n.signedBy(ctx, sender, e, peer, records))
							}
							return receipts
						},
					})
				}
				var log lockedBuffer
				r := n.bridge(bridge.Config{To: 29, Partners: partners, Logger: slog.New(slog.NewTextHandler(&log, nil))})
				n.bridge(bridge.Config{From: 30, To: 30, Partners: partners, Self: 2})
				for block := range uint64(29) {
					r.until(t, block+1, time.Minute)
				}
				r.stop()
				n.wantHosts("honest receipts", n.below(honest, r), blockset.Of(blockset.Through(1, 29)), 1)
				if !strings.Contains(log.String(), "its samples have failed") {
					t.Error("the log does not name the liars:", log.String())
				}
			})
		})
	}
}

// One of four partners is killed while it has everybody's parcels in hand, some of them stored, and starts again on its folder.
func TestAKilledPartnerCarriesOnAndTheOthersLoseNothing(t *testing.T) {
	for _, down := range []time.Duration{20 * time.Second, 5 * time.Minute} {
		t.Run(down.String(), func(t *testing.T) {
			var free time.Time
			simulate(t, layout{peers: 12, blocks: 40, onOffer: func(_ context.Context, peer int) (transport.Response, bool) {
				return admit.Busy(), peer < 4 && time.Now().Before(free)
			}}, func(t *testing.T, n *network) {
				free = time.Now().Add(time.Minute)
				runs, folder := n.shareBlocks(3, 4, 30), disktest.NewMem()
				cfg := bridge.Config{From: 31, To: 40, Partners: []netip.AddrPort{bridgeAddr(1), bridgeAddr(2), bridgeAddr(3), bridgeAddr(4)}, Self: 3, FS: folder}
				first := n.bridge(cfg)
				first.until(t, 40, 50*time.Second)
				first.conn.SetPaused(true)
				cfg.FS = folder.Clone()
				first.stop()
				if p := first.Progress(); p.Settled.Len() == 10 {
					t.Fatal("it was killed too late")
				}
				time.Sleep(down)
				n.bridges-- // the same address
				n.await(append(runs, n.bridge(cfg)), 12*time.Minute)
				receipts := n.savedReceipts(cfg.FS)
				for _, r := range runs {
					maps.Copy(receipts, r.receipts)
				}
				n.wantHosts("receipts", receipts, n.all(), item.Copies)
			})
		})
	}
}
