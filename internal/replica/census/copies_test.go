package census

import (
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/replica/holdings"
)

func TestStalePartsHideNoLastCopyWhereNobodyOwnsAShard(t *testing.T) {
	for name, c := range map[string]struct {
		owned, surplus []int
		want           int
	}{
		"one part has newer blocks": {nil, []int{4, 4, 4, 4, 4, 4, 6}, 1},
		"the parts are alike":       {nil, []int{4, 4, 4, 4, 4, 4}, 6},
		"a boast beside owners":     {[]int{4, 4, 4, 4, 4, 9}, []int{2, 9}, 7},
	} {
		var copies []copyOf
		for i, count := range slices.Concat(c.owned, c.surplus) {
			copies = append(copies, copyOf{contents: holdings.Contents{{Count: count}}, surplus: i >= len(c.owned)})
		}
		if got := len(wholeAmong(copies)); got != c.want {
			t.Errorf("%s: %d copies, want %d", name, got, c.want)
		}
	}
}
