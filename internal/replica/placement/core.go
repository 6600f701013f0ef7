package placement

import (
	"math"

	"github.com/larchain/tracewell/internal/proof/item"
)

// innerSteps is the width of the inner core. A step is the space in which one peer is expected.
const innerSteps = 6

// MaxInRegion bounds the peers that one holder asks to keep a shard for lying in its region.
// Of more, it asks the farthest. It is room for an owner of a hundred hosts beside the honest peers.
const MaxInRegion = 16 * item.Copies

// InnerCore returns the distance within which every host outside Sybil clusters keeps a shard as firmly as the nearest
// does, however little room it has to spare. That is the first few steps that lie outside Sybil clusters.
func (c SybilClusters) InnerCore(radius uint64) (edge uint64) {
	step := radius / item.Copies
	for steps := 0; steps < innerSteps; {
		if edge > math.MaxUint64-step {
			return math.MaxUint64
		}
		if edge += step; !c.Has(edge - step/2) {
			steps++
		}
	}
	return edge
}

// InnerCore returns the distance that lies in the inner core by every view.
func (views PlainSybilClusters) InnerCore(radius uint64) uint64 {
	edge := uint64(math.MaxUint64)
	for _, c := range views {
		edge = min(edge, c.InnerCore(radius))
	}
	return edge
}
