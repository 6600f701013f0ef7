package membership

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
)

func TestAPingThatLeftBeforeAPartitionHealedIsSentAgain(t *testing.T) {
	t.Parallel()
	r := &roster{table: routing.NewTable(1, history.HostRule{}), changed: func() {}, queued: func() {}, peers: map[transport.Contact]*peer{}}
	first := transport.Contact{ID: 2, Addr: netip.MustParseAddrPort("127.0.2.1:7847")}
	second := transport.Contact{ID: 3, Addr: netip.MustParseAddrPort("127.0.3.1:7847")}
	pong := answer{heard: true, Pong: wire.Pong{Reach: wire.Reachable}}
	for _, a := range []answer{pong, {}} {
		r.ended(r.claim(first), a)
		r.ended(r.claim(second), a)
	}

	inFlight := r.claim(second)
	r.ended(r.claim(first), pong)
	r.ended(inFlight, answer{})
	if !slices.Equal(r.queue, []*peer{inFlight}) {
		t.Fatalf("%d pings are queued, want one of the peer whose ping was lost", len(r.queue))
	}

	r.queue = nil
	if r.ended(inFlight, answer{}); len(r.queue) > 0 {
		t.Error("a peer that is still silent after the heal is pinged without end")
	}
}
