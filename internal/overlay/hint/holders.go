package hint

import (
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	// Near is how far apart two sites may be for a copy at one to serve the other. It is
	// about what the slower half of a transfer takes, so a nearer copy would gain little.
	Near = 40 * time.Millisecond
	// Depth is how many of the peers nearest a shard may mirror it. So a site with
	// a twentieth of the peers has a copy of nearly every shard, and no peer keeps over 16 times its share.
	Depth = 128
)

// depths has, for each count of near holders, how far out a peer adds one more. A first copy
// near a client saves it two long round trips. Further ones only cover a failure or share the work.
var depths = [...]int{Depth, Depth * 3 / 8, Depth / 4}

// Holders returns who is expected to hold a shard, going by the hints of the [Depth]
// peers nearest it, nearest first. Peers choose their mirrors by it, and clients whom to ask.
//
// The durable copies are on the nearest sound hosts, wherever they are. Walking on
// outward, a peer keeps a mirror if too few of the holders so far are near it.
func Holders(walk []Entry, host func(transport.Contact) netip.Prefix) (durable, mirrors []Entry) {
	var holders []Entry
	var hosts []netip.Prefix
	for rank, e := range walk[:min(len(walk), Depth)] {
		if e.Sound() && (len(holders) < item.Copies || e.Mirrors && e.Wanted(rank, holders)) && !slices.Contains(hosts, host(e.Contact)) {
			holders, hosts = append(holders, e), append(hosts, host(e.Contact))
		}
	}
	n := min(len(holders), item.Copies)
	return holders[:n:n], holders[n:]
}

// Wanted reports whether a peer at some rank on a walk should add a mirror to the holders
// before it. If some of them rule it out, so do all.
func (e Entry) Wanted(rank int, holders []Entry) bool {
	near := 0
	for _, h := range holders {
		if h.Place.isNear(e.Place) {
			if near++; near == len(depths) || rank >= depths[near] {
				return false
			}
		}
	}
	return e.Place.Known() && rank < depths[near]
}

// isNear reports whether p is known, and less than [Near] apart from q. It takes no root, since a walk asks a thousand times.
func (p Place) isNear(q Place) bool {
	const near = int(Near / time.Millisecond)
	square := 0
	for i, x := range p.axes {
		d := axisUnit * (int(x) - int(q.axes[i]))
		square += d * d
	}
	return p.Known() && square < near*near
}
