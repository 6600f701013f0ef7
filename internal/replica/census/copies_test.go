package census

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/replica/holdings"
)

// count returns the copies of a shard, each of which is on a host of its own.
func count(copies []copyOf) int {
	for i := range copies {
		copies[i].member = new(member)
		copies[i].remote.Peer.Addr = netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(i)}), 1)
	}
	host := func(c copyOf) netip.Prefix { return netip.PrefixFrom(c.remote.Peer.Addr.Addr(), 32) }
	return len(withRarest(stored(copies), counted(copies), host).copies)
}

func TestStalePartsHideNoLastCopyWhereNobodyOwnsAShard(t *testing.T) {
	for name, c := range map[string]struct {
		owned, surplus []int
		want           int
	}{
		"one part has newer locators": {nil, []int{4, 4, 4, 4, 4, 4, 6}, 1},
		"the parts are alike":         {nil, []int{4, 4, 4, 4, 4, 4}, 6},
		"a boast beside owners":       {[]int{4, 4, 4, 4, 4, 9}, []int{2, 9}, 7},
	} {
		var copies []copyOf
		for i, locators := range slices.Concat(c.owned, c.surplus) {
			copies = append(copies, copyOf{Claim: &holdings.Claim{Contents: holdings.Contents{1: {Count: locators}}, Surplus: i >= len(c.owned)}})
		}
		if got := count(copies); got != c.want {
			t.Errorf("%s: %d copies, want %d", name, got, c.want)
		}
	}
}

func TestAShardHasAsManyCopiesAsItsRarestBundle(t *testing.T) {
	having := func(hosts int, from, to uint64) []copyOf {
		return slices.Repeat([]copyOf{{Claim: &holdings.Claim{Positions: holdings.Positions{{{From: from, To: to}}}}}}, hosts)
	}
	fresh := func(copies []copyOf, from uint64) []copyOf {
		for i := range copies {
			copies[i].placing = &holdings.Positions{{{From: from, To: 1 << 20}}}
		}
		return copies
	}
	for name, c := range map[string]struct {
		copies [][]copyOf
		want   int
	}{
		"275, and seven times 200":     {[][]copyOf{having(1, 0, 275), having(7, 0, 200)}, 1},
		"275, and seven times 274":     {[][]copyOf{having(1, 0, 275), having(7, 1, 275)}, 1},
		"two halves":                   {[][]copyOf{having(8, 0, 140), having(6, 140, 275)}, 6},
		"parts that overlap":           {[][]copyOf{having(3, 0, 200), having(4, 100, 275), having(2, 0, 275)}, 5},
		"a block is on its way":        {[][]copyOf{fresh(having(2, 0, 275), 274), having(6, 0, 274)}, 8},
		"a liar calls all of it fresh": {[][]copyOf{having(1, 0, 275), fresh(having(1, 0, 275), 0), having(6, 0, 200)}, 2},
	} {
		if got := count(slices.Concat(c.copies...)); got != c.want {
			t.Errorf("%s: %d copies, want %d", name, got, c.want)
		}
	}
}
