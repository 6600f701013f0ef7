package reach

import (
	"context"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
)

// An undialed relay says, after so long, that no dial was sent.
type undialed time.Duration

func (u undialed) Do(context.Context, transport.Contact, transport.Ask) (transport.Reply, error) {
	time.Sleep(time.Duration(u))
	return transport.Reply{Body: []byte{0}}, nil
}

func TestAStrangerThatDeclinesIsSoonAskedAgainAndASilentOneIsNot(t *testing.T) {
	self := netip.MustParseAddrPort("10.0.0.1:1")
	relay, stranger := transport.Contact{ID: 2, Addr: netip.MustParseAddrPort("10.0.0.2:1")}, transport.Contact{ID: 3, Addr: netip.MustParseAddrPort("10.0.0.3:1")}
	for took, want := range map[time.Duration]bool{100 * time.Millisecond: true, routing.PingTimeout: false} {
		synctest.Test(t, func(t *testing.T) {
			k := NewChecker(Config{Table: routing.NewTable(1, history.ByAddress), Sent: NewSentLog(), Advertise: func() netip.AddrPort { return self }}, Owner{})
			asksStranger := func() bool {
				r, _ := k.try(t.Context(), undialed(took), relay, wire.Observation{Addr: self, Dialers: []transport.Contact{stranger}}, &dial{})
				return r.stranger
			}
			if !asksStranger() || asksStranger() {
				t.Fatal("the stranger was not asked, or twice in a row")
			}
			if time.Sleep(routing.ShortWait); asksStranger() != want {
				t.Errorf("after an answer that took %v, it was asked again: %v", took, !want)
			}
		})
	}
}

// A lossy caller's relay reaches the dialer, and its own first datagram to the dialer is lost.
type lossy struct{}

func (lossy) Do(ctx context.Context, _ transport.Contact, ask transport.Ask) (transport.Reply, error) {
	if _, err := wire.DecodeProbe(ask.Body); err == nil {
		return transport.Reply{Body: []byte{1}}, nil
	}
	if ask.Repeat == nil || ask.Repeat() {
		return transport.Reply{}, transport.ErrReset
	}
	<-ctx.Done()
	return transport.Reply{}, ctx.Err()
}

func TestOneLostDatagramIsNotTakenForALostRoute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := NewChecker(Config{Known: []transport.Contact{host(1)}}, Owner{})
		if k.hasNoRoute(t.Context(), lossy{}, result{relay: host(1), dialer: host(2), stranger: true}) {
			t.Error("the miss is excused")
		}
	})
}
