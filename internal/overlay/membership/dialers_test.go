package membership_test

import (
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/dishonest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/membership"
	"github.com/larchain/tracewell/internal/overlay/reach"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// refusals returns how many of some nodes find by dialers that a peer is hidden.
func refusals(t *testing.T, nodes []*node, peer transport.Contact) int {
	var checks sync.WaitGroup
	var count atomic.Int64
	for _, p := range nodes {
		checks.Go(func() {
			if errors.Is(reach.NewDialers(p.table).Check(t.Context(), p.ep, peer), reach.ErrHidden) {
				count.Add(1)
			}
		})
	}
	checks.Wait()
	return int(count.Load())
}

// A fifth of the dialers say that nobody can be reached.
func TestDialersFindOutAFalseClaimAndPassATrueOne(t *testing.T) {
	t.Parallel()
	for f, size := range map[filter]int{byPort: 16, byAddress: *sybilCluster} {
		t.Run(fmt.Sprint(f, " among ", size), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				const auditors = 8
				n, r := netsim.New(netsim.WAN{Seed: 11}, 11), newRouter(open)
				honest := openNetwork(t, n, size, true)
				liar := start(t, dishonest.Shut(sending{listen(t, n, addr(size)), r}, r.admits), size, workload.Honest, nil)
				r.set(f)
				time.Sleep(3 * time.Minute)
				await(t, 0, wire.Reachable, liar)
				got := refusals(t, honest[:auditors], liar.Contact)
				if t.Logf("%d of %d auditors find the liar out", got, auditors); got < auditors-1 {
					t.Fail()
				}
				for _, p := range honest[auditors:min(len(honest), 3*auditors)] {
					if got := refusals(t, honest[:auditors], p.Contact); got > 0 {
						t.Errorf("%d auditors take %v for hidden", got, p.Contact)
					}
				}
			})
		})
	}
}

// sending tells a router what a socket sends, and filters nothing.
type sending routed

func (c sending) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	return routed(c).WriteToUDPAddrPort(b, to)
}

// Every host here has a firewall that admits only its peer's port.
func TestDialersThatHearNothingOnANewPortAccuseNobody(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := netsim.New(netsim.WAN{Seed: 12}, 12)
		var nodes []*node
		for i := range 16 {
			var port atomic.Uint32
			nodes = append(nodes, start(t, listen(t, n, addr(i)), i, workload.Honest, func(cfg *membership.Config) {
				cfg.NewSocket = func() (transport.Conn, error) {
					conn, err := n.Listen(netip.AddrPortFrom(addr(i).Addr(), uint16(10_000+port.Add(1))), netsim.Peer)
					return routed{conn, newRouter("shut")}, err
				}
			}))
		}
		time.Sleep(time.Minute)
		if got := refusals(t, nodes[1:], nodes[0].Contact); got > 0 {
			t.Errorf("%d nodes take an open peer for hidden", got)
		}
	})
}

func TestAProbeSendsABystanderLessThanItCost(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := netsim.New(netsim.LAN(), 13)
		nodes := openNetwork(t, n, 4, false)
		time.Sleep(20 * time.Second)
		bystander := listen(t, n, addr(90))
		defer bystander.Close()
		request := wire.Probe{Peer: contactOf(90)}.Encode()
		reply, err := nodes[1].ep.Do(t.Context(), nodes[0].Contact, transport.Ask{Body: request, Slow: true})
		if err != nil || len(reply.Body) != 1 || reply.Body[0] != 0 {
			t.Fatalf("the dialer says %v, %v", reply.Body, err)
		}
		if got := bystander.Stats(); got.ReceivedPackets != 1 || got.ReceivedBytes >= uint64(transport.MaxDatagram-transport.MaxRequest+len(request)) {
			t.Errorf("the bystander got %+v", got)
		}
	})
}
