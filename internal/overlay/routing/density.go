package routing

import (
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// Honest identities fall evenly over the space. Anyone can grind identities that
// lie around one key, but such a Sybil cluster is far denser than chance allows. So the
// network is measured where it is even, and a region is named by its radius,
// which a Sybil cluster cannot shrink, and not by a count of the nearest, which it can fill.

// Size estimates how many peers of the network count, the table's owner included.
// It is their exact number unless the table has a Sybil cluster, which it leaves out.
func (t *Table) Size() int {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.tally().size
}

// estimateSize takes the number of peers in each bucket, which it sorts.
func estimateSize(perBucket []int) int {
	perSlice := make([]int, 1<<SurveyBits)
	for b, n := range perBucket {
		perSlice[b>>(bucketBits-SurveyBits)] += n
	}
	// Many tight Sybil clusters stand out among buckets, and one loose Sybil cluster among slices.
	return int(math.Round(min(evenMean(perBucket)*(1<<bucketBits), evenMean(perSlice)*(1<<SurveyBits))))
}

// evenMean returns the mean of counts that should be alike, without those that
// chance cannot explain. It starts from the lesser half, which holds no Sybil cluster,
// and takes in greater counts for as long as they fit. It sorts counts.
func evenMean(counts []int) float64 {
	slices.Sort(counts)
	sum, mean := 0, 0.0
	for i, n := range counts {
		if 2*i >= len(counts) && n > Plausible(mean) {
			break
		}
		sum += n
		mean = float64(sum) / float64(i+1)
	}
	return mean
}

// Plausible returns the most peers that chance puts in a region where so many
// are expected. A Poisson count passes it less than once in a million. More is a Sybil cluster.
func Plausible(expected float64) int { return int(expected + 5*math.Sqrt(expected) + 5) }

// Radius returns the distance from any point within which a network of some
// size is expected to have n peers.
func Radius(size, n int) uint64 {
	if size <= n {
		return math.MaxUint64
	}
	return math.MaxUint64 / uint64(size) * uint64(n)
}

// Radius returns the distance within which n peers are expected, going by [Table.Size].
func (t *Table) Radius(n int) uint64 { return Radius(t.Size(), n) }

// Covering returns the least slice that holds all within radius of point.
func Covering(point, radius uint64) wire.Slice {
	return wire.SliceOf(point, bits.LeadingZeros64(radius))
}

// Within returns all contacts no further than radius from point, nearest first.
func (t *Table) Within(point, radius uint64) []transport.Contact {
	contacts := t.In(Covering(point, radius))
	contacts = slices.DeleteFunc(contacts, func(c transport.Contact) bool { return uint64(c.ID)^point > radius })
	SortByDistance(contacts, point)
	return contacts
}

// EntriesAround returns n entries for someone who looks for a point, nearest first.
// They are the nearest, unless a Sybil cluster has taken those places. Then a quarter
// are the nearest, and the others are those of the region that stand apart from
// the Sybil cluster. No short list can be proof against every Sybil cluster: [Table.Within] is.
func (t *Table) EntriesAround(point uint64, n int) []hint.Entry {
	expected := (n + 1) / 2
	radius := t.Radius(expected)
	region := slices.DeleteFunc(t.EntriesIn(Covering(point, radius)), func(e hint.Entry) bool { return uint64(e.ID)^point > radius })
	if len(region) <= max(n, Plausible(float64(expected))) {
		return t.nearest(point, n)
	}
	SortEntries(region, point)
	nearest := (n + 3) / 4
	found := slices.Concat(region[:nearest], mostIsolated(region[nearest:], n-nearest))
	SortEntries(found, point)
	return found
}

// mostIsolated returns the n entries that have the most empty space around them. It sorts entries.
func mostIsolated(entries []hint.Entry, n int) []hint.Entry {
	if len(entries) <= n {
		return entries
	}
	// Two honest peers are often close by chance, but seldom three.
	const reach = 2
	SortEntries(entries, 0)
	type gap struct {
		at    int
		space transport.ID
	}
	widest := make([]gap, 0, n+1) // widest first
	for i := range entries {
		least := ^transport.ID(0)
		for first := max(0, i-reach); first <= i && first+reach < len(entries); first++ {
			least = min(least, entries[first+reach].ID-entries[first].ID)
		}
		if len(widest) < n || n > 0 && least > widest[n-1].space {
			widest = slices.Insert(widest, sort.Search(len(widest), func(j int) bool { return widest[j].space < least }), gap{i, least})
			widest = widest[:min(len(widest), n)]
		}
	}
	found := make([]hint.Entry, n)
	for i, g := range widest {
		found[i] = entries[g.at]
	}
	return found
}
