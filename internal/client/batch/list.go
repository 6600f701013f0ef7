package batch

import (
	"fmt"
	"iter"
	"regexp"
	"slices"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/textfile"
)

// A List is the targets of a batch, each once, in order.
type List struct {
	Targets iter.Seq[query.Target]
	Len     int64
	// rising is set if no target is older than one before it.
	rising bool
	// lines says where a file names each target. Those must be transactions.
	lines map[query.Target]int
}

// One returns the list of one target.
func One(t query.Target) List { return listOf([]query.Target{t}) }

func listOf(targets []query.Target) List {
	return List{Targets: slices.Values(targets), Len: int64(len(targets))}
}

var rangeText = regexp.MustCompile(`^\s*(\w+)\s*(?:\.\.|-)\s*(\w+)\s*$`)

// ParseRange reads FIRST..LAST or FIRST-LAST: the blocks from one to the other,
// both included. It reports false for text of another form.
func ParseRange(text string) (List, bool, error) {
	m := rangeText.FindStringSubmatch(text)
	if m == nil {
		return List{}, false, nil
	}
	first, err1 := query.ParseNumber(m[1])
	last, err2 := query.ParseNumber(m[2])
	if err1 != nil || err2 != nil || first < 1 || first > last || last >= 1<<62 {
		return List{}, true, fmt.Errorf("%.80q is not a range of blocks: FIRST..LAST needs 1 <= FIRST <= LAST", text)
	}
	blocks := func(yield func(query.Target) bool) {
		for n := first; n <= last; n++ {
			if !yield(query.ByBlock(n)) {
				return
			}
		}
	}
	return List{Targets: blocks, Len: int64(last - first + 1), rising: true}, true, nil
}

// maxListSize holds about four million hashes.
const maxListSize = 256 << 20

// LoadHashes reads a file of hashes: one a line, a JSON list, links to an
// explorer, or a spreadsheet's rows.
func LoadHashes(path string) (List, error) {
	text, err := textfile.Read(path, maxListSize)
	if err != nil {
		return List{}, err
	}
	hashes, err := parseHashes(string(text))
	if err != nil {
		return List{}, fmt.Errorf("%s: %w", path, err)
	}
	list := listOf(hashes.targets)
	list.lines = hashes.lines
	return list, nil
}
