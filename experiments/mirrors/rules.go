package main

import (
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

const deepest = 512

// A tier adds a mirror at each peer among the nearest depth that has fewer than copies holders
// within some ms of it. With fast, only lines of 30 Mbit/s or more count, or are added.
type tier struct {
	ms, copies, depth int
	fast              bool
}

// A rule goes through its tiers in turn, until it has spent its budget of mirrors. With a budget and no tiers, it is the product's.
type rule struct {
	name string
	// byUplink says that clients rank holders by their lines too.
	byUplink bool
	budget   int
	tiers    []tier
}

func (r rule) holders(walk []hint.Entry, host func(transport.Contact) netip.Prefix) (holders []hint.Entry) {
	if r.tiers == nil && r.budget > 0 {
		durable, mirrors := hint.Holders(walk, host)
		return append(durable, mirrors[:min(len(mirrors), r.budget)]...)
	}
	free := func(e hint.Entry) bool {
		return e.Sound() && !slices.ContainsFunc(holders, func(h hint.Entry) bool { return host(h.Contact) == host(e.Contact) })
	}
	for _, e := range walk {
		if len(holders) < 8 && free(e) {
			holders = append(holders, e)
		}
	}
	for _, t := range r.tiers {
		counts := func(e hint.Entry) bool { return !t.fast || e.Uplink.Bytes() > 30e6/8 }
		for _, e := range walk[:min(len(walk), t.depth)] {
			near := 0
			for _, h := range holders {
				if counts(h) && h.Place.Apart(e.Place) < time.Duration(t.ms)*time.Millisecond {
					near++
				}
			}
			if len(holders) < 8+r.budget && near < t.copies && e.Level > 0 && counts(e) && free(e) {
				holders = append(holders, e)
			}
		}
	}
	return holders
}

// levelIf returns the level of a peer with ample room, which offers mirrors or does not.
func levelIf(offers bool) hint.Level {
	if offers {
		return hint.AllMirrors
	}
	return 0
}

var first = []tier{{40, 1, 128, false}, {40, 2, 48, false}, {40, 3, 32, false}}

var rules = []rule{
	{"no mirrors", false, 0, nil},
	{"the first rule", false, 99, first},
	{"the same, and clients rank by uplink", true, 99, first},
	{"one a site", true, 99, []tier{{40, 1, 256, false}}},
	{"two a site", true, 99, []tier{{40, 2, 256, false}}},
	{"two a site, among 512", true, 99, []tier{{40, 2, 512, false}}},
	{"a fast one, and two a site", true, 99, []tier{{40, 1, 256, true}, {40, 2, 256, false}}},
	{"5, to first copies first", true, 5, []tier{{40, 1, 256, false}, {40, 2, 256, false}, {40, 3, 256, false}}},
	{"5, to remote sites first", true, 5, []tier{{80, 1, 256, false}, {40, 1, 256, false}, {40, 2, 256, false}}},
	{"the product's", true, hint.MaxMirrors, nil},
	{"the product's, cut to 3", true, 3, nil},
}
