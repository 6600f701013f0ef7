package bridge_test

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
)

// These times are for 2,000 blocks a machine. A modelled partner hands its parcels over between the first two. As an owner it
// stores a parcel by modelStored, without the slowest hosts, and has their receipts by modelSettled.
const (
	modelFirstParcel, modelLastParcel = 20 * time.Second, 120 * time.Second
	modelStored, modelSettled         = 300 * time.Second, 500 * time.Second
)

// A modelPartner speaks to the real bridge with the product's code, and to nobody else.
type modelPartner struct {
	*model
	index    int
	sender   *admit.Sender
	endpoint *transport.Endpoint
}

func (m *model) startPartner(ctx context.Context, index int) {
	p := &modelPartner{model: m, index: index, sender: admit.NewSender(m.root.ChainID, m.log)}
	receiver := admit.NewReceiver(m.log, m.chain, (*modelPeer)(nil).Blob, p.place)
	ready := make(chan struct{})
	p.endpoint = transport.New(must(m.sim.Listen(m.partners[index], netsim.Peer)), transport.Config{Handler: transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
		if <-ready; !req.Proved {
			return transport.Response{NeedProof: true}
		}
		m.count(req)
		reply := []byte{}
		switch wire.Type(req.Body[0]) {
		case admit.TypeHandOver:
			return receiver.Serve(p.endpoint, req)
		case admit.TypeInquiry:
			for id := range slices.Chunk(req.Body[1:], 8) {
				reply = append(reply, m.opinion(m.byID[transport.ID(binary.BigEndian.Uint64(id))]))
			}
		case admit.TypeReferral:
			if reply = []byte{bridge.Fails}; m.byID[transport.ID(binary.BigEndian.Uint64(req.Body[1:]))].behaviour == workload.Honest {
				reply[0] = bridge.WorksWell
			}
		case admit.TypeFarewell:
			m.farewells.Store(index, true)
		default:
			return p.sender.Serve(ctx, req)
		}
		return transport.Response{Body: reply}
	})})
	close(ready)
	m.tasks.Go(func() {
		<-ctx.Done()
		p.endpoint.Close()
		receiver.Close()
	})
	m.tasks.Go(func() { p.build(ctx) })
}

func (m *model) opinion(p *modelPeer) byte {
	switch since := time.Since(m.began); {
	case p.behaviour != workload.Honest:
		return bridge.PassedOver
	case (p.pool == m.slowest() || since > m.scaled(modelLastParcel)) && since < m.scaled(modelSettled): // every full host is late at times
		return bridge.Lagging
	}
	return bridge.Sound
}

// build hands the real bridge its share of the partner's blocks.
func (p *modelPartner) build(ctx context.Context) {
	var (
		random  = rand.New(rand.NewPCG(p.seed, uint64(p.index)))
		parcels [][]admit.Lot
		size    = admit.BatchBytes
	)
	add := func(rec *item.Record) {
		if size += admit.Size(rec); size > admit.BatchBytes {
			parcels, size = append(parcels, nil), admit.Size(rec)
		}
		parcels[len(parcels)-1] = append(parcels[len(parcels)-1], admit.Lot{Records: []*item.Record{rec}})
	}
	if beat.Sleep(ctx, modelFirstParcel+time.Duration(random.Int64N(int64(p.scaled(modelLastParcel-modelFirstParcel))))) != nil {
		return
	}
	for block := uint64(p.index*p.blocks + 1); block <= uint64((p.index+1)*p.blocks) && p.uplink == 0; block++ {
		if _, own := slices.BinarySearch(p.owned, p.sharding.Of(item.BundleKey(block))); own {
			add(p.record(item.BundleKey(block), block))
		}
		for i := range modelLocators {
			if random.IntN(p.machines) == 0 {
				key, shard := modelLocator(block, i), p.owned[random.IntN(len(p.owned))]
				binary.BigEndian.PutUint32(key.Name[:], uint32(shard)<<(32-p.sharding)|binary.BigEndian.Uint32(key.Name[:])>>p.sharding)
				add(p.record(key, block))
			}
		}
	}
	var handovers sync.WaitGroup
	for _, lots := range parcels {
		handovers.Go(func() { p.handOver(ctx, lots) })
	}
	handovers.Wait()
	for ctx.Err() == nil {
		if _, err := p.endpoint.Do(ctx, transport.Contact{Addr: p.partners[0]}, transport.Ask{Body: []byte{byte(admit.TypeFarewell)}}); err == nil {
			return
		}
	}
}

// handOver notes when the real bridge stores and settles a parcel.
func (p *modelPartner) handOver(ctx context.Context, lots []admit.Lot) {
	out, hosts := p.sender.Wrap(p.endpoint, p.partners[0], lots), hostsByKey{}
	defer func() { out.Close() }()
	for stored := false; ctx.Err() == nil; {
		receipts, final, err := out.HandOver(ctx)
		for _, r := range receipts {
			for _, key := range r.Keys {
				if p.peers[r.Holder.Addr].behaviour == workload.Honest {
					hosts.add(key, r.Holder.Addr)
				}
			}
		}
		least := item.Copies
		for _, l := range lots {
			least = min(least, len(hosts[l.Records[0].Key]))
		}
		if !stored && least >= item.Quorum {
			stored = true
			p.note(&p.parcelsStored)
		}
		pause := 200 * time.Second
		switch {
		case final:
			if p.note(&p.parcelsSettled); least < item.Copies {
				p.short.Add(1)
			}
			return
		case errors.Is(err, admit.ErrUnreachable):
			out.Close()
			out = p.sender.Wrap(p.endpoint, p.partners[0], lots)
			fallthrough
		case err != nil && !errors.Is(err, admit.ErrBusy):
			pause /= 10
		}
		select {
		case <-out.Ready:
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

// place is the partner as an owner.
func (p *modelPartner) place(ctx context.Context, c *admit.Consignment) error {
	signed := map[*modelPeer][]item.Item{}
	if err := c.Fetch(ctx, func(v item.Verified) error {
		it := item.Item{Key: v.Item().Key, Block: v.Item().Block}
		p.handed.Add(1)
		for _, holder := range p.honestHolders(p.sharding.Of(it.Key)) {
			signed[holder] = append(signed[holder], it)
		}
		return nil
	}); err != nil {
		return err
	}
	if p.allBusy {
		<-ctx.Done()
	}
	for _, last := range []bool{false, true} {
		by := modelStored
		if last {
			by = modelSettled
		}
		if err := beat.Sleep(ctx, max(time.Until(p.began.Add(p.scaled(by-rand.N(by/3)))), time.Second)); err != nil {
			return err
		}
		var receipts []admit.Receipt
		for peer, items := range signed {
			if (peer.pool == p.slowest()) == last {
				receipts = append(receipts, peer.sign(items))
			}
		}
		c.Report(receipts)
	}
	return nil
}

// sign has the peer hold some items, and returns its receipt as docs/protocol/writing.md has it.
func (p *modelPeer) sign(items []item.Item) admit.Receipt {
	r := admit.Receipt{Holder: p.Contact, Signer: transport.PublicKey(p.key.Public().(ed25519.PublicKey))}
	for _, it := range items {
		r.Keys = append(r.Keys, it.Key)
		p.keep(it.Key, it.Block)
	}
	copy(r.Signature[:], ed25519.Sign(p.key, fmt.Appendf(nil, "tracewell receipt 2\n%d\n%d\n%x\n", p.root.ChainID, len(r.Keys), treeRoot(r.Keys))))
	return must(admit.DecodeReceipt(binary.AppendUvarint(r.Append(nil), uint64(len(r.Keys))), admit.Tree))
}

func treeRoot(keys []item.Key) [32]byte {
	if len(keys) == 1 {
		return sha256.Sum256(wire.AppendKey([]byte{0}, keys[0]))
	}
	half := 1 << (bits.Len(uint(len(keys)-1)) - 1)
	left, right := treeRoot(keys[:half]), treeRoot(keys[half:])
	return sha256.Sum256(slices.Concat([]byte{1}, left[:], right[:]))
}
