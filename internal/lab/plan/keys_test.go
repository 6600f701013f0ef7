package plan

import (
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

func TestThePeersOfAPlanCountAndSoDoItsAttackers(t *testing.T) {
	p := Make(lasting(t, time.Minute, `"sybil_hosts": 8, "sybils_per_host": 20, "events": [{"at_s": 1, "do": "surround", "block": 3, "count": 5, "as": "deny"}]`))
	table := routing.NewTable(0, p.HostRule())
	for i, peer := range p.Cast {
		c := transport.Contact{ID: routing.IDOf(p.Key(i)), Addr: peer.Addr}
		if peer.Behaviour == workload.Deny {
			var err error
			c.ID = transport.ID(i)
			if c.Addr, err = p.BuyAddress(i, c.ID); err != nil {
				t.Fatal(err)
			}
		}
		table.Add(c)
	}
	if got, want := len(table.Counted()), 400-8*20+8*4+5; got != want || !p.HostRule().Enforced() || table.Len() != len(p.Cast) {
		t.Errorf("%d of %d peers count, want %d of %d", got, table.Len(), want, len(p.Cast))
	}
}
