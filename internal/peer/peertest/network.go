// Package peertest runs real peers and a real bridge on a simulated network
// and simulated disks, inside a testing/synctest bubble.
package peertest

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// Options describes a network. Zero fields take small defaults.
type Options struct {
	Seed         uint64
	Peers        int
	PeersPerHost int
	HostBound    int // the root file's peers_per_host; PeersPerHost if zero
	// Hosts, if it is anchored, is the root file's rule instead. Configure must then leave each node to find its own key.
	Hosts       history.HostRule
	ShardBits   uint8
	Blocks      int
	BundleSize  int
	Locators    int // in a block
	LocatorSize int
	// Configure, if not nil, may change a node's configuration at each start.
	Configure func(*Node, *peer.Config)
}

// WithoutMirrors is an [Options.Configure] for measurements of durable copies alone.
func WithoutMirrors(_ *Node, cfg *peer.Config) { cfg.NoMirrors = true }

// WithoutSpares is an [Options.Configure] for disks that have 14 MB free, which is too little for spare copies or mirrors.
// A shard then has just its places, 8 or a few more. Among a few dozen peers, a whole region would leave most faults nothing to repair.
func WithoutSpares(node *Node, cfg *peer.Config) {
	cfg.Capacity, cfg.NoMirrors = 64e6, true
	_ = errors.Join(node.Disk.WriteAt("ballast", nil, 0), node.Disk.Truncate("ballast", 50e6)) // a disk that fails has its ballast already
}

// A Network is peers that hold one [Chain]. One goroutine drives it.
type Network struct {
	Sim      *netsim.Network
	Chain    *Chain
	Root     *history.Root
	Sharding item.Sharding
	Rand     *rand.Rand
	// Nodes holds all that there have been, in the order in which they came.
	Nodes []*Node

	t       testing.TB
	options Options
	others  uint16 // sockets that are no peer's
}

// A Node is a peer's identity, address and disk, which outlast the peer.
type Node struct {
	Index   int
	Contact transport.Contact
	Sim     *netsim.Network
	Disk    *disktest.Mem
	// Peer is nil while the node is down.
	Peer *peer.Peer
	// Dishonest keeps its copies from being counted.
	Dishonest bool

	key ed25519.PrivateKey
}

// bootstrapPeers is how many of the first peers the root file names.
const bootstrapPeers = 8

// New starts a network on the wan model, and publishes its blocks. The bridge
// has gone when it returns, so only repair can bring a copy back.
func New(t testing.TB, o Options) *Network {
	o.Peers, o.PeersPerHost, o.ShardBits = cmp.Or(o.Peers, 24), cmp.Or(o.PeersPerHost, 1), cmp.Or(o.ShardBits, 5)
	o.Blocks, o.BundleSize, o.Locators = cmp.Or(o.Blocks, 96), cmp.Or(o.BundleSize, 2000), cmp.Or(o.Locators, 3)
	n := &Network{
		Sim: netsim.New(netsim.WAN{Seed: o.Seed}, o.Seed), Chain: newChain(o.BundleSize, o.Locators, cmp.Or(o.LocatorSize, 200)),
		Sharding: item.Sharding(o.ShardBits), Rand: rand.New(rand.NewPCG(o.Seed, 0)), t: t, options: o,
	}
	n.Chain.Grow(o.Blocks)
	n.Root = n.Chain.Root(o.ShardBits)
	n.Root.Hosts = history.ByAddress.WithPeersPerHost(cmp.Or(o.HostBound, o.PeersPerHost))
	if o.Hosts.Anchored() {
		n.Root.Hosts = o.Hosts
	}
	for i := range min(bootstrapPeers, o.Peers) {
		n.Root.Bootstrap = append(n.Root.Bootstrap, n.addr(i).String())
	}
	t.Cleanup(func() { n.Kill(n.Live()...) })
	for range o.Peers {
		n.Join()
	}
	time.Sleep(10 * time.Second)
	if err := n.Publish(t.Context(), 1, uint64(o.Blocks)); err != nil {
		t.Fatal(err)
	}
	return n
}

func (n *Network) addr(i int) netip.AddrPort {
	host := i / n.options.PeersPerHost
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 1, byte(host >> 8), byte(host)}), uint16(1000+i))
}

func (n *Network) listen(addr netip.AddrPort) *netsim.Conn {
	conn, err := n.Sim.Listen(addr, netsim.Peer)
	if err != nil {
		n.t.Fatal(err)
	}
	return conn
}

// Socket returns a socket on a host of its own.
func (n *Network) Socket() *netsim.Conn {
	n.others++
	return n.listen(netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 2, byte(n.others >> 8), byte(n.others)}), 1000))
}

// Bridge returns a bridge for some blocks. If to is zero, it follows the chain.
func (n *Network) Bridge(from, to uint64) *bridge.Bridge {
	b, err := bridge.Open(bridge.Config{
		Root: n.Root, Conn: n.Socket(), FS: disktest.NewMem(), Sources: []bridge.Node{{Source: n.Chain}}, Verifier: n.Chain, From: from, To: to,
	})
	if err != nil {
		n.t.Fatal(err)
	}
	return b
}

// Publish runs a bridge until it has placed some blocks.
func (n *Network) Publish(ctx context.Context, from, to uint64) error {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Minute)
	defer cancel()
	return n.Bridge(from, to).Run(ctx)
}

func (n *Network) newKey() (ed25519.PrivateKey, transport.ID) {
	key := ed25519.NewKeyFromSeed(noise(n.Rand.Uint64(), ed25519.SeedSize))
	return key, transport.PublicKey(key.Public().(ed25519.PublicKey)).ID()
}

// Join starts a new, empty peer.
func (n *Network) Join() *Node { return n.JoinNear(0, 0) }

// JoinNear starts a new, empty peer whose identity shares so many first bits with a point.
func (n *Network) JoinNear(point uint64, bits int) *Node {
	key, id := n.newKey()
	for (uint64(id)^point)>>(64-bits) != 0 {
		key, id = n.newKey()
	}
	i := len(n.Nodes)
	node := &Node{Index: i, Contact: transport.Contact{ID: id, Addr: n.addr(i)}, Sim: n.Sim, Disk: disktest.NewMem(), key: key}
	n.Nodes = append(n.Nodes, node)
	n.Start(node)
	return node
}

// Start starts nodes that are down, on the disks that they have.
func (n *Network) Start(nodes ...*Node) {
	for _, node := range nodes {
		cfg := peer.Config{
			Root: n.Root, Conn: n.listen(node.Contact.Addr), FS: node.Disk, Capacity: 20 << 30, Verifier: n.Chain, Key: node.key,
		}
		if n.options.Configure != nil {
			n.options.Configure(node, &cfg)
		}
		var err error
		if node.Peer, err = peer.Start(cfg); err != nil {
			n.t.Fatal(err)
		}
	}
}

// Kill stops nodes without notice. Their disks stay as they were at that moment.
func (n *Network) Kill(nodes ...*Node) {
	for _, node := range nodes {
		left := node.Disk.Clone()
		if err := node.Peer.Close(); err != nil {
			n.t.Errorf("closing peer %d: %v", node.Index, err)
		}
		node.Peer, node.Disk = nil, left
	}
}

// Live returns the nodes that are up.
func (n *Network) Live() []*Node {
	return slices.DeleteFunc(slices.Clone(n.Nodes), func(node *Node) bool { return node.Peer == nil })
}

// Some returns so many live nodes, at random.
func (n *Network) Some(count int) []*Node {
	live := n.Live()
	n.Rand.Shuffle(len(live), func(i, j int) { live[i], live[j] = live[j], live[i] })
	return live[:count]
}

// Partition lets some nodes reach only each other.
func (n *Network) Partition(inside []*Node) {
	n.Sim.Partition(func(addr netip.AddrPort) bool {
		return slices.ContainsFunc(inside, func(node *Node) bool { return node.Contact.Addr == addr })
	})
}
