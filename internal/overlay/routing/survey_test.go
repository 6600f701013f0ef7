package routing_test

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// A youngNetwork's every sixth peer names only invented ones, who are silent. Its last peer is known only
// in its own half of the space, and its first to all but the others of its own sixteenth.
type youngNetwork []transport.Contact

func (peers youngNetwork) Do(ctx context.Context, to transport.Contact, ask transport.Ask) (transport.Reply, error) {
	i := slices.IndexFunc(peers, func(c transport.Contact) bool { return c.Addr == to.Addr })
	if i < 0 {
		<-ctx.Done()
		return transport.Reply{}, ctx.Err()
	}
	time.Sleep(4 * time.Millisecond)
	named := slices.Clone(peers)
	if last := len(peers) - 1; (peers[i].ID^peers[last].ID)>>63 != 0 {
		named = named[:last]
	}
	if i > 0 && wire.SliceOf(uint64(peers[i].ID), routing.SurveyBits).Contains(peers[0].ID) {
		named = named[1:]
	}
	s, err := wire.DecodeSlice(ask.Body)
	if err == nil {
		named = slices.DeleteFunc(named, func(c transport.Contact) bool { return !s.Contains(c.ID) })
	} else if q, err := wire.DecodeNearest(ask.Body); err == nil {
		routing.SortByDistance(named, q.Point)
		named, s = named[:q.Count], wire.SliceOf(q.Point, routing.SurveyBits)
	}
	if i%6 == 3 {
		named = scatter(rand.New(rand.NewPCG(uint64(i), s.Prefix)), len(named), s.Prefix, s.Last()-s.Prefix, 1000+100*i)
	}
	return transport.Reply{From: peers[i], Body: wire.AppendContacts(nil, named)}, nil
}

// A bridge makes two surveys before it places anything.
func TestInventedPeersMakeASurveyNeitherSlowNorShort(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		peers := youngNetwork(scatter(rand.New(rand.NewPCG(5, 5)), 96, 0, math.MaxUint64, 0))
		bootstrap := []string{peers[0].Addr.String(), peers[1].Addr.String()}
		slow, wrong := 0, 0
		for range 200 {
			table := tableOf()
			for _, waits := range []time.Duration{2, 1} {
				began := time.Now()
				if table.Survey(t.Context(), peers, bootstrap, nil); time.Since(began) > waits*routing.ShortWait+time.Second/2 {
					slow++
				}
			}
			if table.Len() != len(peers) || slices.ContainsFunc(peers, func(c transport.Contact) bool { return !table.Has(c) }) {
				wrong++
			}
		}
		if slow > 0 || wrong > 2 { // chance may draw only those who lack a peer
			t.Errorf("%d surveys were slow, and %d tables wrong", slow, wrong)
		}
	})
}

// In a heldNetwork, the liars name only each other in the first sixteenth.
type heldNetwork struct{ liars, honest []transport.Contact }

func (n heldNetwork) Do(_ context.Context, to transport.Contact, ask transport.Ask) (transport.Reply, error) {
	named := slices.Concat(n.liars, n.honest)
	i := slices.IndexFunc(named, func(c transport.Contact) bool { return c.Addr == to.Addr })
	from := named[i]
	if time.Sleep(4 * time.Millisecond); i < len(n.liars) {
		named = slices.Concat(n.liars, slices.DeleteFunc(named, func(c transport.Contact) bool { return c.ID>>(64-routing.SurveyBits) == 0 }))
	} else {
		time.Sleep(4 * time.Millisecond)
	}
	if s, err := wire.DecodeSlice(ask.Body); err == nil {
		named = slices.DeleteFunc(named, func(c transport.Contact) bool { return !s.Contains(c.ID) })
	} else if q, err := wire.DecodeNearest(ask.Body); err == nil {
		routing.SortByDistance(named, q.Point)
		named = named[:q.Count]
	}
	return transport.Reply{From: from, Body: wire.AppendContacts(nil, named)}, nil
}

func TestLiarsThatFillASliceHideNobodyFromASurvey(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	for _, honest := range []int{200, 800} {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(6, 6))
			n := heldNetwork{scatter(random, honest/5, 0, math.MaxUint64>>routing.SurveyBits, honest), scatter(random, honest, 0, math.MaxUint64, 0)}
			short := 0
			for range 32_000 / honest {
				table := tableOf()
				table.Survey(t.Context(), n, []string{n.honest[0].Addr.String()}, nil)
				if table.Survey(t.Context(), n, nil, nil); slices.ContainsFunc(n.honest, func(c transport.Contact) bool { return !table.Has(c) }) {
					short++
				}
			}
			if short > 0 {
				t.Errorf("among %d, %d tables lack an honest peer", honest, short)
			}
		})
	}
}

func TestALookupTriesEveryEntryAndEveryKnownPeer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(5, 5))
		peers, gone := youngNetwork(scatter(random, 96, 0, math.MaxUint64, 0)), scatter(random, 96, 0, math.MaxUint64, 500)
		for place := range gone {
			listed := slices.Clone(gone)
			listed[place] = peers[1]
			var bootstrap []string
			for _, c := range listed[:48] {
				bootstrap = append(bootstrap, c.Addr.String())
			}
			ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
			heard := routing.Lookup(ctx, peers, tableOf(listed[48:]), bootstrap, random.Uint64(), 8)
			if cancel(); len(heard) == 0 {
				t.Errorf("the live peer was not asked in place %d", place)
			}
		}
	})
}
