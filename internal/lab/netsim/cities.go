package netsim

import (
	"math"
	"net/netip"
	"time"
)

// Cities is [WAN] on a map: hosts lie round 32 cities, and round trips follow distance.
type Cities struct{ WAN }

type city struct {
	percent  float64 // of all hosts; a guess
	lat, lon float64
	region   Region
}

var cities = [...]city{
	{9, 50, 9, EU},         // Frankfurt
	{9, 41, -74, NA},       // New York
	{3, 22, 114, Asia},     // Hong Kong
	{2.5, -24, -47, South}, // São Paulo
	{6, 38, -122, NA},      // San Francisco
	{4, 36, 140, Asia},     // Tokyo
	{3, 19, 73, Asia},      // Mumbai
	{2.5, -34, 151, Asia},  // Sydney
	{6, 52, 0, EU},         // London
	{5, 49, 2, EU},         // Paris
	{4, 52, 5, EU},         // Amsterdam
	{3, 60, 25, EU},        // Helsinki
	{3, 52, 21, EU},        // Warsaw
	{2, 40, -4, EU},        // Madrid
	{2, 45, 9, EU},         // Milan
	{2, 56, 38, EU},        // Moscow
	{1.5, 41, 29, EU},      // Istanbul
	{5, 42, -88, NA},       // Chicago
	{4, 33, -97, NA},       // Dallas
	{3, 44, -79, NA},       // Toronto
	{2, 48, -122, NA},      // Seattle
	{2, 26, -80, NA},       // Miami
	{1, 19, -99, NA},       // Mexico City
	{3, 1, 104, Asia},      // Singapore
	{3, 38, 127, Asia},     // Seoul
	{2.5, 31, 121, Asia},   // Shanghai
	{1.5, -6, 107, Asia},   // Jakarta
	{1, 25, 55, Asia},      // Dubai
	{1, -35, -58, South},   // Buenos Aires
	{1, 5, -74, South},     // Bogotá
	{1, -26, 28, South},    // Johannesburg
	{1.5, 6, 3, South},     // Lagos
}

// A spot is a host's place on the map.
type spot struct {
	Site
	hash     uint64
	city     int
	lat, lon float64 // in radians
}

func (c Cities) spotOf(addr netip.AddrPort) spot {
	const latSpread, lonSpread, radian = 2, 3, math.Pi / 180 // the spreads are standard deviations, in degrees
	s := spot{Site: c.WAN.SiteOf(addr), hash: mix(hashHost(c.Seed, addr))}
	for p := 100 * unit(s.hash); p > cities[s.city].percent && s.city < len(cities)-1; s.city++ {
		p -= cities[s.city].percent
	}
	// The Box-Muller transform gives two normal draws.
	radius := math.Sqrt(2 * exponential(mix(s.hash+1)))
	north, east := math.Sincos(2 * math.Pi * unit(mix(s.hash+2)))
	home := cities[s.city]
	s.Region, s.lat, s.lon = home.region, radian*(home.lat+latSpread*radius*north), radian*(home.lon+lonSpread*radius*east)
	return s
}

// SiteOf draws the site of a socket. Its region is its city's.
func (c Cities) SiteOf(addr netip.AddrPort) Site { return c.spotOf(addr).Site }

// Between implements [Model]. A round trip is that of light in fibre, on a route 1.2
// to 2 times as long as the great circle, plus a detour that is fixed for each pair of hosts.
func (c Cities) Between(from, to netip.AddrPort) Path {
	const earthKM, kmPerMS, meanDetourMS = 6371, 100, 4
	a, b := c.spotOf(from), c.spotOf(to)
	sinA, cosA := math.Sincos(a.lat)
	sinB, cosB := math.Sincos(b.lat)
	km := earthKM * math.Acos(max(-1, min(1, sinA*sinB+cosA*cosB*math.Cos(a.lon-b.lon))))
	_, route := math.Modf(float64((a.city+1)*(b.city+1)+37*(a.city+b.city)) * math.Phi)
	ms := km/kmPerMS*(1.2+0.8*route) + meanDetourMS*exponential(mix(a.hash+b.hash))
	return wanPath(time.Duration(ms*float64(time.Millisecond)) + a.Extra + b.Extra)
}

// unit turns a hash into a uniform draw from 0 up to 1.
func unit(hash uint64) float64 { return float64(hash>>11) / (1 << 53) }

// exponential turns a hash into an exponential draw with a mean of 1.
func exponential(hash uint64) float64 { return -math.Log(1 - unit(hash)) }
