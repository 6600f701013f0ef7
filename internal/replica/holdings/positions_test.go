package holdings

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
)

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
		of, parts := draw(), make([]Copy, random.IntN(12))
		for i := range parts {
			has := draw()
			parts[i] = Copy{hostNumber(random.IntN(9)), &Contents{2: {Count: int(has.Len())}}, &Positions{2: has}}
		}
		first, fewest := uint64(0), len(parts)+1
		for position := range of.Values() {
			hosts := map[netip.Prefix]bool{}
			for _, part := range parts {
				if part.Positions[2].Has(position) {
					hosts[part.Host] = true
				}
			}
			if len(hosts) < fewest {
				first, fewest = position, len(hosts)
			}
		}
		whole := ItemSet{Positions{2: of}, [len(Kinds)]int{2: int(of.Len())}}
		if least, most := whole.Hosts(parts); least != fewest || most != fewest {
			t.Fatalf("of %v: %d to %d hosts, want %d", of, least, most, fewest)
		}
		if position, hosts := whole.Rarest(2, parts); position != first || hosts != fewest {
			t.Fatalf("of %v among %v: %d on %d hosts, want %d on %d", of, parts, position, hosts, first, fewest)
		}
	}
}

func TestAClaimMustFitTheChainAndItsCount(t *testing.T) {
	const sharding = item.Sharding(1)
	q := SummaryRequest{Horizon: 20, Positions: true} // shard 1 has positions 0 to 9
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

func hostNumber(i int) netip.Prefix {
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(i)}), 32)
}

// The first copy has all 20 items. Any of the copies may give only its count.
func TestTheTrueCountLiesBetweenTheBounds(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for range 5000 {
		var whole ItemSet
		var copies []Copy
		var having [20]int
		for host := range 1 + random.IntN(10) {
			var has blockset.Set
			odds := 1 + random.IntN(60)
			for i := range having {
				if host == 0 || random.IntN(odds) > 0 {
					has.Add(blockset.One(uint64(i)))
					having[i]++
				}
			}
			c := Copy{hostNumber(host), &Contents{{Count: int(has.Len())}}, &Positions{}}
			if random.IntN(2) == 0 {
				c.Positions[0] = has
			}
			whole.Add(c)
			copies = append(copies, c)
		}
		if least, most := whole.Hosts(copies); least < 1 || least > slices.Min(having[:]) || most < slices.Min(having[:]) {
			t.Fatalf("%d to %d hosts, and the items are on %v", least, most, having)
		}
	}
}

func TestTooManyTilesFailAPollAndNoProof(t *testing.T) {
	s := Summary{Claims: []Claim{{Shard: 1, Contents: Contents{3: {Count: index.Tiles}}}}}
	for below, ok := range map[uint64]bool{20: false, math.MaxUint64: true} {
		if err := s.check(SummaryRequest{Horizon: below}, 1); (err == nil) != ok {
			t.Errorf("under %d: %v", below, err)
		}
	}
}
