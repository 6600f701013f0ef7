package membership_test

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
)

// As many liars as 8 hosts may have add names on the hosts of a few honest peers, which rank before those. They keep under a quarter of each copy.
func TestInventedNamesKeepNoPeerFromCountingInPeersTables(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, nodes := network(t, 232)
		time.Sleep(time.Minute)
		honest, victims := nodes[:200], nodes[100:111]
		invent := func(request, reply []byte) []byte {
			s, err := wire.DecodeSlice(request)
			entries, _ := wire.DecodeEntries(reply)
			if err != nil {
				return reply
			}
			for i := range min(len(entries)/4, len(victims)*history.DefaultPeersPerHost) {
				id := transport.ID(s.Prefix | uint64(i+1)*0x9e3779b97f4a7c15>>s.Bits&^(1<<32-1))
				at := netip.AddrPortFrom(victims[i/history.DefaultPeersPerHost].Addr.Addr(), uint16(100+i))
				entries = append(entries, hint.Entry{Contact: transport.Contact{ID: id, Addr: at}})
			}
			return wire.AppendEntries(nil, entries)
		}
		for _, liar := range nodes[200:] {
			liar.reword.Store(&invent)
		}
		uncounted, pairs, most := 0, 0, 0
		for range 12 {
			time.Sleep(10 * time.Second)
			for _, p := range honest {
				hidden := 0
				for _, victim := range victims {
					if pairs++; !p.table.Counts(victim.Contact) {
						hidden++
					}
				}
				uncounted, most = uncounted+hidden, max(most, hidden)
			}
		}
		if t.Logf("%.1f%% of the time a table does not count a given victim; at worst %d of %d at once", 100*float64(uncounted)/float64(pairs), most, len(victims)); uncounted > 0 {
			t.Fail()
		}
	})
}
