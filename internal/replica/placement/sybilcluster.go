package placement

import (
	"math"
	"slices"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/proof/item"
)

// SybilClusters says where, around one point, identities lie too densely to be chance.
// One owner may have ground them all, so no copy there counts among the eight.
//
// The space is cut into shells, each one [routing.Radius] thick, in which eight peers
// are expected. A shell is crowded as a whole, because its honest peers cannot
// be told from the rest. The zero value has none.
type SybilClusters struct {
	radius uint64
	shells []uint64
	// inner is the number of shells, from the point, that are crowded when taken together.
	inner uint64
}

// SmallNetwork is the most peers of which a Sybil cluster can be so large a share that no
// shell is dense. In such a network, [FindSybilClusters] should be given so many identities, or all.
const SmallNetwork = 160

func isSmall(radius uint64) bool { return radius >= routing.Radius(SmallNetwork, item.Copies) }

// FindSybilClusters is sure of a shell only if the sample goes on to the end of the next one.
func FindSybilClusters(sample Sample, radius uint64) SybilClusters {
	distances := sample.Distances
	c := SybilClusters{radius: radius, shells: denseShells(distances, radius)}
	// Where IDs must fit their hosts, only an owner of most hosts outnumbers a network, so a lopsided one is so by chance.
	if !sample.Hosts.Enforced() {
		c.inner = lopsided(distances, radius)
	}
	// The survivors of a small network may all lie close together. A false alarm would then leave a
	// shard with too few places for good, and not merely cost it copies. So it takes the higher bar.
	if len(c.shells) > 0 && c.inner == 0 && isSmall(radius) && c.outside(distances) < item.Copies && Faint(distances, radius) {
		c.shells = nil
	}
	return c
}

func (c SybilClusters) outside(distances []uint64) (n int) {
	for _, d := range distances {
		if !c.Has(d) {
			n++
		}
	}
	return n
}

func denseShells(distances []uint64, radius uint64) (shells []uint64) {
	for len(distances) > 0 {
		shell := distances[0] / radius
		// A Sybil cluster may lie across the edge of a shell, so a run goes on into the next.
		for i, d := range distances {
			last := d / radius
			if last > shell+1 {
				break
			}
			if tooMany(i+1, d-shell*radius, radius) {
				shells = append(shells, shell, last)
				break
			}
		}
		for len(distances) > 0 && distances[0]/radius == shell {
			distances = distances[1:]
		}
	}
	return shells
}

// tooMany reports whether chance puts so many identities in so wide a run only
// about once in ten thousand. That is 20 in a shell, or 8 in a sixth of one. A
// false alarm costs only a few more copies, so the bar is lower than routing's.
func tooMany(count int, width, radius uint64) bool {
	expected := float64(width) / float64(radius) * item.Copies
	return count >= item.Copies && float64(count) >= expected+3.5*math.Sqrt(expected)+2
}

const (
	// A ball is lopsided at a likelihood ratio of lopsidedOdds for each identity, since
	// each gives chance another ball to try. Chance passes that at one point in 400.
	lopsidedOdds = 30
	// fullShell identities make a shell crowded by [tooMany].
	fullShell = 20
)

// lopsided returns how many shells around the point hold too large a share of
// a small network. A Sybil cluster that outnumbers it shrinks the radius until no one
// shell is dense, but leaves the rest of the space too empty.
// This is Kulldorff's scan statistic, over the balls around the point.
func lopsided(distances []uint64, radius uint64) (shells uint64) {
	if len(distances) == 0 || !isSmall(radius) {
		return 0
	}
	// A tight Sybil cluster must not condemn all that lies nearer. So a shell weighs no more than
	// a full one, and a ball is passed over if its nearer half has under a third of it.
	var counted []uint64
	for _, d := range distances {
		if n := len(counted); n < fullShell || counted[n-fullShell]/radius != d/radius {
			counted = append(counted, d)
		}
	}
	all, space := float64(len(counted)), float64(distances[len(distances)-1])
	best := math.Log(lopsidedOdds * all)
	for i, d := range counted[:len(counted)-1] {
		inside, expected := float64(i+1), all*float64(d)/space
		if hollow := counted[i/3] > d/2; i+1 < fullShell || inside <= expected || hollow {
			continue
		}
		if ratio := inside*math.Log(inside/expected) + (all-inside)*math.Log((all-inside)/(all-expected)); ratio > best {
			best, shells = ratio, d/radius+1
		}
	}
	return shells
}

// Has reports whether a distance lies in a Sybil cluster, or within half a shell past
// one. A loose Sybil cluster swells the size of a small network, and so spills over its radius.
func (c SybilClusters) Has(distance uint64) bool {
	if c.radius == 0 {
		return false
	}
	shell, before := distance/c.radius, (distance-min(distance, c.radius/2))/c.radius
	return before < c.inner || slices.Contains(c.shells, shell) || slices.Contains(c.shells, before)
}

// Faint reports whether chance could explain any Sybil clusters among some distances, by the far higher bar of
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

// PlainSybilClusters are those that holders see too, though their tables differ from an outsider's. Any bar has
// cases on its edge, and one who judged those otherwise would report a lack of copies that no holder mends.
type PlainSybilClusters []SybilClusters

// FindPlainSybilClusters is [FindSybilClusters] for an outsider that has found so many peers alive. Holders
// may look no further than [SmallNetwork] others, and their tables still have some that have left.
func FindPlainSybilClusters(sample Sample, peers int) PlainSybilClusters {
	views := FindAgreedSybilClusters(sample, peers)
	sample.Distances = sample.Distances[:min(len(sample.Distances), SmallNetwork+1)]
	return append(views, FindSybilClusters(sample, routing.Radius(peers, item.Copies)))
}

// FindAgreedSybilClusters returns the Sybil clusters that are seen with any estimate of the size from peers to an eighth more.
func FindAgreedSybilClusters(sample Sample, peers int) PlainSybilClusters {
	// The edges of shells move with the size, so it is tried in steps.
	const steps = 5
	views := make(PlainSybilClusters, 0, steps+1) // an outsider adds one
	for step := range steps {
		views = append(views, FindSybilClusters(sample, routing.Radius(peers+step*peers/32, item.Copies)))
	}
	return views
}

// Has reports whether a distance lies in a Sybil cluster by every view.
func (views PlainSybilClusters) Has(distance uint64) bool {
	return len(views) > 0 && !slices.ContainsFunc(views, func(c SybilClusters) bool { return !c.Has(distance) })
}
