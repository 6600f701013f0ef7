package membership_test

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/membership"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// The bootstrap peers have left, and each peer's address book has both sites.
func TestPeersThatStartWhileALinkIsDownBecomeOneNetwork(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const first, size = 10, 16
		n := netsim.New(netsim.WAN{Seed: 1}, 1)
		n.Partition(func(a netip.AddrPort) bool { return a.Addr().As4()[3] >= first+size/2 })
		var nodes []*node
		for i := first; i < first+size; i++ {
			nodes = append(nodes, start(t, listen(t, n, addr(i)), i, workload.Honest, func(cfg *membership.Config) {
				for j := first; j < first+size; j++ {
					cfg.Known = append(cfg.Known, contactOf(j))
				}
			}))
		}
		time.Sleep(20 * time.Minute)
		n.Heal()
		time.Sleep(time.Minute)
		if share := known(nodes, nodes); share < 1 {
			t.Errorf("a minute after the link came back, tables are %.1f%% full", 100*share)
		}
	})
}

// The peers that remain have long dropped the old ones, and the new ones know only each other.
func TestNewPeersAtTheBootstrapAddressesAreSoonFound(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := netsim.New(netsim.WAN{Seed: 1}, 1)
		var nodes []*node
		for i := 10; i < 17; i++ {
			nodes = append(nodes, start(t, listen(t, n, addr(i)), i, workload.Honest, func(cfg *membership.Config) {
				cfg.Known = append(cfg.Known, contactOf(10), contactOf(11))
			}))
		}
		time.Sleep(7 * time.Minute)
		for i := range 4 {
			nodes = append(nodes, join(t, n, i))
		}
		time.Sleep(40 * time.Second)
		if share := known(nodes, nodes); share < 1 {
			t.Errorf("tables are %.1f%% full", 100*share)
		}
	})
}

// The book's other peers have left, and the one that is there has a new key.
func TestAPeerJoinsThroughAnAddressThatHasANewKey(t *testing.T) {
	t.Parallel()
	for name, bootstrap := range map[string][]string{"bootstrap": {addr(0).String()}, "in the book alone": nil} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n, nodes := network(t, 7)
				time.Sleep(time.Minute)
				back := start(t, listen(t, n, addr(20)), 20, workload.Honest, func(cfg *membership.Config) {
					cfg.Bootstrap, cfg.Known = bootstrap, []transport.Contact{{ID: contactOf(30).ID, Addr: addr(0)}, contactOf(31)}
				})
				time.Sleep(time.Minute)
				if share := known(append(nodes, back), append(nodes, back)); share < 1 {
					t.Errorf("tables are %.1f%% full", 100*share)
				}
			})
		})
	}
}
