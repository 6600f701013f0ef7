// Package node runs one of the product's peers for the lab, and watches it from outside.
package node

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/base/runqueue"
	"github.com/larchain/tracewell/internal/lab/dishonest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// A Spec is all that it takes to start a peer.
type Spec struct {
	plan.Peer
	Index int
	Key   ed25519.PrivateKey
	Root  []byte // the root file
	// Known fills its table at the start, which spares a large simulation the join.
	Known    []hint.Entry `json:"-"`
	Measured hint.Hint    `json:"-"`
	// Queue is the peer's, if it has a process of its own.
	Queue func() runqueue.Queue `json:"-"`
	Conduct
}

// Conduct is what the lab tells a dishonest peer.
type Conduct struct {
	Lying       bool
	Accomplices []transport.Contact
}

// A Command asks a node for one thing.
type Command struct {
	Conduct *Conduct `json:",omitempty"`
	// Holds asks whether the peer would serve an item from a durable copy, or with
	// Cached from a mirror or a cache too. Asking that way often would fill the cache.
	Holds  *item.Key `json:",omitempty"`
	Cached bool      `json:",omitempty"`
	// Lists asks whether an item is on its disk, as a mirror or not. That reads nothing, and fills no cache.
	Lists *item.Key `json:",omitempty"`
	// Blocks asks which of them the peer would serve from a durable copy.
	Blocks []uint64 `json:",omitempty"`
	// Table asks for the peer's table, as it would send it.
	Table bool `json:",omitempty"`
	// Measure asks for usage, and the size of the store.
	Measure bool `json:",omitempty"`
}

// A Status answers a [Command].
type Status struct {
	Holds   bool
	Blocks  []uint64
	Table   []byte       `json:",omitempty"`
	Usage   record.Usage // since the peer started
	Bytes   int64        // of the files in its folder
	Items   int
	Known   int    // peers in its table
	LogSize uint64 // blocks in its history
	// Mirrors lists the shards that it keeps only for speed, and MirrorsDue counts those that it has yet to fill.
	Mirrors    []item.Shard `json:",omitempty"`
	MirrorsDue int
	// Repaired counts the items that it has copied from other peers, but for mirrors. CutOff says that it takes most of them for silent.
	Repaired int64
	CutOff   bool
}

// A Node is a running peer. It is safe for concurrent use.
type Node struct {
	peer        *peer.Peer
	running     atomic.Bool // peer is set
	actor       *dishonest.Actor
	handler     transport.Handler // inside any dishonesty
	root        *history.Root
	fs          disk.FS
	meter       *meter
	started     time.Time
	accomplices atomic.Pointer[[]transport.Contact]
}

// Start starts a peer, which owns conn from then on.
func Start(spec Spec, conn *netsim.Conn, fs disk.FS, log *slog.Logger) (*Node, error) {
	root, err := history.ParseRoot(spec.Root)
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	if spec.Unreachable {
		conn.BehindRouter()
	}
	n := &Node{root: root, fs: fs, meter: &meter{Conn: conn}, started: time.Now()}
	config := peer.Config{
		Root: root, Conn: n.meter, FS: fs, Capacity: spec.Capacity,
		Verifier: chainindex.ForHolder(root), Key: spec.Key, Known: spec.Known, Measured: spec.Measured, NoMirrors: spec.NoMirrors, Queue: spec.Queue, Logger: log,
	}
	n.actor = dishonest.Infect(&config, dishonest.Config{
		Behaviour: spec.Behaviour, Seed: uint64(spec.Contact().ID), Dead: plan.DeadAddr,
		Accomplices: func() []transport.Contact { return *n.accomplices.Load() },
	})
	n.behave(spec.Conduct)
	distort := config.Wrap
	config.Wrap = func(h transport.Handler) transport.Handler {
		n.handler = h
		return n.meter.wrap(distort(dishonest.Hollow(h, spec.MirrorFault, n.isMirror)))
	}
	if n.peer, err = peer.Start(config); err != nil {
		return nil, err
	}
	n.running.Store(true)
	return n, nil
}

func (n *Node) isMirror(key item.Key) bool {
	return n.running.Load() && slices.Contains(n.peer.Mirrors(), item.Sharding(n.root.ShardBits).Of(key))
}

// Contact returns the identity and address of the peer.
func (s Spec) Contact() transport.Contact {
	return transport.Contact{ID: routing.IDOf(s.Key), Addr: s.Addr}
}

// Stats returns the peer's own counters.
func (n *Node) Stats() peer.Stats { return n.peer.Stats() }

// Close stops the peer.
func (n *Node) Close() error { return n.peer.Close() }

// Do carries out a command.
func (n *Node) Do(c Command) (s Status, err error) {
	if c.Conduct != nil {
		n.behave(*c.Conduct)
	}
	mirrors := n.peer.Mirrors()
	durable := func(key item.Key) bool { return !slices.Contains(mirrors, item.Sharding(n.root.ShardBits).Of(key)) }
	if c.Holds != nil {
		s.Holds = (c.Cached || durable(*c.Holds)) && n.holds(*c.Holds, c.Cached)
	}
	if c.Lists != nil {
		s.Holds = n.peer.Has(*c.Lists)
	}
	for _, block := range c.Blocks {
		// The listing goes first, because an answer of "not here" takes a search of the table of peers.
		if key := item.BundleKey(block); n.peer.Has(key) && durable(key) && n.holds(key, false) {
			s.Blocks = append(s.Blocks, block)
		}
	}
	if c.Table {
		s.Table = n.handler.Serve(context.Background(), transport.Request{Proved: true, Room: transport.MaxReply, Body: wire.Slice{}.Encode()}).Body
	}
	if c.Measure {
		s.Usage = record.Usage{
			Uptime: record.Millis(time.Since(n.started)), UpkeepBytes: n.meter.upkeep.Load(), ServedBytes: n.meter.served.Load(),
			RelayedBytes: n.meter.relayed.Load(), Relays: n.meter.relays.Load(),
		}
		stats := n.peer.Stats()
		s.Items, s.Known, s.LogSize = stats.Store.Bundles.Count+stats.Store.Locators.Count+stats.Store.Pages.Count+stats.Store.Tiles.Count, stats.Peers, stats.LogSize
		s.Mirrors, s.MirrorsDue = mirrors, stats.Repair.MirrorsDue
		s.Repaired, s.CutOff = int64(stats.Repair.ItemsPulled-stats.Repair.ItemsMirrored), stats.Repair.CutOff
		var sizes map[string]int64
		sizes, err = disk.List(n.fs)
		for _, size := range sizes {
			s.Bytes += size
		}
	}
	return s, err
}

func (n *Node) behave(c Conduct) {
	n.accomplices.Store(&c.Accomplices)
	n.actor.SetLying(c.Lying)
}

func (n *Node) holds(key item.Key, cached bool) bool {
	read := wire.Read{Key: key, Known: n.root.Anchor().Size(), To: 1, Probe: true}
	if !cached { // a probe reads too little of the disk to find damage
		read.To, read.Probe, read.Upkeep = item.MaxParts, false, true
	}
	reply := n.handler.Serve(context.Background(), transport.Request{Proved: true, Room: transport.MaxReply, Body: read.Encode()}).Whole()
	return len(reply.Body) > 0 && wire.Status(reply.Body[0]) != wire.StatusNotHere
}
