package membership

import (
	"net/netip"
	"slices"
	"testing"
	"time"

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

// A liar has named many peers before anybody named the others.
func TestPingsOfInventedPeersHoldUpNoOthers(t *testing.T) {
	t.Parallel()
	r := &roster{table: routing.NewTable(1, history.HostRule{}), changed: func() {}, queued: func() {}, peers: map[transport.Contact]*peer{}, askers: map[netip.Prefix]*asker{}}
	contacts := make([]transport.Contact, 3*maxPings)
	for i := range contacts {
		contacts[i] = transport.Contact{ID: transport.ID(2 + i), Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, byte(i), 1}), 7847)}
	}
	invented, namedTwice, namedAndCalls, calls := contacts[3:], contacts[0], contacts[1], contacts[2]
	r.heardOf(invented)
	for _, p := range r.dequeue(maxPings) {
		r.ended(p, answer{})
	}
	r.heardOf([]transport.Contact{namedTwice, namedAndCalls})
	r.heardOf([]transport.Contact{namedTwice})
	for _, c := range []transport.Contact{namedAndCalls, calls} {
		r.calledBy(transport.HostOf(c.Addr.Addr()), c)
	}
	for i, p := range r.dequeue(3) {
		if p.Contact != contacts[i] {
			t.Errorf("ping %d is of %v, want %v", i, p.Contact, contacts[i])
		}
	}
	if len(r.queue) != len(invented) {
		t.Errorf("%d pings are left, want one for each of %d invented peers", len(r.queue), len(invented))
	}
}

func BenchmarkLateAnswer(b *testing.B) {
	r := &roster{table: routing.NewTable(1, history.ByAddress), peers: map[transport.Contact]*peer{}}
	var p *peer
	for i := range 150 {
		p = r.claim(transport.Contact{ID: transport.ID(2 + i), Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 2, byte(i)}), 7847)})
		r.noteDelay(p, time.Second+time.Duration(i), i >= 110)
	}
	for b.ReportAllocs(); b.Loop(); {
		r.noteDelay(p, time.Second, true)
	}
}
