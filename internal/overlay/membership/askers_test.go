package membership_test

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

func TestOneHostsPingsKeepNoNewcomerOut(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n, nodes := network(t, 8)
		n.SetModel(netsim.LAN())
		time.Sleep(3 * time.Minute)
		flooder := transport.New(listen(t, n, addr(500)), transport.Config{})
		defer flooder.Close()
		var floods sync.WaitGroup
		defer floods.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		for i, p := range nodes {
			floods.Go(func() {
				for random := rand.New(rand.NewPCG(uint64(i), 1)); beat.Sleep(ctx, 5*time.Millisecond) == nil; {
					invented := transport.Contact{ID: transport.ID(random.Uint64()), Addr: netip.AddrPortFrom(addr(500).Addr(), uint16(1+random.IntN(6000)))}
					_, _, _ = routing.AskPing(ctx, flooder, p.Contact, wire.Ping{From: invented})
				}
			})
		}
		time.Sleep(5 * time.Second)
		newcomer := join(t, n, len(nodes))
		<-newcomer.member.Checked()
		time.Sleep(5 * time.Second)
		if share := known(nodes, []*node{newcomer}); share < 1 {
			t.Errorf("it is in %.0f%% of the tables", 100*share)
		}
	})
}
