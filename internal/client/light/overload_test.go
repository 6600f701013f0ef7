package light_test

import (
	"context"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/client/light"
	"github.com/larchain/tracewell/internal/client/light/lighttest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

type callCount struct {
	fetch.Unobserved
	atomic.Int64
}

func (c *callCount) Asked(context.Context, transport.Contact) { c.Add(1) }

func TestNoIndexIsSearchedForALocatorThatAnOverloadKeepsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sim := netsim.New(netsim.Uniform{Path: netsim.Path{Delay: 20 * time.Millisecond}}, 1)
		n, err := lighttest.Start(lighttest.SmallChain, lighttest.Simulated(sim, 60))
		must(t, err)
		defer n.Close()
		conn, err := sim.Listen(netip.MustParseAddrPort("127.9.0.1:1"), netsim.Client)
		must(t, err)
		calls := &callCount{}
		client := light.New(light.Config{Root: n.Root, Conn: conn, Observer: calls})
		defer client.Close()
		found, err := query.FindWithin(t.Context(), timeout, client, query.ByBlock(5))
		must(t, err)
		time.Sleep(time.Minute)

		for _, p := range n.Peers {
			p.Busy.Store(true)
		}
		for try := range 6 {
			if try == 3 { // it has noticed by now
				calls.Store(0)
			}
			wantRefusal(t, client, query.ByHash(found.Block.Header.Hash), query.Unavailable, timeout)
		}
		if calls.Load() > 30 { // with the index, about 360
			t.Errorf("three refusals made %d calls", calls.Load())
		}
	})
}
