package dishonest

import (
	"cmp"
	"slices"

	"github.com/larchain/tracewell/internal/replica/holdings"
)

// feignMirrors adds to a summary, beside each shard that it claims, a mirror that
// the liar lacks. Each is said to have twice the items, which draws pulls and
// makes true copies look partial. The liar's own copies still pass their audits.
func (a *Actor) feignMirrors(truth []byte) []byte {
	summary, err := holdings.ParseSummary(truth, a.sharding)
	if err != nil {
		return truth
	}
	claims := slices.Clone(summary.Claims)
	for _, c := range summary.Claims {
		if _, has := summary.Claim(c.Shard ^ 1); !has {
			c.Shard, c.Surplus, c.Mirror = c.Shard^1, true, true
			for k := range c.Contents {
				c.Contents[k].Count *= 2
			}
			claims = append(claims, c)
		}
	}
	slices.SortFunc(claims, func(a, b holdings.Claim) int { return cmp.Compare(a.Shard, b.Shard) })
	summary.Claims = claims
	return summary.Append(nil)
}
