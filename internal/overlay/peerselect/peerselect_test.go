package peerselect_test

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/peerselect"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
)

func TestAMirrorIsListedOnlyOnceItIsFilled(t *testing.T) {
	for _, filling := range []bool{false, true} {
		entries := make([]hint.Entry, 20)
		for i := range entries {
			addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, byte(1 + i), 0, 1}), 1)
			entries[i] = hint.Entry{Contact: transport.Contact{ID: transport.ID(1+i) << 56, Addr: addr}, Hint: hint.From([hint.Size]byte{3: 2})}
			entries[i].Settled = true
		}
		remote := &entries[len(entries)-1]
		remote.Place, remote.Level, remote.Filling = hint.From([hint.Size]byte{0: 50, 3: 2}).Place, hint.AllMirrors, filling
		table := routing.NewTable(0, history.HostRule{})
		table.MergeEntries(wire.Slice{}, entries)
		if listed := slices.ContainsFunc(peerselect.Shortlist(table, 0), func(e hint.Entry) bool { return e.ID == remote.ID }); listed == filling {
			t.Errorf("filling is %v, and listed %v", filling, listed)
		}
	}
}
