package placement

import (
	"math"
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
)

// Crowds says where, round one point, identities lie too densely to be chance.
// One owner may have ground them all, so no copy there counts among the eight.
//
// The space is cut into shells, each one [Radius] thick, in which eight peers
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
	if len(c.shells) == 0 {
		return false
	}
	return slices.Contains(c.shells, distance/c.radius) || slices.Contains(c.shells, (distance-min(distance, c.radius/2))/c.radius)
}
