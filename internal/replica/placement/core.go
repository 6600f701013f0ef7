package placement

import (
	"math"

	"github.com/larchain/tracewell/internal/proof/item"
)

// A core is measured in steps, each the space in which one peer is expected. Each
// further step costs up to a copy, and divides by e the shards whose core has no honest peer.
const (
	coreSteps  = 10.6 // the widest that gives a shard under 11 places on average
	innerSteps = 6
)

// MaxInCore bounds the peers that one holder asks to keep a shard for lying in its core.
// Of more, it asks the farthest. It is room for an owner of a hundred hosts beside the honest peers.
const MaxInCore = 16 * item.Copies

// Core returns the distance within which every peer that counts holds a shard, if it has ample room.
// radius is the distance within which [item.Copies] peers are expected.
//
// Identities can be ground to be the nearest and still look like chance. But they cannot keep honest peers out
// of a stretch of the space. Crowds do not move the core, or an attacker could steer it to an empty stretch.
func Core(radius uint64) uint64 {
	if step := radius / item.Copies; float64(step)*coreSteps < math.MaxUint64 {
		return uint64(float64(step) * coreSteps)
	}
	return math.MaxUint64
}

// InnerCore returns the distance within which every host outside crowds keeps a shard as firmly as the nearest
// does, however little room it has to spare. That is the first few steps that lie outside crowds.
func (c Crowds) InnerCore(radius uint64) (edge uint64) {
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
func (views PlainCrowds) InnerCore(radius uint64) uint64 {
	edge := uint64(math.MaxUint64)
	for _, c := range views {
		edge = min(edge, c.InnerCore(radius))
	}
	return edge
}
