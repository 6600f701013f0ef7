package holdings

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/proof/item"
)

func TestExpectedAgreesWithSharding(t *testing.T) {
	const sharding = item.Sharding(4)
	var sets [1 << sharding]blockset.Set
	for below := uint64(2); below < 75; below++ {
		sets[sharding.Of(item.BundleKey(below-1))].Add(blockset.One((below - 1) >> sharding))
		for shard, want := range sets {
			if got, listed := Expected(item.Bundle, sharding, item.Shard(shard), below); !listed || !slices.Equal(blockset.Of(got), want) {
				t.Fatalf("under %d, shard %d has %v, want %v", below, shard, got, want)
			}
		}
	}
}

func TestRarestAgreesWithCountingEachPosition(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	draw := func() (s blockset.Set) {
		for range 1 + random.IntN(4) {
			from := random.Uint64N(40)
			s.Add(blockset.Through(from, from+random.Uint64N(30)))
		}
		return s
	}
	for range 2000 {
		of, parts := draw(), make([]Part, random.IntN(12))
		for i := range parts {
			parts[i] = Part{netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(random.IntN(9))}), 32), draw()}
		}
		first, fewest := uint64(0), len(parts)+1
		for position := range of.Values() {
			hosts := map[netip.Prefix]bool{}
			for _, part := range parts {
				if part.Has.Has(position) {
					hosts[part.Host] = true
				}
			}
			if len(hosts) < fewest {
				first, fewest = position, len(hosts)
			}
		}
		if position, hosts := Rarest(of, parts); position != first || hosts != fewest {
			t.Fatalf("of %v among %v: %d on %d hosts, want %d on %d", of, parts, position, hosts, first, fewest)
		}
	}
}

func TestAClaimMustFitTheChainAndItsCount(t *testing.T) {
	const sharding = item.Sharding(1)
	q := SummaryRequest{Below: 20, Positions: true} // shard 1 has positions 0 to 9
	for name, c := range map[string]struct {
		count int
		at    Positions
		ok    bool
	}{
		"all":                    {10, Positions{{{From: 0, To: 10}}}, true},
		"some":                   {3, Positions{{{From: 0, To: 1}, {From: 7, To: 9}}}, true},
		"only a count":           {10, Positions{}, true},
		"too high a count":       {11, Positions{}, false},
		"past the horizon":       {3, Positions{{{From: 8, To: 11}}}, false},
		"another count":          {4, Positions{{{From: 0, To: 3}}}, false},
		"runs that touch":        {2, Positions{{{From: 0, To: 1}, {From: 1, To: 2}}}, false},
		"positions for locators": {1, Positions{1: {{From: 0, To: 1}}}, false},
	} {
		sent := Summary{Claims: []Claim{{Shard: 1, Contents: Contents{{Count: c.count}, {Count: 1}}, Positions: c.at}}}
		s, err := ParseSummary(sent.Append(nil), sharding)
		if err == nil {
			err = s.check(q, sharding)
		}
		if (err == nil) != c.ok || c.ok && !slices.Equal(s.Claims[0].Positions[0], c.at[0]) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
