// Package placement decides where shards belong. It does no I/O and reads no
// clock: every peer runs the same functions on what it has seen, so peers that
// have seen the same agree without a coordinator.
package placement

import (
	"math"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
)

// A Duty is the reason for which a shard belongs on a peer. Greater is stronger,
// and a peer that runs short of room yields the weaker first.
type Duty uint8

const (
	// None means that the shard belongs on others.
	None Duty = iota
	// InRegion means that the peer lies in the shard's [peerselect.Region], and keeps a spare copy if it has ample room. It does
	// so however many are nearer, since nothing shows whether those will withhold the shard one day.
	InRegion
	// Chosen means that the peer is needed as one of the eight, or lies in the shard's [SybilClusters.InnerCore].
	Chosen
)

// MaxInRadius bounds the peers within the [routing.Radius] to which a bridge offers a shard. It is more than chance puts there.
// Of too many, the farthest are taken, which are honest if a Sybil cluster is packed around the point.
const MaxInRadius = 3 * item.Copies

// BridgeWait is how long a bridge waits for a busy peer before it turns to others.
// Shorter waits passed over hosts that were merely slow: see journal/write-path.md.
const BridgeWait = 3 * time.Minute

// TipDepth is how many of the newest blocks a bridge offers to the whole region, ahead of the backfill: a few
// seconds of a slow line, so that they do not hold up the next one.
const TipDepth = 16

// Median returns the middle of what holders claim, which it sorts, or zero. It
// is taken as the size of a whole copy: a minority can neither inflate it,
// which would make honest copies look partial, nor hide it.
func Median[N int | int64](claimed []N) N {
	if len(claimed) == 0 {
		return 0
	}
	slices.Sort(claimed)
	return claimed[len(claimed)/2]
}

// Whole reports whether so many items are a copy of a shard with the reference
// count. The slack is for tallies that were taken a little apart in time.
func Whole(count, reference int) bool { return count >= reference-reference/32 }

// TooFew reports whether a shard has fewer locators than chance allows, where
// shards usually have so many. Hashes spread evenly, so the count is Poisson,
// and five standard deviations are passed by one shard in three million.
func TooFew(locators, usual int) bool {
	return float64(locators) < float64(usual)-5*math.Sqrt(float64(usual))
}
