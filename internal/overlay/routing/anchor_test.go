package routing_test

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
)

var anchored = history.ByAddress.WithAnchoring(1, 16)

// fitted returns contacts with their IDs moved to their hosts' positions.
func fitted(contacts []transport.Contact) []transport.Contact {
	for i, c := range contacts {
		contacts[i].ID = transport.ID(anchored.Position(c.Addr)>>48<<48) | c.ID>>16
	}
	return contacts
}

func TestOnlyAnchoredPeersCount(t *testing.T) {
	rng := rand.New(rand.NewPCG(5, 5))
	// Half of the hosts also run unanchored peers, which must not use up the bound, and eight run three anchored ones.
	honest, astray, stacked := fitted(sharing(rng, 100, 1, 0)), sharing(rng, 100, 6, 50), fitted(sharing(rng, 8, 3, 500))
	table := routing.NewTable(0, anchored)
	for _, c := range slices.Concat(astray, honest, stacked) {
		table.Add(c)
	}
	counted := table.Counted()
	if want := len(honest) + 8; len(counted) != want || table.Size() != want || slices.ContainsFunc(astray, table.Counts) {
		t.Errorf("%d count, and the size is %d; want %d", len(counted), table.Size(), want)
	}
	if routing.SortByDistance(counted, 7); !slices.Equal(routing.Contacts(table.Walk(7, math.MaxInt)), counted) {
		t.Error("a walk meets other peers than count")
	}
	if got, want := len(table.Nearest(7, math.MaxInt)), len(honest)+len(astray)+len(stacked); got != want {
		t.Errorf("%d of %d peers can be found", got, want)
	}

	lenient := routing.NewTable(0, anchored.Lenient())
	if lenient.Merge(wire.Slice{}, slices.Concat(astray, honest)); lenient.Size() != 150 {
		t.Errorf("until the rule is enforced, %d hosts count of 150", lenient.Size())
	}
}

func TestAPeerCountsOnlyAtTheHostThatItsIDFits(t *testing.T) {
	peers := fitted(sharing(rand.New(rand.NewPCG(6, 6)), 2, 1, 0))
	home, away := peers[0], transport.Contact{ID: peers[0].ID, Addr: peers[1].Addr}
	table, own := routing.NewTable(0, anchored), routing.NewTable(home.ID, anchored)
	for _, c := range []transport.Contact{home, away, home, away} {
		table.Add(c)
		own.SetAddr(c.Addr)
		if want := c == home; table.Counts(c) != want || own.Counts(c) != want || len(table.Walk(0, 1)) != table.Size() || own.Size() != table.Size() || (table.Size() == 1) != want {
			t.Errorf("at %v it should count: %v", c.Addr, want)
		}
	}
	if table.Remove(away); table.Size() != 0 {
		t.Errorf("an empty table has the size %d", table.Size())
	}
}

func TestFindKey(t *testing.T) {
	const point = 0xabc << 52
	if key, err := routing.FindKey(t.Context(), [32]byte{1}, point, 8); err != nil || routing.IDOf(key)>>56 != 0xab || key.Seed()[0] != 1 {
		t.Errorf("found %x, %v", key, err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := routing.FindKey(ctx, [32]byte{}, point, 64); err == nil {
		t.Error("it has no end")
	}
}
