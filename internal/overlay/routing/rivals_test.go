package routing_test

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// An invaded network has liars, who add invented names to the truth. Nobody answers to those.
type invaded struct{ honest, liars, invented []transport.Contact }

func (n invaded) Do(ctx context.Context, to transport.Contact, ask transport.Ask) (transport.Reply, error) {
	named := slices.Concat(n.honest, n.liars)
	i := slices.IndexFunc(named, func(c transport.Contact) bool { return c.Addr == to.Addr && (to.ID == 0 || c.ID == to.ID) })
	if i < 0 {
		<-ctx.Done()
		return transport.Reply{}, ctx.Err()
	}
	reply := transport.Reply{From: named[i], Body: wire.Pong{Reach: wire.Reachable}.Encode()}
	if time.Sleep(4 * time.Millisecond); i >= len(n.honest) {
		named = append(named, n.invented...)
	}
	if s, err := wire.DecodeSlice(ask.Body); err == nil {
		reply.Body = wire.AppendContacts(nil, slices.DeleteFunc(named, func(c transport.Contact) bool { return !s.Contains(c.ID) }))
	} else if q, err := wire.DecodeNearest(ask.Body); err == nil {
		routing.SortByDistance(named, q.Point)
		reply.Body = wire.AppendContacts(nil, named[:q.Count])
	}
	return reply, nil
}

// Eight hosts put their peers in one slice. There they invent names on every honest host, which rank before any true one.
func TestInventedNamesKeepNoTruePeerFromCounting(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		rng := rand.New(rand.NewPCG(3, 3))
		n := invaded{honest: sharing(rng, 200, 1, 0), liars: sharing(rng, 8, 4, 1000)}
		for i := range n.liars {
			n.liars[i].ID >>= routing.SurveyBits
		}
		for i := range 12 * len(n.honest) {
			id := rng.Uint64() >> routing.SurveyBits &^ (1<<32 - 1)
			at := netip.AddrPortFrom(n.honest[i/12].Addr.Addr(), uint16(100+i%12))
			n.invented = append(n.invented, transport.Contact{ID: transport.ID(id), Addr: at})
		}
		uncounted := func(table *routing.Table) int {
			return len(slices.DeleteFunc(slices.Clone(n.honest), func(c transport.Contact) bool { return !table.Has(c) || table.Counts(c) }))
		}
		table, surveys := tableOf(), 0
		fooled := invaded{liars: slices.Concat(n.honest, n.liars), invented: n.invented} // a survey takes the names only if outsiders repeat them
		for ; uncounted(table) < len(n.honest); surveys++ {
			if table = tableOf(); surveys == 2000 {
				t.Fatal("no survey takes the invented names, so this tests nothing")
			}
			table.Survey(t.Context(), fooled, []string{n.honest[0].Addr.String()}, nil)
		}
		t.Logf("after survey %d, no honest peer counts", surveys)
		began := time.Now()
		if table.VetRivals(t.Context(), n); uncounted(table) > 0 || len(table.Counted()) < len(n.honest) || time.Since(began) > 2*routing.PingTimeout {
			t.Errorf("after %v, %d peers count, and %d honest ones do not", time.Since(began), len(table.Counted()), uncounted(table))
		}
	})
}

func TestTruePeersPastTheirHostsBoundStayInAVettedTable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := invaded{honest: sharing(rand.New(rand.NewPCG(4, 4)), 10, 20, 0)}
		table := tableOf(n.honest)
		if table.VetRivals(t.Context(), n); table.Len() != 200 || len(table.Counted()) != 40 {
			t.Errorf("%d of %d peers count", len(table.Counted()), table.Len())
		}
	})
}

func TestANameThatHasNeverAnsweredDisplacesNobody(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := invaded{honest: sharing(rand.New(rand.NewPCG(5, 5)), 1, 5, 0)}
		for i := range 64 {
			at := netip.AddrPortFrom(n.honest[0].Addr.Addr(), uint16(100+i))
			n.invented = append(n.invented, transport.Contact{ID: transport.ID(i+1) << 56, Addr: at})
		}
		table := tableOf(n.honest[:2])
		want := func(when string, peers []transport.Contact) {
			t.Helper()
			if counted := table.Counted(); len(counted) != 4 || slices.ContainsFunc(peers, func(c transport.Contact) bool { return !table.Counts(c) }) {
				t.Fatalf("%s, these count: %v", when, counted)
			}
		}
		table.Size()
		table.Merge(wire.Slice{}, n.invented)
		want("before any ping", n.honest[:2])
		table.Add(n.honest[2])
		want("once a newcomer has answered", n.honest[:3])
		go table.KeepVetted(t.Context(), n)
		table.Remove(n.honest[2])
		table.Merge(wire.Slice{}, n.honest)
		want("after a copy", n.honest[:2])
		table.ReplaceEntries(wire.Slice{}, routing.Entries(n.honest))
		time.Sleep(time.Minute)
		want("in the end", tableOf(n.honest).Counted())
	})
}
