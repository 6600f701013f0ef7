package placement

import (
	"math"
	"slices"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/proof/item"
)

// Crowds says where, around one point, identities lie too densely to be chance.
// One owner may have ground them all, so no copy there counts among the eight.
//
// The space is cut into shells, each one [routing.Radius] thick, in which eight peers
// are expected. A shell is crowded as a whole, because its honest peers cannot
// be told from the rest. The zero Crowds has no crowd.
type Crowds struct {
	radius uint64
	shells []uint64
}

// FindCrowds looks at the distances of all identities near a point, in rising
// order. It is sure of a shell only if they go on to the end of the next one.
func FindCrowds(distances []uint64, radius uint64) Crowds {
	c := Crowds{radius: radius}
	for len(distances) > 0 {
		shell := distances[0] / radius
		// A crowd may lie across the edge of a shell, so a run goes on into the next.
		for i, d := range distances {
			last := d / radius
			if last > shell+1 {
				break
			}
			if tooMany(i+1, d-shell*radius, radius) {
				c.shells = append(c.shells, shell, last)
				break
			}
		}
		for len(distances) > 0 && distances[0]/radius == shell {
			distances = distances[1:]
		}
	}
	return c
}

// tooMany reports whether chance puts so many identities in so wide a run only
// about once in ten thousand. That is 20 in a shell, or 8 in a sixth of one. A
// false alarm costs only a few more copies, so the bar is lower than routing's.
func tooMany(count int, width, radius uint64) bool {
	expected := float64(width) / float64(radius) * item.Copies
	return count >= item.Copies && float64(count) >= expected+3.5*math.Sqrt(expected)+2
}

// Has reports whether a distance lies in a crowd, or within half a shell past
// one. A loose crowd swells the size of a small network, and so spills over its radius.
func (c Crowds) Has(distance uint64) bool {
	if c.radius == 0 {
		return false
	}
	shell, before := distance/c.radius, (distance-min(distance, c.radius/2))/c.radius
	return slices.Contains(c.shells, shell) || slices.Contains(c.shells, before)
}

// Faint reports whether chance could explain any crowds among some distances, by the far higher bar of
// [routing.Plausible]. Whether a holder sees those depends on how many of the dead are still in its table.
func Faint(distances []uint64, radius uint64) bool {
	for i, from := range distances {
		start := from - from%radius
		if i > 0 && distances[i-1] >= start {
			continue
		}
		for n, d := range distances[i:] {
			if n >= routing.Plausible(float64(d-start)/float64(radius)*item.Copies) {
				return false
			}
		}
	}
	return true
}

// PlainCrowds are those that holders see too, though their tables differ from an outsider's. Any bar has
// cases on its edge, and one who judged those otherwise would report a lack of copies that no holder mends.
type PlainCrowds []Crowds

// FindPlainCrowds is [FindCrowds] for an outsider that has found so many peers alive. Holders'
// tables still have some that have left.
func FindPlainCrowds(distances []uint64, peers int) PlainCrowds {
	var views PlainCrowds
	// The edges of shells move with the size, so it is tried in steps, up to an eighth more.
	for step := range 5 {
		views = append(views, FindCrowds(distances, routing.Radius(peers+step*peers/32, item.Copies)))
	}
	return views
}

// Has reports whether a distance lies in a crowd by every view.
func (views PlainCrowds) Has(distance uint64) bool {
	return !slices.ContainsFunc(views, func(c Crowds) bool { return !c.Has(distance) })
}
