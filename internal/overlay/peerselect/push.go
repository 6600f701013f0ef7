package peerselect

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	// usualPush is the bytes of a usual trace, and usualDownlink the bytes a second at which a client takes them.
	usualPush, usualDownlink = 120_000, 5_000_000
	// maxRivals may be better than a peer that still pushes. Two tables differ.
	maxRivals = 1
	// standbys are the other holders that a client asks at once.
	standbys = 2
)

// A Client is one whose warrant is being passed on.
type Client struct {
	Key   transport.PublicKey
	Addr  netip.Addr
	Place hint.Place
}

// reachedBy reports whether a holder can be counted on to push to the client.
func (c Client) reachedBy(h hint.Entry) bool {
	return h.Sound() && h.Place.Known() && h.Addr.Addr().Unmap().Is4() == c.Addr.Unmap().Is4()
}

// pushers ranks a [Shortlist] by when each would deliver a usual trace, however far or slow. It leaves out those that
// cannot be counted on. Each client has its own order for a tie, which spreads the load.
func (c Client) pushers(shortlist []hint.Entry) []hint.Entry {
	delivery := map[transport.ID]time.Duration{}
	for i, h := range shortlist {
		rtt := c.Place.RTT(h.Place)
		if i >= item.Copies {
			rtt += rtt / hint.MirrorRisk
		}
		delivery[h.ID] = rtt + usualPush*time.Second/time.Duration(min(cmp.Or(h.Uplink.Bytes(), hint.UsualSpeed), usualDownlink))
	}
	own := transport.ID(binary.BigEndian.Uint64(c.Key[:]))
	pushers := slices.DeleteFunc(slices.Clone(shortlist), func(h hint.Entry) bool { return !c.reachedBy(h) })
	slices.SortFunc(pushers, func(a, b hint.Entry) int {
		return cmp.Or(cmp.Compare(delivery[a.ID], delivery[b.ID]), cmp.Compare(a.ID^own, b.ID^own))
	})
	return pushers
}

// Pushers returns the likely holder to which the client's warrant is passed, and then those that stand by.
func (c Client) Pushers(shortlist []hint.Entry) []hint.Entry {
	pushers := c.pushers(shortlist)
	return pushers[:min(len(pushers), 1+standbys)]
}

// MayPush reports whether a peer is so near the front of the likely holders that an honest carrier
// may have picked it. Without that check, one carrier could have every holder send the client a copy.
func (c Client) MayPush(shortlist []hint.Entry, self hint.Entry) bool {
	self.Settled = true // it pushes only what it has
	isSelf := func(h hint.Entry) bool { return h.ID == self.ID }
	if shortlist = slices.Clone(shortlist); !slices.ContainsFunc(shortlist, isSelf) {
		shortlist = append(shortlist, self)
	}
	shortlist[slices.IndexFunc(shortlist, isSelf)] = self
	rivals := slices.IndexFunc(c.pushers(shortlist), isSelf)
	return 0 <= rivals && rivals <= maxRivals
}
