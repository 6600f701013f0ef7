package peertest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/peerselect"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/store"
)

// Sweep reads the disks of live, honest nodes, and returns the holders of each item, but for mirrors.
func (n *Network) Sweep() map[item.Key][]*Node {
	holders := map[item.Key][]*Node{}
	for _, node := range n.Live() {
		if node.Dishonest {
			continue
		}
		mirrors := node.Peer.Mirrors()
		err := store.Walk(node.Disk.Clone(), func(rec *item.Record) error {
			if !slices.Contains(mirrors, n.Sharding.Of(rec.Key)) {
				holders[rec.Key] = append(holders[rec.Key], node)
			}
			return nil
		})
		if err != nil {
			n.t.Fatal(err)
		}
	}
	return holders
}

// WholeHolders returns the nodes of a [Network.Sweep] that have every item of a key's shard.
// A peer that gave a mirror up halfway has only the shard's first items, which are no copy of it.
func (n *Network) WholeHolders(key item.Key) []*Node {
	holders := n.Sweep()
	whole := slices.Clone(holders[key])
	for _, other := range n.Keys() {
		if n.Sharding.Of(other) == n.Sharding.Of(key) {
			whole = slices.DeleteFunc(whole, func(node *Node) bool { return !slices.Contains(holders[other], node) })
		}
	}
	return whole
}

// KillHolders kills the honest nodes that have an item, even in a mirror, but for some.
func (n *Network) KillHolders(key item.Key, but ...*Node) {
	for _, node := range n.Live() {
		if node.Peer.Has(key) && !node.Dishonest && !slices.Contains(but, node) {
			n.Kill(node)
		}
	}
}

// Keys returns the key of every item of the chain from block 1 on.
func (n *Network) Keys() []item.Key {
	var keys []item.Key
	for block := uint64(1); block < n.Chain.Size(); block++ {
		keys = append(keys, n.Chain.Keys(block)...)
	}
	return keys
}

// Fewest returns the item that the fewest hosts have a sound, honest copy of, and their number.
func (n *Network) Fewest() (item.Key, int) {
	holders := n.Sweep()
	var worst item.Key
	fewest := math.MaxInt
	for _, key := range n.Keys() {
		hosts := map[netip.Addr]bool{}
		for _, node := range holders[key] {
			hosts[node.Contact.Addr.Addr()] = true
		}
		if len(hosts) < fewest {
			worst, fewest = key, len(hosts)
		}
	}
	return worst, fewest
}

// AwaitCopies returns how long it took until every item had so many copies.
// The test fails if that is over the limit.
func (n *Network) AwaitCopies(copies int, limit time.Duration) time.Duration {
	n.t.Helper()
	for start := time.Now(); ; time.Sleep(min(5*time.Second, limit/10)) {
		key, fewest := n.Fewest()
		if fewest >= copies {
			return time.Since(start)
		}
		if time.Since(start) >= limit {
			n.t.Fatalf("after %v, %v in shard %d has %d copies, want %d", limit, key, n.Sharding.Of(key), fewest, copies)
		}
	}
}

// AwaitRepair is [Network.AwaitCopies] for eight, after a fault that must have left some item with fewer.
func (n *Network) AwaitRepair(limit time.Duration) time.Duration {
	n.t.Helper()
	n.MustBeShort()
	return n.AwaitCopies(item.Copies, limit)
}

// MustBeShort fails the test unless some item has under eight copies.
func (n *Network) MustBeShort() {
	n.t.Helper()
	if _, fewest := n.Fewest(); fewest >= item.Copies {
		n.t.Fatalf("set-up: every item still has %d copies", fewest)
	}
}

// Nearest returns the live nodes, nearest to an item first.
func (n *Network) Nearest(key item.Key) []*Node {
	point := n.Sharding.Point(n.Sharding.Of(key))
	return slices.SortedFunc(slices.Values(n.Live()), func(a, b *Node) int {
		return cmp.Compare(point^uint64(a.Contact.ID), point^uint64(b.Contact.ID))
	})
}

// Total sums a figure over the live peers.
func (n *Network) Total(figure func(peer.Stats) uint64) (sum uint64) {
	for _, node := range n.Live() {
		sum += figure(node.Peer.Stats())
	}
	return sum
}

// LoseLocators restarts every live node without its locators of the keys that begin with four bits, and returns those keys.
func (n *Network) LoseLocators(nibble byte) []item.Key {
	lost := slices.DeleteFunc(n.Keys(), func(key item.Key) bool { return key.Kind != item.Locator || key.Name[0]>>4 != nibble })
	doomed := map[string]bool{"journal": true}
	for _, key := range lost {
		doomed[fmt.Sprintf("locators-%06x", n.Sharding.Of(key))] = true
	}
	nodes := n.Live()
	for _, node := range nodes {
		err := node.Peer.Close()
		node.Peer = nil
		files, listErr := disk.List(node.Disk)
		for name := range files {
			if stem, _, _ := strings.Cut(name, "."); doomed[stem] {
				err = errors.Join(err, node.Disk.Remove(name))
			}
		}
		if err := errors.Join(err, listErr); err != nil {
			n.t.Fatal(err)
		}
	}
	n.Start(nodes...)
	if holders := n.Sweep(); len(lost) == 0 || slices.ContainsFunc(lost, func(key item.Key) bool { return len(holders[key]) > 0 }) {
		n.t.Fatalf("not all of %d locators are lost", len(lost))
	}
	return lost
}

// AskAsNewClient returns how a client that knows only the root file fares.
func (n *Network) AskAsNewClient(key item.Key, limit time.Duration) error {
	endpoint := transport.New(n.Socket(), transport.Config{})
	defer endpoint.Close()
	f := fetch.New(fetch.Config{Root: n.Root, Endpoint: endpoint, Verifier: n.Chain})
	defer f.Close()
	ctx, cancel := context.WithTimeout(n.t.Context(), limit)
	defer cancel()
	_, err := f.Get(ctx, fetch.Want{Key: key})
	return err
}

// Region returns the live nodes that should keep a key if they have ample room, nearest first.
func (n *Network) Region(key item.Key) []*Node {
	point, nodes := n.Sharding.Point(n.Sharding.Of(key)), n.Nearest(key)
	region := peerselect.NewRegion(peerselect.RegionSize, peerselect.RegionRadius(len(nodes)))
	return slices.DeleteFunc(nodes, func(node *Node) bool {
		return !region.Admit(point^uint64(node.Contact.ID), n.Root.Hosts.Of(node.Contact.Addr.Addr()))
	})
}
