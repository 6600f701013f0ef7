package merge

import (
	"testing"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/workload"
)

func TestASliceEndsWithItsOwnBridgeOrItsLastBackup(t *testing.T) {
	all, low, high := blockset.Through(1, 8), blockset.Through(1, 4), blockset.Through(5, 8)
	for _, c := range []struct {
		ends  []blockset.Range // a second apart
		at    record.MS
		parts int
	}{
		{[]blockset.Range{all, low, high}, 1000, 1},
		{[]blockset.Range{low, all, high}, 2000, 1},
		{[]blockset.Range{high, high, low, all}, 3000, 2},
		{[]blockset.Range{low, low}, never, 0},
	} {
		r := &Record{Machine: record.Machine{Of: 1}}
		for i, blocks := range c.ends {
			r.add(record.Entry{At: record.MS(1000 * (i + 1)), Placed: &record.Placed{Blocks: blocks}})
		}
		in := Input{Workload: &workload.Workload{Scenario: workload.Scenario{Blocks: 8}}, Records: []*Record{r}}
		if at, parts := storedAt(in), len(placings(in)[0].parts); at != c.at || parts != c.parts {
			t.Errorf("%v end at %v, with the locators of %d parts", c.ends, at, parts)
		}
	}
}
