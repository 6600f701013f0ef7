package custody

import (
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// A Copy is all that this peer's folder could contain of one shard.
type Copy struct {
	// Listed sums up the items that it can serve, and Missing those that it should have and cannot read.
	Listed, Missing holdings.Contents
	// Unknown says that it may have had items that it cannot name: some bytes, or the record of what was held, cannot be read.
	Unknown bool
	// Abandon says that the operator gives up all that is not listed.
	Abandon bool
}

// Owed sums up what others must show before the copy can go.
func (c Copy) Owed() holdings.Contents {
	if c.Abandon {
		return c.Listed
	}
	return c.Listed.Plus(c.Missing)
}

// Provable reports whether [Copy.Owed] is all that counts, so that a proof could let the copy go.
func (c Copy) Provable() bool { return !c.Unknown || c.Abandon }

// A Holder is another peer that has the shard, or should have it.
type Holder struct {
	transport.Contact
	Host netip.Prefix
	// Place says that the shard belongs on it, and Core that this is so however many are nearer.
	Place, Core bool
	// Owner says that it answers pings, passes audits, and claims the shard as its own.
	Owner bool
	// Asked says that it was among those of whom the copy's first proof was wanted. Shown is what it showed, Age ago, or is empty.
	Asked bool
	Shown holdings.Contents
	Age   time.Duration
	// Failing says that it failed its last proof, and Slow that it lost its place only for copying slowly.
	// They explain a wait, and decide nothing.
	Failing, Slow bool
}

// Terms are what a retiring peer makes do with, where a shard has under eight places.
type Terms struct {
	// Least is how many hosts besides Host, which is its own, must have shown the copy.
	Least int
	Host  netip.Prefix
	// Silence says that too few of the network's hosts answer, and Awaited that a silent or slow holder may yet fill a place.
	Silence, Awaited bool
}

// A Case is everything that bears on whether one copy may go.
type Case struct {
	State State
	Copy
	// Holders are in order of preference.
	Holders []Holder
	// MaxAge is how old a proof may be.
	MaxAge time.Duration
	// Retiring is nil for a drop.
	Retiring *Terms
}

// MayGo returns the holders whose proofs let a copy go, or else what stands in the way.
//
// Eight hosts must have shown all that the copy could contain, and still own it. One operator may
// have any eight, so they do not stand in for a place in the core that was asked from the start. Only a
// retiring peer makes do with fewer, and only it can abandon data.
func MayGo(c Case) (provers []transport.Contact, o Obstacle) {
	switch {
	case !c.Provable(), c.Abandon && c.Retiring == nil:
		return nil, Unread
	case c.State.Owns(), c.State == Mirror:
		return nil, Copying
	case c.Owed().Count() == 0:
		return nil, 0
	}
	var hosts []netip.Prefix
	var places []transport.Contact
	unshownCore, unshownPlace := false, false
	for _, h := range c.Holders {
		if !h.Owner || !h.Shown.Same(c.Owed()) || h.Age > c.MaxAge {
			unshownCore, unshownPlace = unshownCore || h.Place && h.Core && h.Asked, unshownPlace || h.Place
			continue
		}
		if h.Place {
			places = append(places, h.Contact)
		}
		if len(hosts) < item.Copies && !slices.Contains(hosts, h.Host) {
			hosts, provers = append(hosts, h.Host), append(provers, h.Contact)
		} else if h.Core {
			provers = append(provers, h.Contact)
		}
	}
	switch {
	case len(hosts) == item.Copies && !unshownCore:
		return provers, 0
	case c.Retiring != nil && c.enoughPlaces() && !unshownPlace:
		return places, 0
	}
	return nil, c.obstacle()
}

// enoughPlaces reports whether the copy could go, if all who have places showed it.
func (c Case) enoughPlaces() bool {
	var hosts []netip.Prefix
	for _, h := range c.Holders {
		if h.Place && !slices.Contains(hosts, h.Host) {
			hosts = append(hosts, h.Host)
		}
	}
	if len(hosts) >= item.Copies || c.Retiring == nil {
		return len(hosts) >= item.Copies
	}
	others := slices.DeleteFunc(hosts, func(host netip.Prefix) bool { return host == c.Retiring.Host })
	return !c.Retiring.Silence && !c.Retiring.Awaited && len(others) >= max(c.Retiring.Least, 1)
}

// obstacle explains why a copy cannot go.
func (c Case) obstacle() Obstacle {
	switch few := !c.enoughPlaces(); {
	case c.Missing.Count() > 0 && !c.Abandon:
		return Unread
	case few && c.Retiring != nil && c.Retiring.Silence:
		return Silence
	case few && c.Retiring != nil && c.Retiring.Awaited:
		return Copying
	case few && !slices.ContainsFunc(c.Holders, func(h Holder) bool { return h.Slow }):
		return TooFewHosts
	case slices.ContainsFunc(c.Holders, func(h Holder) bool { return h.Place && h.Failing }):
		return Unshown
	}
	return Copying
}

// An Obstacle is why a copy must stay. A greater one is less likely to end by itself.
type Obstacle uint8

// The obstacles. The zero one is none.
const (
	Copying Obstacle = iota + 1
	Unshown
	Rereading
	TooFewHosts
	Silence
	Unread
)

// String says what is the matter, for the peer's operator.
func (o Obstacle) String() string {
	return [...]string{
		Copying:     "other peers are still copying this one's shards, or showing their copies",
		Unshown:     "some holders cannot show all that this peer has, and are being asked again",
		Rereading:   "some data cannot be read. That may pass, so it is given up only once it has lasted 5 minutes",
		TooFewHosts: "too few other hosts can take this peer's data. More peers with room must join, on other hosts",
		Silence: "too few of the network's hosts answer, so a line may be down. Check the network, or have more peers join. " +
			"Hosts that have gone for good are forgotten after a day",
		Unread: "data is missing from the folder or cannot be read, and may be the last copy; the log names the files. " +
			"Put them back, or check the disk and the files' owner and mode. If that data is gone for good, tracewell retire --abandon gives it up",
	}[o]
}
