package census

import (
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/proof/item"
)

func TestAFaultThatChangesItsKindInTheGraceHasLasted(t *testing.T) {
	const sharding = item.Sharding(2)
	look := func(newest uint64, fault func(*Census)) *Census {
		c := &Census{Newest: newest, Stored: blockset.Through(1, newest), HostsWithRoom: item.Quorum, found: inventory{sharding: sharding}}
		fault(c)
		return c
	}
	lost := func(block uint64) func(*Census) {
		return func(c *Census) { c.Lost = blockset.Of(blockset.One(block)) }
	}
	unproven := func(c *Census) { c.Unproven = blockset.Of(blockset.One(15)) }
	scarce := func(c *Census) { c.Scarce = []item.Shard{sharding.Of(item.BundleKey(15))} }
	for name, c := range map[string]struct {
		before, now func(*Census)
		want        []string
	}{
		"scarce, then lost":           {scarce, lost(15), []string{"lost"}},
		"scarce, then unproven":       {scarce, unproven, []string{"scarce"}},
		"lost, then scarce":           {lost(15), scarce, []string{"scarce"}},
		"unproven, then scarce":       {unproven, scarce, []string{"scarce"}},
		"new blocks are on their way": {lost(29), lost(31), nil},
	} {
		var got []string
		for _, p := range problems(look(30, c.before), look(32, c.now), Limits{NoIndex: true}) {
			got = append(got, p.Kind)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: the problems are %v", name, got)
		}
	}
}
