package placement_test

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/placement"
)

type anchoredPeer struct {
	id   uint64
	addr netip.Addr
}

// peersAt returns peers of one host, all at the position that the default port gives an address.
func peersAt(random *rand.Rand, rule history.HostRule, addr netip.Addr, count int) (peers []anchoredPeer) {
	free := ^uint64(0) >> rule.AnchorBits()
	for range count {
		peers = append(peers, anchoredPeer{rule.Position(netip.AddrPortFrom(addr, 7847))&^free | random.Uint64()&free, addr})
	}
	return peers
}

// hostsOutsideClusters counts those that can be given a place for the shard at a point.
func hostsOutsideClusters(rule history.HostRule, peers []anchoredPeer, point uint64) int {
	slices.SortFunc(peers, func(a, b anchoredPeer) int { return cmp.Compare(a.id^point, b.id^point) })
	sample := placement.Sample{Hosts: rule}
	for _, p := range peers {
		sample.Add(p.id^point, p.addr)
	}
	clusters, hosts := placement.FindSybilClusters(sample, routing.Radius(len(peers), item.Copies)), map[netip.Addr]bool{}
	for _, p := range peers {
		if !clusters.Has(p.id ^ point) {
			hosts[p.addr] = true
		}
	}
	return len(hosts)
}

func TestHonestAnchoredPeersAlwaysLeaveAShardItsPlaces(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, c := range []struct{ hosts, each int }{{6, 4}, {12, 4}, {24, 4}, {12, 2}, {50, 2}, {24, 1}, {50, 1}} {
		rule := history.ByAddress.WithAnchoring(c.each, 16)
		for network := range 100 {
			var peers []anchoredPeer
			for host := range c.hosts {
				peers = append(peers, peersAt(random, rule, netip.AddrFrom4([4]byte{10, byte(1 + network), 0, byte(1 + host)}), c.each)...)
			}
			for shard := range item.Shard(32) {
				if got := hostsOutsideClusters(rule, peers, item.Sharding(5).Point(shard)); got < min(c.hosts, item.Copies) {
					t.Fatalf("network %d of %d hosts with %d peers each: shard %d can have only %d hosts", network, c.hosts, c.each, shard, got)
				}
			}
		}
	}
}

func TestHostsThatShareAPositionAreStillASybilCluster(t *testing.T) {
	random, rule := rand.New(rand.NewPCG(1, 1)), history.ByAddress.WithAnchoring(4, 16)
	const honest, point = 50, 0x1234 << 48
	var peers []anchoredPeer
	for host := range byte(honest + item.Copies) {
		if addr := netip.AddrFrom4([4]byte{10, 0, 0, host}); host < honest {
			peers = append(peers, peersAt(random, rule, addr, 4)...)
		} else { // an address that was bought for its position
			peers = append(peers, anchoredPeer{point + uint64(host), addr})
		}
	}
	if got := hostsOutsideClusters(rule, peers, point); got > honest {
		t.Errorf("%d hosts lie outside Sybil clusters, and only %d are honest", got, honest)
	}
}
