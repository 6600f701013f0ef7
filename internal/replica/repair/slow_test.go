package repair_test

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
)

// kbit is a kbit/s in bytes a second.
const kbit = 1000 / 8

// A setting changes a peer's configuration, or its line.
type setting func(*peertest.Network, *peertest.Node, *peer.Config)

func limited(speed int64) setting {
	return func(_ *peertest.Network, _ *peertest.Node, cfg *peer.Config) { cfg.UploadLimit = speed }
}

func everyLimit(_ *peertest.Network, _ *peertest.Node, cfg *peer.Config) {
	cfg.UploadLimit, cfg.DownloadLimit, cfg.MaxTransfers = 100*kbit, 100*kbit, 1
}

func acting(behaviour workload.Behaviour) setting {
	c := &cast{behaviour: behaviour, picks: func(*peertest.Node) bool { return true }, lying: true}
	return func(_ *peertest.Network, node *peertest.Node, cfg *peer.Config) { c.configure(node, cfg) }
}

// thinLine gives a peer an uplink of 150 kbit/s, of which it knows nothing.
func thinLine(n *peertest.Network, node *peertest.Node, _ *peer.Config) {
	n.Sim.SetModel(thinAt{netsim.WAN{Seed: strandSeed}, node.Contact.Addr})
}

type thinAt struct {
	netsim.WAN
	addr netip.AddrPort
}

func (m thinAt) AccessOf(addr netip.AddrPort, role netsim.Role) netsim.Access {
	access := m.WAN.AccessOf(addr, role)
	if addr == m.addr {
		access.Up = netsim.Mbit * 150 / 1000
	}
	return access
}

// A stranding is a network in which one of four shards is to be left with its nearest few holders.
type stranding struct {
	*peertest.Network
	t         *testing.T
	survivors []*peertest.Node
	// settings are those of the survivors, from their next start.
	settings []setting
}

const (
	strandSeed = 71
	// strandedBlock is the first block of that shard.
	strandedBlock = 2
)

// strand runs a test on a network with so many blocks. The shard's bundles have the sizes in turn.
func strand(t *testing.T, blocks int, sizes []int, test func(*stranding)) {
	t.Helper()
	s := &stranding{}
	o := peertest.Options{Seed: strandSeed, Peers: 32, ShardBits: 2, Blocks: 1, BundleSize: 2000, Locators: 1}
	o.Configure = func(node *peertest.Node, cfg *peer.Config) {
		if i := slices.Index(s.survivors, node); i >= 0 && i < len(s.settings) {
			s.settings[i](s.Network, node, cfg)
		}
	}
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		s.Network, s.t = n, t
		n.Chain.BundleSize = func(block uint64) int {
			if block%4 != strandedBlock {
				return o.BundleSize
			}
			return sizes[block/4%uint64(len(sizes))]
		}
		s.publish(blocks - 1)
		time.Sleep(time.Minute)
		test(s)
	})
}

func (s *stranding) publish(blocks int) {
	from := s.Chain.Size()
	s.Chain.Grow(blocks)
	if err := s.Publish(s.t.Context(), from, s.Chain.Size()-1); err != nil {
		s.t.Fatal(err)
	}
}

// restart gives the shard's nearest holders some settings, and makes them the survivors.
func (s *stranding) restart(settings ...setting) {
	s.survivors, s.settings = s.Nearest(item.BundleKey(strandedBlock))[:len(settings)], settings
	s.Kill(s.survivors...)
	s.Start(s.survivors...)
}

// killOthers kills and returns all other peers that have a bundle of the shard.
func (s *stranding) killOthers() (dead []*peertest.Node) {
	holders := s.Sweep()
	for block := uint64(strandedBlock); block < s.Chain.Size(); block += 4 {
		for _, node := range holders[item.BundleKey(block)] {
			if node.Peer != nil && !slices.Contains(s.survivors, node) {
				s.Kill(node)
				dead = append(dead, node)
			}
		}
	}
	return dead
}

// awaitRescue waits until so many peers other than the survivors have each of the shard's bundles below a block.
func (s *stranding) awaitRescue(copies int, below uint64, limit time.Duration) {
	s.t.Helper()
	for began := time.Now(); ; time.Sleep(limit / 60) {
		holders, fewest := s.Sweep(), copies
		for block := uint64(strandedBlock); block < below; block += 4 {
			others := slices.DeleteFunc(holders[item.BundleKey(block)], func(n *peertest.Node) bool { return slices.Contains(s.survivors, n) })
			fewest = min(fewest, len(others))
		}
		if took := time.Since(began); fewest == copies {
			s.t.Logf("%d new copies after %v of %v", copies, took, limit)
			return
		} else if took >= limit {
			s.t.Fatalf("after %v, a bundle has %d new copies, want %d", limit, fewest, copies)
		}
	}
}

var usualSizes = []int{170_000}

// oneLong returns the sizes of 40 bundles, of which an audit will most likely draw a short one.
func oneLong(size int) []int { return append(slices.Repeat([]int{2000}, 39), size) }

// The shard has up to 2 MB, which takes 3 minutes at the lowest limit.
func TestALastCopyIsRescuedFromASlowHolder(t *testing.T) {
	t.Parallel()
	least := limited(100 * kbit)
	for name, c := range map[string]struct {
		settings []setting
		// known is how long the survivors have been audited when the others die.
		known  time.Duration
		blocks int
		sizes  []int
		// copies is how many must be made: 8, unless the survivor may pass audits.
		copies int
	}{
		"150 kbit":                    {[]setting{limited(150 * kbit)}, 5 * time.Minute, 48, usualSizes, 8},
		"not yet audited":             {[]setting{least}, 0, 48, usualSizes, 8},
		"every limit":                 {[]setting{everyLimit}, 5 * time.Minute, 48, usualSizes, 8},
		"one long bundle":             {[]setting{least}, 5 * time.Minute, 4, []int{2_000_000}, 8},
		"passing audits":              {[]setting{least}, 5 * time.Minute, 160, oneLong(700_000), 7},
		"a thin line":                 {[]setting{thinLine}, 5 * time.Minute, 24, usualSizes, 7},
		"a thin line, passing audits": {[]setting{thinLine}, 5 * time.Minute, 160, oneLong(700_000), 7},
		"beside a dripper":            {[]setting{least, acting(workload.Drip)}, 5 * time.Minute, 48, usualSizes, 8},
		"beside a staller":            {[]setting{least, acting(workload.Stall)}, 5 * time.Minute, 48, usualSizes, 8},
	} {
		t.Run(name, func(t *testing.T) {
			strand(t, c.blocks, c.sizes, func(s *stranding) {
				s.restart(c.settings...)
				time.Sleep(c.known)
				s.killOthers()
				s.awaitRescue(c.copies, s.Chain.Size(), time.Hour)
			})
		})
	}
}

func TestASlowRescueGoesOnWhileNewBlocksCome(t *testing.T) {
	strand(t, 48, usualSizes, func(s *stranding) {
		s.restart(limited(100 * kbit))
		time.Sleep(5 * time.Minute)
		s.killOthers()
		old := s.Chain.Size()
		ctx, stop := context.WithCancel(s.t.Context())
		var tip sync.WaitGroup
		defer tip.Wait()
		defer stop()
		bridge := s.Bridge(old, 0)
		tip.Go(func() { _ = bridge.Run(ctx) })
		tip.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(12 * time.Second) {
				s.Chain.Grow(1)
			}
		})
		s.awaitRescue(item.Copies, old, time.Hour)
	})
}

func TestSlowHoldersWithDifferentItemsAreBothRescued(t *testing.T) {
	strand(t, 8, usualSizes, func(s *stranding) {
		s.survivors = s.Nearest(item.BundleKey(strandedBlock))[:2]
		first, second := s.survivors[0], s.survivors[1]
		s.Kill(second)
		s.publish(40)
		s.Kill(first)
		s.Start(second)
		time.Sleep(10 * time.Second)
		s.publish(8)
		s.killOthers()
		s.Kill(second)
		s.settings = []setting{everyLimit, everyLimit}
		s.Start(first, second)
		s.awaitRescue(item.Copies, s.Chain.Size(), time.Hour)
	})
}

// New holders are in the middle of a long pull from a dripper when one sound holder returns.
func TestASalvageDoesNotHoldUpASoundSource(t *testing.T) {
	strand(t, 8, []int{2_000_000}, func(s *stranding) {
		s.restart(acting(workload.Drip))
		time.Sleep(5 * time.Minute)
		dead := s.killOthers()
		time.Sleep(5 * time.Minute)
		s.Start(dead[0])
		s.awaitRescue(item.Copies, s.Chain.Size(), 3*time.Minute)
	})
}

// Every source is a last resort, but there are enough of them that nobody need wait a turn.
func TestPeersThatAreAllSlowRepairWithoutTurns(t *testing.T) {
	var limit int64
	o := peertest.Options{Seed: 83, Peers: 24, ShardBits: 6, Blocks: 128, BundleSize: 50_000, Locators: 1}
	o.Configure = tightly(func(_ *peertest.Node, cfg *peer.Config) { cfg.UploadLimit = limit })
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		limit = 800 * kbit
		for _, node := range n.Live() {
			n.Kill(node)
			n.Start(node)
			time.Sleep(time.Second)
		}
		time.Sleep(3 * time.Minute)
		n.Kill(n.Some(3)...)
		t.Log(n.AwaitRepair(2 * time.Minute))
	})
}
