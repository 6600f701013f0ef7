package directions_test

import (
	"net/netip"
	"testing"

	"github.com/larchain/tracewell/internal/overlay/directions"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

func TestAMirrorPushesOnlyIfItIsMuchNearerThanTheOwners(t *testing.T) {
	addr := netip.MustParseAddrPort("127.0.0.1:1")
	away := func(id transport.ID, ms byte) hint.Entry {
		h := hint.From([hint.Size]byte{3: ms})
		h.Ready = true
		return hint.Entry{Contact: transport.Contact{ID: id, Addr: addr}, Hint: h}
	}
	client := directions.Client{Addr: addr.Addr(), Coordinates: away(0, 1).Coordinates}
	for ms, pushes := range map[byte]bool{70: true, 160: false} {
		var shortlist []hint.Entry
		for id := range transport.ID(item.Copies) {
			shortlist = append(shortlist, away(1+id, 180))
		}
		mirror := away(100, ms)
		shortlist = append(shortlist, mirror)
		if got, _ := client.Pusher(shortlist); got == mirror.Contact != pushes || client.MayPush(shortlist, mirror) != pushes {
			t.Errorf("with a mirror at %d ms, the pusher is %v", ms, got)
		}
	}
}

func TestAShortTraceIsPushedFromNearAndALongOneFromAFastLine(t *testing.T) {
	addr := netip.MustParseAddrPort("127.0.0.1:1")
	holder := func(id transport.ID, ms byte, mbit int) hint.Entry {
		h := hint.From([hint.Size]byte{3: ms})
		h.Ready, h.Uplink = true, hint.SpeedOf(mbit*1_000_000/8)
		return hint.Entry{Contact: transport.Contact{ID: id, Addr: addr}, Hint: h}
	}
	near, fast := holder(1, 70, 10), holder(2, 180, 100)
	for parts, want := range map[int]hint.Entry{3: near, 100: fast, item.MaxParts: fast} {
		client := directions.Client{Addr: addr.Addr(), Coordinates: holder(0, 1, 0).Coordinates, Parts: parts}
		if got, _ := client.Pusher([]hint.Entry{near, fast}); got != want.Contact {
			t.Errorf("%d parts are pushed by %v", parts, got)
		}
	}
}
