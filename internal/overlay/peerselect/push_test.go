package peerselect_test

import (
	"net/netip"
	"testing"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/peerselect"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

func TestAMirrorPushesOnlyIfItIsMuchNearerThanTheOwners(t *testing.T) {
	addr := netip.MustParseAddrPort("127.0.0.1:1")
	away := func(id transport.ID, ms byte) hint.Entry {
		h := hint.From([hint.Size]byte{0: ms / 3, 3: 2})
		h.Settled = true
		return hint.Entry{Contact: transport.Contact{ID: id, Addr: addr}, Hint: h}
	}
	client := peerselect.Client{Addr: addr.Addr(), Place: away(0, 0).Place}
	for ms, pushes := range map[byte]bool{70: true, 160: false} {
		var shortlist []hint.Entry
		for id := range transport.ID(item.Copies) {
			shortlist = append(shortlist, away(1+id, 180))
		}
		mirror := away(100, ms)
		shortlist = append(shortlist, mirror)
		if got := client.Pushers(shortlist)[0].Contact; got == mirror.Contact != pushes || client.MayPush(shortlist, mirror) != pushes {
			t.Errorf("with a mirror at %d ms, the pusher is %v", ms, got)
		}
	}
}
