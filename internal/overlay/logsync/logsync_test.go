package logsync

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
	"github.com/larchain/tracewell/internal/storage/historydisk"
)

func grow(b *history.Builder, size uint64) *history.Builder {
	for n := b.Size(); n < size; n++ {
		b.Append(sha256.Sum256(binary.AppendUvarint(nil, n)))
	}
	return b
}

type node struct {
	*Syncer
	log      *history.Log
	table    *routing.Table
	endpoint *transport.Endpoint
	contact  transport.Contact
	stop     func()
}

type network struct {
	tb    testing.TB
	sim   *netsim.Network
	chain *history.Builder
	root  *history.Root
	nodes []*node
	// source, if not nil, makes the next node a bridge.
	source history.Feed
}

func newNetwork(tb testing.TB) *network {
	chain := grow(historytest.NewBuilder(), 1)
	return &network{tb: tb, sim: netsim.New(netsim.WAN{Seed: 1}, 1), chain: chain, root: chain.Root(8)}
}

// add starts a node that knows the given others. A handler, if any, replaces its own.
func (n *network) add(log *history.Log, handler transport.Handler, knows ...*node) *node {
	addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(len(n.nodes) / 250), byte(1 + len(n.nodes)%250)}), 7000)
	conn, err := n.sim.Listen(addr, netsim.Peer)
	if err != nil {
		n.tb.Fatal(err)
	}
	d := &node{log: log, table: routing.NewTable(0, history.ByAddress)}
	for _, other := range knows {
		d.table.Add(other.contact)
	}
	if d.Syncer = New(Config{Log: log, Table: d.table, Source: n.source}); handler == nil {
		handler = d.Syncer
	}
	d.endpoint = transport.New(conn, transport.Config{Handler: handler})
	d.contact = transport.Contact{ID: d.endpoint.ID(), Addr: addr}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { d.Run(ctx, d.endpoint) })
	d.stop = sync.OnceFunc(func() {
		cancel()
		running.Wait()
		d.endpoint.Close()
	})
	n.tb.Cleanup(d.stop)
	n.nodes = append(n.nodes, d)
	return d
}

// advance grows the chain, and gives it to one node as a bridge's source would.
func (n *network) advance(d *node, size uint64) {
	if err := d.log.Pull(context.Background(), grow(n.chain, size)); err != nil {
		n.tb.Fatal(err)
	}
}

func (n *network) at(size uint64) (count int) {
	for _, d := range n.nodes {
		if d.log.Size() >= size {
			count++
		}
	}
	return count
}

func TestCheckpointSpreadsByItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodes, rounds = 200, 5
		n := newNetwork(t)
		for range nodes {
			n.add(historytest.NewLog(n.root, n.chain), nil)
		}
		for _, d := range n.nodes {
			for _, other := range n.nodes {
				d.table.Add(other.contact)
			}
		}
		for size := uint64(2); size < 2+rounds; size++ {
			n.advance(n.nodes[0], size)
			if time.Sleep(4 * time.Second); n.at(size) < nodes*9/10 {
				t.Errorf("after 4 s, size %d has reached %d of %d nodes", size, n.at(size), nodes)
			}
		}
		var sent uint64
		for _, d := range n.nodes {
			sent += d.endpoint.Stats().Sent
		}
		if each := sent / nodes / rounds; each > 2500 {
			t.Errorf("a checkpoint cost each node %d bytes", each)
		}
		if time.Sleep(2 * time.Minute); n.at(1+rounds) != nodes {
			t.Errorf("with no hint from a neighbour, %d nodes never caught up", nodes-n.at(1+rounds))
		}
	})
}

func TestNewPeerCatchesUpBeforeItAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		old := n.add(history.NewLog(n.root), nil)
		n.advance(old, 70_000)
		folder := disktest.NewMem()
		fresh := n.add(historydisk.Open(n.root, folder), nil)
		if _, err := Newest(t.Context(), old.endpoint, fresh.contact, n.root.Anchor()); !errors.Is(err, history.ErrBehind) {
			t.Errorf("an empty log answered with %v", err)
		}
		fresh.table.Add(old.contact)
		time.Sleep(5 * time.Second)
		if a, err := Newest(t.Context(), old.endpoint, fresh.contact, n.root.Anchor()); err != nil || a.Size() != 70_000 {
			t.Errorf("the new peer proves size %d: %v", a.Size(), err)
		}
		if fresh.stop(); historydisk.Open(n.root, folder.PowerLoss(nil)).Size() != 70_000 {
			t.Error("the log was not saved")
		}
	})
}

func TestForgersAndStallersDelayNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		victim := n.add(historytest.NewLog(n.root, n.chain), nil)
		forged := grow(history.NewBuilder(historytest.ChainID, historytest.Attesters(8)[4:]), 900)
		stall := transport.HandlerFunc(func(ctx context.Context, _ transport.Request) transport.Response {
			<-ctx.Done()
			return transport.Response{}
		})
		for _, handler := range []transport.Handler{nil, nil, stall, stall, stall, stall, stall, stall} {
			liar := n.add(historytest.NewLog(forged.Root(8), forged), handler)
			if err := Announce(t.Context(), liar.endpoint, victim.contact, 900); err != nil {
				t.Fatal(err)
			}
		}
		if time.Sleep(5 * time.Second); victim.log.Size() != 1 {
			t.Fatalf("a forged checkpoint took the log to size %d", victim.log.Size())
		}
		n.advance(n.add(history.NewLog(n.root), nil, victim), 2)
		if time.Sleep(5 * time.Second); victim.log.Size() != 2 {
			t.Error("the liars kept a genuine checkpoint out")
		}
	})
}

func TestReturningPeerGetsTheEpochThatClosedWithoutIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		stayed := n.add(history.NewLog(n.root), nil)
		n.advance(stayed, 600)
		log := historytest.NewLog(n.root, n.chain)
		header, err := log.Header(590)
		if err != nil {
			t.Fatal(err)
		}
		n.advance(stayed, 1100)
		n.advance(stayed, 9000)
		newcomer := n.add(historytest.NewLog(n.root, n.chain), nil)
		n.add(log, nil, stayed, newcomer)
		time.Sleep(10 * time.Minute)
		if stub, err := log.Complete(590, header.Stub()); err != nil || len(stub) != history.StubSize {
			t.Errorf("the stub has %d bytes: %v", len(stub), err)
		}
	})
}

func TestPeersThatAreBackWithOlderDisksHearFromAnIdleBridge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		peer := n.add(history.NewLog(n.root), nil)
		n.source = n.chain
		bridge := n.add(history.NewLog(n.root), nil, peer)
		n.source = nil
		older := historytest.NewLog(n.root, grow(n.chain, 600))
		header, _ := older.Header(590)
		n.advance(bridge, 9000)
		time.Sleep(time.Minute)
		// One is behind. The other has caught up elsewhere, and misses an epoch that only the bridge has.
		if err := older.Pull(t.Context(), peer.log); err != nil {
			t.Fatal(err)
		}
		behind, missing := n.add(history.NewLog(n.root), nil), n.add(older, nil)
		bridge.table.Add(behind.contact)
		bridge.table.Add(missing.contact)
		time.Sleep(3 * time.Minute)
		if stub, _ := missing.log.Complete(590, header.Stub()); behind.log.Size() != 9000 || len(stub) != history.StubSize {
			t.Errorf("one peer is at size %d, and the other's stub has %d bytes", behind.log.Size(), len(stub))
		}
	})
}

func TestAnIdleBridgeTellsItsPeersInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const peers = 24
		n := newNetwork(t)
		for range peers {
			n.add(history.NewLog(n.root), nil)
		}
		n.source = n.chain
		n.advance(n.add(history.NewLog(n.root), nil, n.nodes...), 100)
		if time.Sleep((peers/fanOut + 3) * idlePoll); n.at(100) != peers+1 {
			t.Errorf("%d of %d peers were never told", peers+1-n.at(100), peers)
		}
	})
}

// canned is a caller that gets one reply to every request.
type canned []byte

func (c canned) Do(context.Context, transport.Contact, transport.Ask) (transport.Reply, error) {
	return transport.Reply{Body: c}, nil
}

func FuzzMessages(f *testing.F) {
	chain := grow(historytest.NewBuilder(), 1)
	root := chain.Root(8)
	s := New(Config{Log: historytest.NewLog(root, grow(chain, 5))})
	for _, kind := range append(Types, wire.TypePing) {
		q := request{kind, 1, 2, 5}.encode()
		f.Add(q)
		f.Add(s.Serve(f.Context(), transport.Request{Proved: true, Body: q}).Body)
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		s.Serve(t.Context(), transport.Request{Proved: true, Body: message})
		genuine := s.cfg.Log.Anchor().Hash()
		if a, err := Newest(t.Context(), canned(message), transport.Contact{}, root.Anchor()); err == nil && a.Size() > 1 && a.Hash() != genuine {
			t.Fatal("a client took a false checkpoint")
		}
		log := history.NewLog(root)
		if Pull(t.Context(), canned(message), transport.Contact{}, log) == nil && log.Size() > 1 && log.Anchor().Hash() != genuine {
			t.Fatal("a log took a false checkpoint")
		}
	})
}
