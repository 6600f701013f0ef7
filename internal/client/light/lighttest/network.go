// Package lighttest runs a small network for tests of clients. Its peers answer
// with the product's code, but read an archive in place of a disk, so it starts
// in milliseconds. It works inside testing/synctest.
package lighttest

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/larchain/tracewell/internal/client/light"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// SmallChain has twenty final blocks of a few transactions each.
var SmallChain = archive.Config{Seed: 1, Blocks: 20, BlockScale: 0.2, StateScale: 0.01, Keys: historytest.Attesters(4)}

// ShardBits is that of every network here.
const ShardBits = 8

// A Network is an archive, and peers that hold its published blocks.
type Network struct {
	// Archive is nil in a network from [Serve].
	Archive *archive.Archive
	// Root pins the blocks that were final at the start.
	Root  *history.Root
	Peers []*Peer
	// Unindexed makes every peer lack all pages and tiles.
	Unindexed atomic.Bool

	source    Source
	log       *history.Log
	published uint64
	records   sync.Map // item.Key to *item.Record
	blobs     sync.Map // item.BlobHash to item.PackedBlob
	stubs     sync.Map // a block's number to its history.Stub
	lost      sync.Map // of item.Key
}

// Loopback returns real sockets for n peers.
func Loopback(n int) ([]transport.Conn, error) {
	conns := make([]transport.Conn, n)
	for i := range conns {
		conn, err := transport.Listen("127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		conns[i] = conn
	}
	return conns, nil
}

// Simulated returns sockets for n peers, each a host of its own, on a simulated network.
func Simulated(sim *netsim.Network, n int) []transport.Conn {
	conns := make([]transport.Conn, n)
	for i := range conns {
		conns[i] = listen(sim, netip.AddrFrom4([4]byte{127, 1, 0, byte(i + 1)}), netsim.Peer)
	}
	return conns
}

func listen(sim *netsim.Network, host netip.Addr, role netsim.Role) *netsim.Conn {
	conn, err := sim.Listen(netip.AddrPortFrom(host, 1), role)
	if err != nil {
		panic(err) // the test has left the address in use
	}
	return conn
}

// Start builds a chain, and starts a peer on each socket. The caller must close the network.
func Start(chain archive.Config, conns []transport.Conn) (*Network, error) {
	chain.Index, chain.IndexFS = true, disktest.NewMem()
	a, err := archive.Open(context.Background(), chain)
	if err != nil {
		return nil, err
	}
	return start(&Network{Archive: a, source: a, Root: a.Root(ShardBits, history.ByAddress, nil)}, conns)
}

// A Source has a chain's history, and each block's bundle and locators.
type Source interface {
	history.Feed
	Items(ctx context.Context, block uint64) ([]item.Item, error)
}

// Serve is [Start] for any chain, which then has no index. It completes the root, which must have [ShardBits].
func Serve(source Source, root *history.Root, conns []transport.Conn) (*Network, error) {
	root.Hosts = history.ByAddress
	return start(&Network{source: source, Root: root}, conns)
}

func start(n *Network, conns []transport.Conn) (*Network, error) {
	for _, conn := range conns[:min(len(conns), 8)] {
		n.Root.Bootstrap = append(n.Root.Bootstrap, conn.LocalAddr().String())
	}
	n.log = history.NewLog(n.Root)
	for i, conn := range conns {
		n.Peers = append(n.Peers, newPeer(n, i, conn))
	}
	for _, p := range n.Peers {
		p.start()
	}
	if err := n.Publish(); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	return n, nil
}

// Publish gives the peers the blocks that have become final.
func (n *Network) Publish() error {
	ctx := context.Background()
	if err := n.log.Pull(ctx, n.source); err != nil {
		return err
	}
	for ; n.published < n.log.Size(); n.published++ {
		header, err := n.log.Header(n.published)
		if errors.Is(err, history.ErrBehind) {
			if err = n.log.Fill(ctx, n.source, n.published/history.EpochSize); err == nil {
				header, err = n.log.Header(n.published)
			}
		}
		if err != nil {
			return err
		}
		if n.stubs.Store(n.published, header.Stub()); n.published == 0 {
			continue
		}
		items, err := n.source.Items(ctx, n.published)
		if err != nil {
			return err
		}
		for _, it := range items {
			n.records.Store(it.Key, it.Pack(header.Stub(), n.pack))
		}
	}
	return n.awaitIndex(ctx)
}

func (n *Network) pack(b item.Blob) item.PackedBlob {
	packed, ok := n.blobs.Load(b.Hash())
	if !ok {
		packed = b.Pack()
		n.blobs.Store(b.Hash(), packed)
	}
	return packed.(item.PackedBlob)
}

// NewClient returns the one client of a simulated network, and its socket. The caller must close it.
func (n *Network) NewClient(sim *netsim.Network) (*light.Client, *netsim.Conn) {
	conn := listen(sim, netip.MustParseAddr("127.9.0.1"), netsim.Client)
	return light.New(light.Config{Root: n.Root, Conn: conn}), conn
}

// Lose removes an item from every peer.
func (n *Network) Lose(key item.Key) { n.lost.Store(key, true) }

// Restore undoes [Network.Lose].
func (n *Network) Restore(key item.Key) { n.lost.Delete(key) }

// Close stops the peers and the archive.
func (n *Network) Close() error {
	for _, p := range n.Peers {
		p.Stop()
	}
	if n.Archive == nil {
		return nil
	}
	return n.Archive.Close()
}

func (n *Network) contacts() []transport.Contact {
	contacts := make([]transport.Contact, len(n.Peers))
	for i, p := range n.Peers {
		contacts[i] = p.Contact
	}
	return contacts
}

// Holds reports whether a peer is among those nearest to an item.
func (n *Network) Holds(p *Peer, key item.Key) bool {
	const sharding = item.Sharding(ShardBits)
	nearest := n.contacts()
	routing.SortByDistance(nearest, sharding.Point(sharding.Of(key)))
	return slices.Index(nearest, p.Contact) < item.Copies
}
