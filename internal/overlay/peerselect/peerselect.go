// Package peerselect works out, from a table of peers, whom to ask for a shard.
//
// A client does so from its own table. A peer does the same for a client whose
// table is empty or wrong, so both look in the same places.
package peerselect

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	// LikelyHosts is how many of the nearest hosts speak for a shard: its owners, and room for liars and newcomers.
	LikelyHosts = item.Copies + 3
	// perHost peers of one host are on a shortlist. Only one of them holds the shard.
	perHost = 2
	// MaxNearest bounds the peers among whom the hosts of a region are counted. A holder
	// behind three quarters of them leaves pointers too, however few their hosts are.
	MaxNearest = 8 * RegionSize
)

// LongestShortlist bounds what [Shortlist] returns. It has room for the mirrors of a dozen sites.
const LongestShortlist = 48

// A walkRoom has 12 KB, and a trace needs about eight for a moment.
type walkRoom [hint.Depth + 1]hint.Entry

var walks = sync.Pool{New: func() any { return new(walkRoom) }}

// Shortlist returns the likely holders of a point: those whom the hints expect, and
// then those nearer the point who may hold it though their hints do not say so.
// Where the hints know too little, it is the nearest hosts.
func Shortlist(t *routing.Table, point uint64) []hint.Entry {
	room := walks.Get().(*walkRoom)
	defer walks.Put(room)
	return shortlist(t, t.WalkInto(room[:], point, hint.Depth))
}

// With returns the [Shortlist] of a table that had its own peer. A holder's own shortlist names another in its place.
func With(t *routing.Table, point uint64, self hint.Entry) []hint.Entry {
	room := walks.Get().(*walkRoom)
	defer walks.Put(room)
	walk := t.WalkInto(room[:], point, hint.Depth)
	at, _ := slices.BinarySearchFunc(walk, uint64(self.ID)^point, func(e hint.Entry, distance uint64) int { return cmp.Compare(uint64(e.ID)^point, distance) })
	return shortlist(t, slices.Insert(walk, at, self))
}

func shortlist(t *routing.Table, walk []hint.Entry) []hint.Entry {
	durable, mirrors := hint.Holders(walk, t.Host)
	if len(durable) == item.Copies {
		list := slices.Concat(durable, slices.DeleteFunc(mirrors, func(e hint.Entry) bool { return e.Filling }))
		list = append(list, spares(t, walk, list)...)
		passed := slices.DeleteFunc(walk[:slices.Index(walk, durable[item.Copies-1])], func(e hint.Entry) bool { return e.Sound() })
		list = append(list, passed[:min(len(passed), item.Copies)]...)
		return list[:min(len(list), LongestShortlist)]
	}
	var list []hint.Entry
	hosts := map[netip.Prefix]int{}
	for _, e := range walk {
		if host := t.Host(e.Contact); len(hosts) < LikelyHosts && hosts[host] < perHost {
			hosts[host]++
			e.Settled = e.Settled && slices.Contains(durable, e)
			list = append(list, e)
		}
	}
	return list
}

// spares returns the peers of a region's nearest hosts that say they have filled their spare copies, and are not listed yet.
func spares(t *routing.Table, walk, listed []hint.Entry) (found []hint.Entry) {
	region := NewRegion(RegionSize, 0)
	for _, e := range walk {
		if region.EndsBefore(math.MaxUint64) {
			break
		}
		if region.Admit(math.MaxUint64, t.Host(e.Contact)) && e.Spares && e.Sound() && !slices.Contains(listed, e) {
			found = append(found, e)
		}
	}
	return found
}

// Possible returns the peers that are due a copy of a point, and that its [Shortlist] does not count on: the rest of the region, and mirrors
// that are being filled. A hint lists a peer's spare copies or mirrors only once most are made, so it has many of them long before.
func Possible(t *routing.Table, point uint64, shortlist []hint.Entry) (found []hint.Entry) {
	room := walks.Get().(*walkRoom)
	defer walks.Put(room)
	walk := t.WalkInto(room[:], point, hint.Depth)
	_, mirrors := hint.Holders(walk, t.Host)
	region := NewRegion(RegionSize, t.Radius(RegionSize))
	for _, e := range walk {
		due := !e.Failing && region.Admit(uint64(e.ID)^point, t.Host(e.Contact)) || e.Filling && slices.Contains(mirrors, e)
		if due && (!e.Sound() || !slices.Contains(shortlist, e)) {
			found = append(found, e)
		}
	}
	return found
}

// Members returns the region around a point, in a network of some size: all
// within the radius where 16 peers are expected, and all as near as the 16th host.
// Identities that are ground to lie near the point add to it, and displace nobody.
func Members(t *routing.Table, point uint64, size int) []transport.Contact {
	radius, hosts := routing.Radius(size, RegionSize), make([]netip.Prefix, 0, RegionSize+1)
	for n := 2 * RegionSize; n <= MaxNearest && len(hosts) <= RegionSize; n *= 2 { // the first are nearly always enough
		for _, c := range t.Nearest(point, n) {
			if host := t.Host(c); !slices.Contains(hosts, host) {
				if hosts = append(hosts, host); len(hosts) > RegionSize {
					break
				}
			}
			radius = max(radius, uint64(c.ID)^point)
		}
	}
	return t.Within(point, radius)
}
