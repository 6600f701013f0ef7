package holdings

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/store"
)

// copies is a planner that gives every shard so many.
type copies int

func (c copies) Demand(p Pull, from netip.AddrPort) Demand {
	return Demand{Pull: p, From: from, Copies: int(c)}
}
func (copies) Rescuing(Rescues) {}

// A rescue is a listing, a pull and its code. A flood must starve none of them, however long it has held the others up.
func TestALastCopysListingAndCodeGoAheadOfClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from := netip.MustParseAddrPort("10.0.0.2:1")
		line := transport.New(must(netsim.New(netsim.LAN(), 1).Listen(netip.MustParseAddrPort("10.0.0.1:1"), netsim.Peer)), transport.Config{Handler: &Server{}})
		defer line.Close()
		st := filled(t, func(n int) bool { return n > 10 })
		for count, want := range map[copies]transport.Class{1: transport.LastCopy, item.Copies: transport.Urgent} {
			s := NewServer(st, nil, line, count)
			if got := s.list(Section{Kind: item.Locator, Blocks: store.All}, 0, from).Class; got != want {
				t.Errorf("with %d copies a listing has class %d, want %d", count, got, want)
			}
			s.uplink.Book(time.Now(), 1<<20, count.Demand(Pull{}, from), 1<<20)
			s.uplink.NameCode(1 << 20)
			time.Sleep(10 * time.Second)
			if got := s.code(wire.Blobs{{1}}, transport.Request{From: from}).Class; got != want {
				t.Errorf("with %d copies code has class %d, want %d", count, got, want)
			}
		}
	})
}
