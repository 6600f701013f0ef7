package repair_test

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A starved socket is that of a process which gets a processor only in turns. Between them it reads nothing, and what it would send waits.
type starved struct {
	*netsim.Conn
	// longest bounds the wait for a turn, and turnAt is when the latest begins.
	longest *atomic.Int64
	turnAt  atomic.Int64
}

// wait returns how long it is until the process runs.
func (s *starved) wait() time.Duration {
	const turn = 200 * time.Millisecond
	now, at := time.Now().UnixNano(), s.turnAt.Load()
	if longest := s.longest.Load(); longest > 0 && now > at+int64(turn) {
		s.turnAt.CompareAndSwap(at, now+rand.Int64N(longest))
	}
	return time.Duration(max(s.turnAt.Load()-now, 0))
}

func (s *starved) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	n, from, err := s.Conn.ReadFromUDPAddrPort(b)
	if err == nil {
		time.Sleep(s.wait())
	}
	return n, from, err
}

func (s *starved) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	s.WriteTrain(b, len(b), to)
	return len(b), nil
}

func (s *starved) WriteTrain(train []byte, size int, to netip.AddrPort) bool {
	wait := s.wait()
	if wait == 0 {
		return s.Conn.WriteTrain(train, size, to)
	}
	train = slices.Clone(train)
	time.AfterFunc(wait, func() { s.Conn.WriteTrain(train, size, to) })
	return true
}

// Every process waits up to 8 s for each turn, and the first packet on a path takes as long.
func TestAnOverloadIsTakenForNoDeathOrPartition(t *testing.T) {
	const peers, late = 48, 8 * time.Second
	var longest atomic.Int64
	o := peertest.Options{Seed: 61, Peers: peers, ShardBits: 6, Blocks: 64, Configure: func(_ *peertest.Node, cfg *peer.Config) {
		cfg.Conn, cfg.NoMirrors = &starved{Conn: cfg.Conn.(*netsim.Conn), longest: &longest}, true
	}}
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		before, held := n.Total(repaired), n.Total(stored)
		n.Sim.SetModel(netsim.Cold(netsim.WAN{Seed: o.Seed}, late))
		longest.Store(int64(late))
		time.Sleep(3 * time.Minute)
		for _, node := range n.Nodes {
			if s := node.Peer.Stats(); s.Repair.CutOff || s.Peers < peers-1 || s.Repair.Failing > 0 {
				t.Errorf("peer %d knows %d, fails %d, and is cut off: %v", node.Index, s.Peers, s.Repair.Failing, s.Repair.CutOff)
			}
		}

		longest.Store(0)
		time.Sleep(time.Minute)
		copied := n.Total(repaired) - before
		if t.Logf("%d items were copied, to %d", copied, held); copied > held/8 {
			t.Fail()
		}

		// A last copy is then rescued as fast as ever.
		n.Sim.SetModel(netsim.WAN{Seed: o.Seed})
		n.KillHolders(item.BundleKey(7), safeSurvivor(t, n, item.BundleKey(7)))
		n.AwaitCopies(item.Quorum, 45*time.Second)
	})
}

// safeSurvivor returns the first holder of an item without whose fellows every item still has a copy.
func safeSurvivor(t *testing.T, n *peertest.Network, key item.Key) *peertest.Node {
	t.Helper()
	holders := n.Sweep()
	for _, survivor := range holders[key] {
		lives := func(node *peertest.Node) bool { return node == survivor || !slices.Contains(holders[key], node) }
		if !slices.ContainsFunc(n.Keys(), func(k item.Key) bool { return !slices.ContainsFunc(holders[k], lives) }) {
			return survivor
		}
	}
	t.Fatal("set-up: whichever holder is spared, the deaths destroy another shard")
	return nil
}
