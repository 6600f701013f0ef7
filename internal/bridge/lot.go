package bridge

import (
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/transport"
)

// A block counts its items that are not yet stored, and not yet settled.
type block struct {
	number              uint64
	unstored, unsettled int
}

// A lot is items of one shard that are placed together: a bundle, or some
// locators. Once a lane has sent it, only the placer touches it.
type lot struct {
	records  []*item.Record
	blocks   []*block // of each record
	size     int
	point    uint64
	priority priority
	// fanOut says to send the lot to one peer, from which the others get it.
	fanOut bool
	// weight is what the lot has taken of its lane's memory.
	weight int64
	memory *semaphore.Weighted

	placings        []placing
	stored, settled bool
	// spread says that it has been queued for the peers within its radius.
	spread bool
	// hurried is when stand-ins were last sought for peers that are overdue.
	hurried time.Time
	// short is when it ran out of peers to try.
	short time.Time
	// parked is set while it is on the placer's list of lots to try again.
	parked bool
}

// A placing is where a lot stands with one peer.
type placing struct {
	peer  *peer
	stage stage
}

// Stages are bits, so that a set of them is one too.
type stage uint8

const (
	// expected is queued or on offer, at a peer that is likely to take it.
	expected stage = 1 << iota
	// unlikely is the same at a peer that is late, or has been failing.
	unlikely
	// sound has a receipt, from a peer that has shown that it keeps things.
	sound
	// doubtful has a receipt from a peer that has failed to show that.
	doubtful
	// declined was not taken.
	declined
	// noRoom was in an offer that the peer was too full for.
	noRoom
)

// hosts returns the distinct hosts at which the lot is in any of the stages.
func (t *lot) hosts(stages stage) []netip.Prefix {
	var hosts []netip.Prefix
	for _, p := range t.placings {
		if p.stage&stages != 0 && !slices.Contains(hosts, p.peer.host) {
			hosts = append(hosts, p.peer.host)
		}
	}
	return hosts
}

// tried reports whether the lot has a placing with an identity, at any address.
// So one peer cannot count as several hosts.
func (t *lot) tried(id transport.ID) bool {
	return slices.ContainsFunc(t.placings, func(p placing) bool { return p.peer.ID == id })
}

// forget lets the peers in any of the stages be tried again, and reports whether there were any.
func (t *lot) forget(stages stage) bool {
	before := len(t.placings)
	t.placings = slices.DeleteFunc(t.placings, func(p placing) bool { return p.stage&stages != 0 })
	return len(t.placings) < before
}

// move sets the stage at a peer. Zero forgets the peer, so that it may be tried again.
func (t *lot) move(to *peer, s stage) {
	t.placings = slices.DeleteFunc(t.placings, func(p placing) bool { return p.peer == to })
	if s != 0 {
		t.placings = append(t.placings, placing{to, s})
	}
}
