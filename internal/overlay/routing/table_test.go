package routing_test

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
)

func addr(i int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 1, byte(i >> 8), byte(i)}), 7000)
}

func TestNearestMatchesSorting(t *testing.T) {
	t.Parallel()
	rng := rand.New(rand.NewPCG(1, 1))
	table := routing.NewTable(0, history.ByAddress)
	all := make([]transport.Contact, 3000)
	for i := range all {
		all[i] = transport.Contact{ID: transport.ID(rng.Uint64()), Addr: addr(i)}
		if i%7 == 0 {
			all[i].Addr = netip.AddrPortFrom(netip.AddrFrom16([16]byte{0: 0x20, 14: byte(i >> 8), 15: byte(i)}), 1)
		}
	}
	table.Merge(wire.Slice{}, all)
	for range 200 {
		point, n := rng.Uint64(), rng.IntN(100)
		routing.SortByDistance(all, point)
		if got := table.Nearest(point, n); !slices.Equal(got, all[:n]) {
			t.Fatalf("nearest %d to %x differ", n, point)
		}
		table.Remove(all[0])
		if all = all[1:]; table.Len() != len(all) {
			t.Fatalf("Len = %d, want %d", table.Len(), len(all))
		}
	}
}

func FuzzSavedTable(f *testing.F) {
	table := routing.NewTable(0, history.ByAddress)
	table.Add(transport.Contact{ID: 1, Addr: netip.MustParseAddrPort("[2001:db8::1]:7")})
	table.Add(transport.Contact{ID: 2, Addr: addr(2)})
	f.Add(table.Append(nil))
	f.Fuzz(func(t *testing.T, saved []byte) {
		first, second := routing.NewTable(0, history.ByAddress), routing.NewTable(0, history.ByAddress)
		first.Load(codec.NewReader(saved))
		second.Load(codec.NewReader(first.Append(nil)))
		if a, b := first.In(wire.Slice{}), second.In(wire.Slice{}); !slices.Equal(a, b) || len(a) != first.Len() {
			t.Errorf("a table of %d was saved as %v, and loaded as %v", first.Len(), a, b)
		}
	})
}

func TestOneHostCannotFillABucket(t *testing.T) {
	t.Parallel()
	table := routing.NewTable(0, history.BySubnet)
	for i := range 250 {
		table.Add(transport.Contact{ID: transport.ID(1 + i), Addr: addr(i)})
	}
	if table.Len() != 8 {
		t.Errorf("one /24 got %d places", table.Len())
	}
}

func TestPublicPeerCannotNamePrivateAddresses(t *testing.T) {
	t.Parallel()
	var contacts []transport.Contact
	for _, a := range []string{"127.0.0.1:1", "10.0.0.1:1", "169.254.0.1:1", "224.0.0.1:1", "0.0.0.0:1", "[::1]:1", "100.64.0.1:1", "192.0.2.7:1", "1.2.3.7:0", "1.2.3.7:1"} {
		contacts = append(contacts, transport.Contact{ID: 1, Addr: netip.MustParseAddrPort(a)})
	}
	want := contacts[len(contacts)-1]
	if got := routing.Credible(netip.MustParseAddrPort("1.2.3.1:1"), contacts); !slices.Equal(got, []transport.Contact{want}) {
		t.Errorf("kept %v", got)
	}
}

func TestATableKeepsHints(t *testing.T) {
	t.Parallel()
	v4, v6 := transport.Contact{ID: 2, Addr: addr(2)}, transport.Contact{ID: 1, Addr: netip.MustParseAddrPort("[2001:db8::1]:7")}
	first, second := hint.From([hint.Size]byte{1, 2, 3, 4, 5}), hint.From([hint.Size]byte{6, 7, 8, 9, 0xff})
	table := routing.NewTable(0, history.ByAddress)
	table.Merge(wire.Slice{}, []transport.Contact{v4, v6})
	version := table.Version()
	for _, step := range []struct {
		what string
		do   func()
		want hint.Hint
	}{
		{"a merge where it had none", func() { table.MergeEntries(wire.Slice{}, []hint.Entry{{Contact: v4, Hint: first}}) }, first},
		{"another merge", func() { table.MergeEntries(wire.Slice{}, []hint.Entry{{Contact: v4, Hint: second}}) }, first},
		{"an answer", func() { table.Add(v4) }, first},
		{"a copy without hints", func() { table.ReplaceEntries(wire.Slice{}, []hint.Entry{{Contact: v6}, {Contact: v4}}) }, first},
		{"a copy", func() { table.ReplaceEntries(wire.Slice{}, []hint.Entry{{Contact: v6}, {Contact: v4, Hint: second}}) }, second},
		{"a change", func() { table.SetHint(v4, first) }, first},
	} {
		if step.do(); table.Hint(v4) != step.want || table.Hint(v6) != (hint.Hint{}) || table.Version() != version {
			t.Errorf("after %s: %v, at version %d", step.what, table.Walk(0, 2), table.Version())
		}
	}
	loaded := routing.NewTable(0, history.ByAddress)
	loaded.Load(codec.NewReader(table.Append(nil)))
	sent, err := wire.DecodeEntries(wire.AppendEntries(nil, loaded.Walk(0, 2)))
	if want := []hint.Entry{{Contact: v4, Hint: first}, {Contact: v6}}; err != nil || !slices.Equal(sent, want) {
		t.Errorf("saved, loaded and sent, it is %v (%v)", sent, err)
	}
}

func BenchmarkWalk(b *testing.B) {
	rng := rand.New(rand.NewPCG(1, 1))
	table := tableOf(scatter(rng, 20_000, 0, 1<<64-1, 0))
	for b.Loop() {
		table.Walk(rng.Uint64(), hint.Depth)
	}
}

func TestInventedNamesDoNotUseUpAHostsPlaces(t *testing.T) {
	t.Parallel()
	table, peer := routing.NewTable(0, history.ByAddress), transport.Contact{ID: 100, Addr: addr(1)}
	for i := range 8 {
		table.Merge(wire.Slice{}, []transport.Contact{{ID: transport.ID(1 + i), Addr: netip.AddrPortFrom(peer.Addr.Addr(), uint16(1+i))}})
	}
	if table.Add(peer); !table.Has(peer) {
		t.Error("a peer that has answered gave way to hearsay")
	}
}

func TestAListNamesAContactOnceAndOnlyAtItsAddress(t *testing.T) {
	t.Parallel()
	at := func(id transport.ID, host int) hint.Entry {
		return hint.Entry{Contact: transport.Contact{ID: id, Addr: addr(host)}}
	}
	entries := []hint.Entry{at(4, 4), at(1, 1), at(3, 3), at(2, 2)}
	lists := [][]hint.Entry{{at(3, 3), at(1, 1), at(1, 1), at(2, 2)}, {at(2, 9), at(3, 1), at(3, 3), at(5, 5)}, nil}
	if got := routing.Namings(entries, lists); !slices.Equal(got, []int{1, 1, 2, 0}) || entries[2] != at(3, 3) {
		t.Errorf("%v are named %v times", entries, got)
	}
}
