package wire_test

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

func someEntries(rng *rand.Rand, s wire.Slice, n int) []hint.Entry {
	entries := make([]hint.Entry, n)
	for i := range entries {
		ip := netip.AddrFrom4([4]byte{127, 1, byte(i >> 8), byte(i)})
		if i%5 == 0 {
			ip = netip.AddrFrom16([16]byte{0xfd, byte(i >> 8), byte(i)})
		}
		entries[i].Contact = transport.Contact{ID: transport.ID(s.Prefix | rng.Uint64()>>s.Bits), Addr: netip.AddrPortFrom(ip, 7000)}
		entries[i].Hint = hint.From([hint.Size]byte{byte(i), 0, 0, 9, 0})
	}
	return entries
}

func TestChangesBringASliceUpToDateInAFewBytes(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	byID := func(a, b hint.Entry) int { return cmp.Compare(a.ID, b.ID) }
	for _, size := range []int{4, 40, 500, 5000} {
		s := wire.SliceOf(rng.Uint64(), rng.IntN(10))
		held := someEntries(rng, s, size)
		truth := slices.Concat(held[1:], someEntries(rng, s, 1))
		truth[0].Failing, truth[1].Addr = true, netip.AddrPortFrom(truth[1].Addr.Addr(), 7001)
		asked := wire.ChangesSince(s, held, rng.Uint32())
		heard, err := wire.DecodeChanges(asked.Encode())
		if err != nil || len(asked.Encode()) > transport.MaxRequest {
			t.Fatalf("a request of %d bytes: %v", len(asked.Encode()), err)
		}
		reply := heard.Reply(slices.Clone(truth))
		got, err := asked.Apply(reply, held)
		slices.SortFunc(got, byID)
		slices.SortFunc(truth, byID)
		if err != nil || !slices.Equal(got, truth) || len(reply) > 700+size/2 {
			t.Errorf("four changes among %d entries took %d bytes, and gave %d entries and error %v", size, len(reply), len(got), err)
		}
	}
}

func FuzzChanges(f *testing.F) {
	held := someEntries(rand.New(rand.NewPCG(2, 2)), wire.Slice{}, 20)
	asked := wire.ChangesSince(wire.Slice{}, held, 1)
	f.Add(asked.Encode(), asked.Reply(slices.Clone(held[3:])))
	f.Fuzz(func(t *testing.T, request, reply []byte) {
		_, _ = asked.Apply(reply, held)
		if c, err := wire.DecodeChanges(request); err == nil {
			if _, err := c.Apply(c.Reply(slices.Clone(held)), held); err != nil {
				t.Fatal(err)
			}
		}
	})
}
