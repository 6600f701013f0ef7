package pointer

import (
	"math/bits"
	"net/netip"
	"slices"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A plan says what each keeper should be told.
type plan map[transport.Contact]Runs

// far returns those of a peer's shards for which a client's search might not reach it.
func far(t *routing.Table, holder transport.Contact, sharding item.Sharding, shards []item.Shard) (found []item.Shard) {
	if t.Excludes(holder) {
		return shards
	}
	self := holder.ID
	radius := t.Radius(searched.expected)
	// Peers whose identities first differ from self at one bit are all nearer than
	// self to a point that differs from it there too, and all farther from any other.
	type branch struct {
		peers int
		hosts []netip.Prefix
	}
	branches := map[int]branch{}
	var nearer []netip.Prefix
	for _, shard := range shards {
		distance := sharding.Point(shard) ^ uint64(self)
		if distance <= radius {
			continue
		}
		nearer = nearer[:0]
		peers := 0
		for rest := distance; rest != 0 && len(nearer) < searched.hosts; {
			depth := bits.LeadingZeros64(rest)
			bit := uint64(1) << (63 - depth)
			rest ^= bit
			b, known := branches[depth]
			if !known {
				members := t.In(wire.SliceOf(uint64(self)^bit, depth+1))
				b = branch{len(members), hostsOf(t, members, searched.hosts)}
				branches[depth] = b
			}
			peers += b.peers
			earlier := nearer
			for _, host := range b.hosts {
				if !slices.Contains(earlier, host) {
					nearer = append(nearer, host)
				}
			}
		}
		if len(nearer) >= searched.hosts || peers >= searchedPeers {
			found = append(found, shard)
		}
	}
	return found
}

// planFor returns whom to tell of some shards, which are in order.
func planFor(t *routing.Table, sharding item.Sharding, shards []item.Shard) plan {
	radius := t.Radius(told.expected)
	p := plan{}
	for quarter := range quarters {
		point := func(s item.Shard) uint64 { return inQuarter(sharding.Point(s), quarter) }
		for rest := shards; len(rest) > 0; {
			// Shards whose points lie in one slice of the least width have the same keepers.
			keepers := told.within(t, radius, point(rest[0]))
			cell := routing.Covering(point(rest[0]), radius)
			var runs []Run
			for ; len(rest) > 0 && cell.Contains(transport.ID(point(rest[0]))); rest = rest[1:] {
				if n := len(runs); n > 0 && runs[n-1].Last+1 == rest[0] {
					runs[n-1].Last++
				} else {
					runs = append(runs, Run{rest[0], rest[0]})
				}
			}
			runs = join(runs)
			for _, c := range keepers {
				p[c] = append(p[c], runs...)
			}
		}
	}
	for c, runs := range p {
		p[c] = join(runs)
	}
	return p
}
