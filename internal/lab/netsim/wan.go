package netsim

import (
	"encoding/binary"
	"net/netip"
	"time"
)

// A Region is a part of the world in the [WAN] model.
type Region uint8

// The regions.
const (
	EU Region = iota
	NA
	Asia
	South
	regionCount
)

var (
	regionNames   = [regionCount]string{"eu", "na", "asia", "south"}
	regionPercent = [regionCount]uint64{40, 35, 20, 5}
	roundTripMS   = [regionCount][regionCount]time.Duration{
		{25, 100, 220, 200},
		{100, 40, 170, 130},
		{220, 170, 60, 300},
		{200, 130, 300, 40},
	}
	peerUploads = [...]Rate{10 * Mbit, 20 * Mbit, 50 * Mbit, 100 * Mbit}
)

func (r Region) String() string { return regionNames[r] }

// ParseRegion returns the region called eu, na, asia or south.
func ParseRegion(name string) (Region, bool) {
	for r := range regionCount {
		if regionNames[r] == name {
			return r, true
		}
	}
	return 0, false
}

// A Site is where one end of a path is.
type Site struct {
	Region Region
	// Extra is what this end adds to every round trip.
	Extra time.Duration
}

// WANQueue is how much traffic waits for a line.
const WANQueue = 100 * time.Millisecond

// WAN is the world-wide network of volunteers' lines that docs/workloads.md describes.
type WAN struct{ Seed uint64 }

// SiteOf draws the site of a socket, which it shares with all at its IP address.
func (w WAN) SiteOf(addr netip.AddrPort) Site {
	const least, most = 2 * time.Millisecond, 15 * time.Millisecond
	h := hashHost(w.Seed, addr)
	site := Site{Extra: least + time.Duration(h>>32)%(most-least)}
	for p := h % 100; p >= regionPercent[site.Region]; site.Region++ {
		p -= regionPercent[site.Region]
	}
	return site
}

// AccessOf implements [Model].
func (w WAN) AccessOf(addr netip.AddrPort, role Role) Access {
	if role == Client {
		return Access{Up: 10 * Mbit, Down: 50 * Mbit, Queue: WANQueue}
	}
	up := peerUploads[hashAddr(^w.Seed, addr)%uint64(len(peerUploads))]
	return Access{Up: up, Down: 100 * Mbit, Queue: WANQueue}
}

// Between implements [Model].
func (w WAN) Between(from, to netip.AddrPort) Path {
	a, b := w.SiteOf(from), w.SiteOf(to)
	return wanPath(roundTripMS[a.Region][b.Region]*time.Millisecond + a.Extra + b.Extra)
}

func wanPath(roundTrip time.Duration) Path { return Path{Delay: roundTrip / 2, Loss: 0.003, MTU: 1400} }

func hashHost(seed uint64, addr netip.AddrPort) uint64 {
	return hashAddr(seed, netip.AddrPortFrom(addr.Addr(), 0))
}

func hashAddr(seed uint64, addr netip.AddrPort) uint64 {
	ip := addr.Addr().As16()
	h := mix(seed ^ binary.BigEndian.Uint64(ip[:8]))
	h = mix(h ^ binary.BigEndian.Uint64(ip[8:]))
	return mix(h ^ uint64(addr.Port()))
}

// mix is one step of SplitMix64.
func mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
