package reach

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
)

func numbered(i int) transport.Contact {
	return transport.Contact{ID: transport.ID(i)<<60 | transport.ID(i), Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, byte(i)}), 1)}
}

func dialersOf(n int) *Dialers {
	table := routing.NewTable(0, history.ByAddress)
	for i := range n {
		table.Add(numbered(1 + i))
	}
	return NewDialers(table)
}

// hesitant dialers cannot tell when they are first asked, if their IDs are odd. Otherwise they say no.
type hesitant struct{ asked sync.Map }

func (h *hesitant) Do(_ context.Context, to transport.Contact, _ transport.Ask) (transport.Reply, error) {
	if _, again := h.asked.LoadOrStore(to, true); !again && to.ID%2 == 1 {
		return transport.Reply{}, transport.ErrReset
	}
	return transport.Reply{Body: []byte{0}}, nil
}

func TestDialersThatCouldNotTellAreAskedAgainAndNoneVotesTwice(t *testing.T) {
	for dialers, want := range map[int]error{failLead - 1: nil, 14: ErrHidden} {
		if err := dialersOf(dialers).Check(t.Context(), &hesitant{}, numbered(15)); !errors.Is(err, want) {
			t.Errorf("with %d dialers: %v, want %v", dialers, err, want)
		}
	}
}

// scripted dialers answer in the order in which they are asked: y is a quick yes, and d is dead. Any other is a no, which takes its time.
type scripted struct {
	script string
	asked  atomic.Int32
}

func (s *scripted) Do(ctx context.Context, _ transport.Contact, _ transport.Ask) (transport.Reply, error) {
	switch i := int(s.asked.Add(1)) - 1; {
	case i < len(s.script) && s.script[i] == 'y':
		return transport.Reply{Body: []byte{1}}, nil
	case i < len(s.script) && s.script[i] == 'd':
		return transport.Reply{}, beat.Sleep(ctx, time.Hour)
	}
	return transport.Reply{Body: []byte{0}}, beat.Sleep(ctx, routing.ShortWait)
}

func TestOneDeadDialerDelaysAPassLittleAndQuickLiarsGainNothing(t *testing.T) {
	for script, passes := range map[string]bool{"ydyyy": true, "yyny": false, "ynnyy": false} {
		synctest.Test(t, func(t *testing.T) {
			began, pool := time.Now(), make([]transport.Contact, 5)
			lead := 0
			for _, vote := range askRound(t.Context(), &scripted{script: script}, pool, passLead, numbered(15)) {
				lead += vote
			}
			if (lead >= passLead) != passes || passes && time.Since(began) >= routing.ShortWait {
				t.Errorf("%s: the lead is %d after %v", script, lead, time.Since(began))
			}
		})
	}
}
