package dishonest

import (
	"testing"

	"github.com/larchain/tracewell/internal/replica/holdings"
)

func TestAnOverclaimIsWellFormedAndOnlyWhereAShardIsShort(t *testing.T) {
	claim := func(count int) holdings.Claim {
		return holdings.Claim{Contents: holdings.Contents{{Count: count}}, Positions: holdings.Positions{{{From: 1, To: uint64(count) + 1}}}}
	}
	for has, want := range map[int]int{5: 6, 9: 9} {
		s := &holdings.Summary{Claims: []holdings.Claim{claim(has)}}
		(&Actor{sharding: 1}).overclaim(holdings.SummaryRequest{Below: 20, Positions: true}.Append(nil), s)
		if got, err := holdings.ParseSummary(s.Append(nil), 1); err != nil || got.Claims[0].Contents[0].Count != want {
			t.Errorf("with %d bundles it claims %+v: %v", has, got, err)
		}
	}
}
