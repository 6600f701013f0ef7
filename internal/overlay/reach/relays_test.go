package reach

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
)

// Hosts 1 to 4 have had a part in misses, and 5 to 8 are nearly strangers.
func TestRelaysAfterAMissWasteNoStrangers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := NewChecker(Config{Table: routing.NewTable(0, history.ByAddress), Sent: NewSentLog()}, Owner{})
		for i := byte(1); i <= 15; i++ {
			k.cfg.Table.Add(host(i))
		}
		called := func(from, to byte) {
			for i := from; i <= to; i++ {
				k.cfg.Sent.Record(host(i).Addr.Addr())
			}
		}
		called(5, 8)
		time.Sleep(RouterMemory - 10*time.Second)
		called(1, 4)
		called(9, 15)
		k.verdict.reach = wire.Reachable
		k.verdict.strangers.add(result{relay: host(1), dialer: host(2)})
		k.verdict.strangers.add(result{relay: host(3), dialer: host(4)})
		for range 20 {
			relays := k.relays(4, nil).relays
			old := slices.DeleteFunc(slices.Clone(relays), func(c transport.Contact) bool { return c.ID > host(8).ID })
			// One is drawn from all, and another may share its entry in the log with a later host.
			if len(relays) != 4 || len(old) > 2 || slices.ContainsFunc(relays, k.verdict.strangers.involve) {
				t.Fatalf("the relays are %v", relays)
			}
		}
	})
}

// Host 1 has arranged the misses of 2 and 3, whose routes were then tested. The others are strangers.
func TestAfterARestartMissesAreSpreadOverRelays(t *testing.T) {
	k := NewChecker(Config{Table: routing.NewTable(0, history.ByAddress), Sent: NewSentLog()}, Owner{})
	for i := byte(1); i <= 10; i++ {
		k.cfg.Known = append(k.cfg.Known, host(i))
	}
	for i := byte(1); i <= 3; i++ {
		if k.cfg.Sent.Record(host(i).Addr.Addr()); i > 1 {
			k.verdict.strangers.add(result{relay: host(1), dialer: host(i), stranger: true})
		}
	}
	again := 0
	for range 200 {
		relays := k.relays(4, nil).relays
		if slices.Contains(relays, host(1)) {
			again++
		}
		for i, c := range relays {
			if slices.Contains(relays[:i], c) {
				t.Fatalf("the relays are %v", relays)
			}
		}
	}
	if again > 100 { // one relay is drawn from all
		t.Errorf("host 1 was a relay in %d rounds of 200", again)
	}
}

// Host 1 has answered and named many that do not exist. Host 2 is in the address book.
func TestInventedPeersDoNotHideAKnownOne(t *testing.T) {
	k := NewChecker(Config{Table: routing.NewTable(0, history.ByAddress), Known: []transport.Contact{host(1), host(2)}, Sent: NewSentLog()}, Owner{})
	k.cfg.Sent.Record(host(1).Addr.Addr())
	if k.cfg.Sent.entry(host(1).Addr.Addr()) == k.cfg.Sent.entry(host(2).Addr.Addr()) {
		k.cfg.Known[1] = host(3) // the log takes the two for one
	}
	for i := range byte(poolSize) {
		k.heard = append(k.heard, host(17+i))
	}
	k.observe(t.Context(), nobody{}, k.heard[0])
	for range 20 {
		if relays := k.relays(2, nil).relays; !slices.Contains(relays, k.cfg.Known[1]) {
			t.Fatalf("the relays are %v", relays)
		}
	}
}

type nobody struct{}

func (nobody) Do(context.Context, transport.Contact, transport.Ask) (transport.Reply, error) {
	return transport.Reply{}, context.DeadlineExceeded
}
