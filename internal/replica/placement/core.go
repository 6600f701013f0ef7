package placement

import (
	"math"

	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	// A core is measured in steps, each the space in which one peer is expected.
	// The least has no honest peer at one point in 400.
	leastCore, widestCore = 6, 2 * item.Copies
	// A stretch is suspect if it has so many standard deviations more identities than are expected.
	suspectAt = 2.5
)

// Core returns the distance within which every host outside crowds has a place, however many
// they are. It takes the distances in which the crowds were found.
//
// Eight identities can be ground to be the nearest and still look like chance. But they cannot keep
// honest peers out of a stretch of the space. So the core is the first stretch that lies outside crowds.
//
// A crowd swells the size of a small network, which narrows that stretch. So there
// the core goes on for as far as identities lie densely, though too loosely to be a crowd.
func (c Crowds) Core(distances []uint64) uint64 { return c.CoreBy(c.radius, distances) }

// CoreBy is [Crowds.Core] for another radius than the crowds were found with.
func (c Crowds) CoreBy(radius uint64, distances []uint64) (core uint64) {
	step, edge, count := radius/item.Copies, uint64(0), 0.0
	for steps := 0.0; steps < leastCore || steps < widestCore && isSmall(radius); {
		if edge > math.MaxUint64-step {
			if steps < leastCore {
				return math.MaxUint64
			}
			break
		}
		for edge += step; len(distances) > 0 && distances[0] <= edge; distances = distances[1:] {
			if !c.Has(distances[0]) {
				count++
			}
		}
		if c.Has(edge - step/2) {
			continue
		}
		if steps++; steps == leastCore || count >= steps+suspectAt*math.Sqrt(steps) {
			core = edge
		}
	}
	return core
}
