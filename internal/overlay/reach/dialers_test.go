package reach

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"testing"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
)

// hesitant dialers cannot tell when they are first asked, if their IDs are odd. Otherwise they say no.
type hesitant struct{ asked sync.Map }

func (h *hesitant) Do(_ context.Context, to transport.Contact, _ transport.Ask) (transport.Reply, error) {
	if _, again := h.asked.LoadOrStore(to, true); !again && to.ID%2 == 1 {
		return transport.Reply{}, transport.ErrReset
	}
	return transport.Reply{Body: []byte{0}}, nil
}

func TestDialersThatCouldNotTellAreAskedAgainAndNoneVotesTwice(t *testing.T) {
	contact := func(i int) transport.Contact {
		return transport.Contact{ID: transport.ID(i)<<60 | transport.ID(i), Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, byte(i)}), 1)}
	}
	for dialers, want := range map[int]error{failLead - 1: nil, 14: ErrHidden} {
		table := routing.NewTable(0, history.ByAddress)
		for i := range dialers {
			table.Add(contact(1 + i))
		}
		if err := NewDialers(table).Check(t.Context(), &hesitant{}, contact(15)); !errors.Is(err, want) {
			t.Errorf("with %d dialers: %v, want %v", dialers, err, want)
		}
	}
}
