package bridge_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/lab/dishonest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
	"github.com/larchain/tracewell/internal/storage/historydisk"
	"github.com/larchain/tracewell/internal/storage/store"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A layout says what a test's network is like.
type layout struct {
	peers, blocks int
	perHost       int     // default 1
	blockScale    float64 // default 0.1
	shardBits     uint8   // default 6
	model         netsim.Model
	age           time.Duration // at which the test begins; default 10 s
	tick          time.Duration // on which packets move; default 1 ms
	// behaviours is that of the last peers; the rest are honest.
	behaviours []workload.Behaviour
	capacity   func(peer int) int64
	// configure, if not nil, may change a peer's configuration.
	configure func(peer int, cfg *peer.Config)
	// amend does the same once the peer has been given its behaviour.
	amend func(peer int, cfg *peer.Config)
	// onOffer, if not nil, may answer an offer in a peer's place.
	onOffer func(ctx context.Context, peer int) (transport.Response, bool)
	// unreadable, if not nil, says whether all peers break off reads just now.
	unreadable func() bool
	// attesters, if not nil, are the chain's keys.
	attesters []ed25519.PrivateKey
	// shedding is how many of the last peers tell every client that they are busy.
	shedding int
	// index has the archive build one.
	index bool
}

// A network is an archive and real peers.
type network struct {
	layout
	tb      testing.TB
	sim     *netsim.Network
	archive *archive.Archive
	root    *history.Root
	peers   []*peer.Peer
	disks   []*disktest.Mem
	bridges int
	// omits says that some source leaves locators out.
	omits bool

	indexDisk *disktest.Mem
}

func (l layout) addr(i int) netip.AddrPort {
	host := i / l.perHost
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(host / 250), byte(1 + host%250)}), uint16(7000+i))
}

func (l layout) behaviour(i int) workload.Behaviour {
	if i -= l.peers - len(l.behaviours); i >= 0 {
		return l.behaviours[i]
	}
	return workload.Honest
}

func start(tb testing.TB, l layout) *network {
	l.perHost = max(l.perHost, 1)
	if l.blockScale == 0 {
		l.blockScale = 0.1
	}
	if l.shardBits == 0 {
		l.shardBits = 6
	}
	if l.model == nil {
		l.model = netsim.Uniform{Path: netsim.Path{Delay: 2 * time.Millisecond}}
	}
	n := &network{layout: l, tb: tb, sim: netsim.NewCoarse(l.model, 1, max(l.tick, time.Millisecond)), peers: make([]*peer.Peer, l.peers), indexDisk: disktest.NewMem()}
	n.archive = must(archive.Open(tb.Context(), archive.Config{
		Seed: 1, Blocks: uint64(l.blocks), BlockScale: l.blockScale, StateScale: l.blockScale * l.blockScale, Keys: l.attesters,
		Index: l.index, IndexFS: n.indexDisk,
	}))
	n.root = n.archive.Root(l.shardBits, history.ByAddress.WithPeersPerHost(l.perHost), []string{l.addr(0).String(), l.addr(1).String()})
	tb.Cleanup(func() {
		for i := range n.peers {
			n.stopPeer(i)
		}
		if err := n.archive.Close(); err != nil {
			tb.Error(err)
		}
	})
	for i := range l.peers {
		n.disks = append(n.disks, disktest.NewMem())
		n.startPeer(i)
	}
	time.Sleep(cmp.Or(l.age, 10*time.Second))
	return n
}

func peerKey(i int) ed25519.PrivateKey {
	seed := sha256.Sum256(fmt.Append(nil, i))
	return ed25519.NewKeyFromSeed(seed[:])
}

func (n *network) startPeer(i int) {
	cfg := peer.Config{
		Root: n.root, Conn: must(n.sim.Listen(n.addr(i), netsim.Peer)), FS: n.disks[i], Capacity: 1 << 30,
		Verifier: chainindex.Verifier{Trust: index.TrustOf(n.root)}, Key: peerKey(i),
	}
	if n.capacity != nil {
		cfg.Capacity = n.capacity(i)
	}
	if n.configure != nil {
		n.configure(i, &cfg)
	}
	actor := dishonest.Infect(&cfg, dishonest.Config{
		Behaviour: n.behaviour(i), Seed: uint64(i),
		Accomplices: func() []transport.Contact { return nil },
		Dead: func(d uint16) netip.AddrPort {
			return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 192, byte(d >> 8), byte(d)}), 1)
		},
	})
	actor.SetLying(true)
	if refusedRead := i >= n.layout.peers-n.shedding; refusedRead || n.unreadable != nil {
		conduct := cfg.Wrap
		cfg.Wrap = func(honest transport.Handler) transport.Handler {
			rest := conduct(honest)
			return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
				if bytes.HasPrefix(req.Body, []byte{byte(wire.TypeRead)}) && n.unreadable != nil && n.unreadable() {
					return transport.Response{}
				}
				if q, err := wire.DecodeRead(req.Body); err == nil && refusedRead && !q.Upkeep {
					return transport.Response{Body: wire.Answer{Status: wire.StatusBusy}.Encode()}
				}
				return rest.Serve(ctx, req)
			})
		}
	}
	if n.onOffer != nil {
		conduct := cfg.Wrap
		cfg.Wrap = func(honest transport.Handler) transport.Handler {
			rest := conduct(honest)
			return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
				if req.Proved && bytes.HasPrefix(req.Body, []byte{byte(admit.TypeOffer)}) {
					if resp, answered := n.onOffer(ctx, i); answered {
						return resp
					}
				}
				return rest.Serve(ctx, req)
			})
		}
	}
	if n.amend != nil {
		n.amend(i, &cfg)
	}
	n.peers[i] = must(peer.Start(cfg))
}

func (n *network) stopPeer(i int) {
	if n.peers[i] != nil {
		_ = n.peers[i].Close() // it fails on a disk that has lost power
		n.peers[i] = nil
	}
}

func (n *network) keys(block uint64) (keys []item.Key) {
	for _, it := range must(n.archive.Items(context.Background(), block)) {
		keys = append(keys, it.Key)
	}
	return keys
}

// hostsByKey collects the hosts at which each item is.
type hostsByKey map[item.Key]map[netip.Addr]bool

func (h hostsByKey) add(key item.Key, at netip.AddrPort) {
	if h[key] == nil {
		h[key] = map[netip.Addr]bool{}
	}
	h[key][at.Addr()] = true
}

// copies finds the items on honest peers' disks that those could prove from what is on them.
func (n *network) copies() hostsByKey {
	found := hostsByKey{}
	for i, d := range n.disks {
		if n.behaviour(i) != workload.Honest {
			continue
		}
		d = d.Clone()
		log := historydisk.Open(n.root, d)
		if err := store.Walk(d, func(rec *item.Record) error {
			if _, err := log.Prove(rec.Block, rec.Stub, 1); err == nil {
				found.add(rec.Key, n.addr(i))
			}
			return nil
		}); err != nil {
			n.tb.Fatal(err)
		}
	}
	return found
}

func (n *network) wantHosts(what string, at hostsByKey, blocks blockset.Set, least int) {
	n.tb.Helper()
	for block := range blocks.Values() {
		for _, key := range n.keys(block) {
			if len(at[key]) < least {
				n.tb.Fatalf("%v of block %d has %s at %d hosts, want %d", key, block, what, len(at[key]), least)
			}
		}
	}
}

func (n *network) all() blockset.Set { return blockset.Of(blockset.Through(1, uint64(n.blocks))) }

// A run is one life of a bridge. It checks that no block is counted too soon.
type run struct {
	*bridge.Bridge
	conn   *netsim.Conn
	addr   netip.AddrPort
	cancel context.CancelFunc
	done   chan error

	mu       sync.Mutex
	receipts hostsByKey
	storedAt map[uint64]time.Time
}

// bridgeAddr returns the address of the nth bridge that a network starts, from 1.
func bridgeAddr(n int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 9, byte(n >> 8), byte(n)}), 7000)
}

// strangerAddr returns that of its second socket.
func strangerAddr(n int) netip.AddrPort { return bridgeAddr(128<<8 + n) }

// A setup is what a test says of a bridge. Its sources are by default one, with Index, and that by default the network's archive.
type setup struct {
	FS       disk.FS
	Source   bridge.Source
	Index    bridge.IndexSource
	Sources  []bridge.Node
	From, To uint64
	Slice    bridge.Slice
	Version  string
	Logger   *slog.Logger
}

// bridge starts one.
func (n *network) bridge(s setup) *run {
	cfg := bridge.Config{FS: s.FS, Sources: s.Sources, From: s.From, To: s.To, Slice: s.Slice, Version: s.Version, Logger: s.Logger}
	n.bridges++
	r := &run{done: make(chan error, 1), receipts: hostsByKey{}, storedAt: map[uint64]time.Time{}}
	r.addr = bridgeAddr(n.bridges)
	r.conn = must(n.sim.Listen(r.addr, netsim.Peer))
	cfg.Stranger = must(n.sim.Listen(strangerAddr(n.bridges), netsim.Peer))
	cfg.Root, cfg.Conn, cfg.Verifier = n.root, r.conn, chainindex.Verifier{Trust: index.TrustOf(n.root)}
	if cfg.FS == nil {
		cfg.FS = disktest.NewMem()
	}
	if cfg.Sources == nil {
		cfg.Sources = []bridge.Node{{Source: cmp.Or(s.Source, bridge.Source(n.archive)), Index: s.Index}}
	}
	if _, timed := n.tb.(*testing.B); !timed {
		cfg.OnReceipt = func(receipt admit.Receipt) {
			r.mu.Lock()
			defer r.mu.Unlock()
			for _, key := range receipt.Keys {
				r.receipts.add(key, receipt.Holder.Addr)
			}
		}
		cfg.OnPlaced = func(placed bridge.Run) {
			r.mu.Lock()
			defer r.mu.Unlock()
			var owed, signed uint64
			for block := range (blockset.Set{placed.Blocks}).Values() {
				r.storedAt[block] = time.Now()
				if epoch := block / history.EpochSize; block == item.EpochEnd(epoch) && cfg.Slice.Has(item.Sharding(n.shardBits), item.EpochKey(epoch)) {
					if hosts := len(r.receipts[item.EpochKey(epoch)]); hosts < item.Quorum {
						n.tb.Errorf("block %d was counted with %d hosts for its epoch", block, hosts)
					}
				}
				for _, key := range n.keys(block) {
					if !cfg.Slice.Has(item.Sharding(n.shardBits), key) {
						continue
					} else if owed++; len(r.receipts[key]) >= item.Quorum {
						signed++
					} else if !n.omits {
						n.tb.Errorf("block %d was counted with %d hosts for %v", block, len(r.receipts[key]), key)
					}
				}
			}
			if counted := placed.Bundles + placed.Locators; counted > signed {
				n.tb.Errorf("blocks %v were counted with %d items, where %d of %d have their receipts", placed.Blocks, counted, signed, owed)
			}
		}
		cfg.OnStored = func(block uint64) {
			if _, ok := r.stored()[block]; !ok || cfg.Slice.Count > 1 {
				n.tb.Errorf("slice %v has called block %d stored", cfg.Slice, block)
			}
		}
	}
	r.Bridge = must(bridge.Open(cfg))
	ctx, cancel := context.WithCancel(context.Background())
	r.cancel = cancel
	go func() {
		r.done <- r.Run(ctx)
		close(r.done)
	}()
	n.tb.Cleanup(r.stop)
	return r
}

// load runs a bridge over all the blocks, which must be done within a time.
func (n *network) load(within time.Duration) *run {
	n.tb.Helper()
	r := n.bridge(setup{To: uint64(n.blocks)})
	if err := r.wait(within); err != nil {
		n.tb.Fatal(err)
	}
	return r
}

var errRunning = errors.New("the bridge is still running")

func (r *run) wait(limit time.Duration) error {
	select {
	case err := <-r.done:
		return err
	case <-time.After(limit):
		return fmt.Errorf("%w after %v, at %+v", errRunning, limit, r.Progress())
	}
}

// until waits for a block to be stored.
func (r *run) until(tb testing.TB, block uint64, limit time.Duration) {
	tb.Helper()
	for giveUp := time.Now().Add(limit); !r.Progress().Placed.Has(block); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(giveUp) {
			tb.Fatalf("block %d is not stored after %v: %+v", block, limit, r.Progress())
		}
	}
}

func (r *run) stop() {
	r.cancel()
	_ = r.wait(time.Hour) // those that care how it ended have waited already
}

func (r *run) stored() map[uint64]time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	return maps.Clone(r.storedAt)
}

// savedReceipts reads a bridge's folder.
func (n *network) savedReceipts(fsys disk.FS) hostsByKey {
	found := hostsByKey{}
	if _, err := bridge.ReadReceipts(fsys, n.root.ChainID, func(receipt admit.Receipt) {
		for _, key := range receipt.Keys {
			found.add(key, receipt.Holder.Addr)
		}
	}); err != nil {
		n.tb.Fatal(err)
	}
	return found
}

// oneCopy returns the bytes that all the blocks' items take on the wire.
func (n *network) oneCopy() (size int) {
	for block := range uint64(n.blocks) {
		for _, it := range must(n.archive.Items(context.Background(), block+1)) {
			size += admit.Size(it.Pack(nil, item.Blob.Pack))
		}
	}
	return size
}

// contacts lists the peers that are running.
func (n *network) contacts() (all []transport.Contact) {
	for _, p := range n.peers {
		if p != nil {
			all = append(all, p.Contact())
		}
	}
	return all
}

// wantNearest checks that every item went only to its nearest hosts, and to those within its radius.
func (n *network) wantNearest(receipts hostsByKey) {
	sharding := item.Sharding(n.root.ShardBits)
	for key, hosts := range receipts {
		nearest := n.contacts()
		point := sharding.Point(sharding.Of(key))
		routing.SortByDistance(nearest, point)
		want := map[netip.Addr]bool{}
		for i := 0; len(want) < item.Copies || point^uint64(nearest[i].ID) <= routing.Radius(len(nearest), item.Copies); i++ {
			want[nearest[i].Addr.Addr()] = true
		}
		for host := range hosts {
			if !want[host] {
				n.tb.Fatalf("%v went to %v, which is not among its nearest hosts", key, host)
			}
		}
	}
}

// wantRadius checks that every item is on all the hosts within its radius.
func (n *network) wantRadius(copies hostsByKey) {
	n.wantWithin(copies, routing.Radius(len(n.peers), item.Copies))
}

func (n *network) wantWithin(copies hostsByKey, radius uint64) {
	sharding := item.Sharding(n.root.ShardBits)
	for key, hosts := range copies {
		for _, c := range n.contacts() {
			if sharding.Point(sharding.Of(key))^uint64(c.ID) <= radius && !hosts[c.Addr.Addr()] {
				n.tb.Fatalf("%v is not on %v, which is within its radius", key, c.Addr)
			}
		}
	}
}
