package serve

import (
	"math"
	"math/bits"
	"net/netip"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/recent"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	// Demand is counted with this half-life.
	halfLife = 500 * time.Millisecond
	// An item is hot if this many requests are counted: seven a second.
	hotCount = 5
	// One item may take one part in linkShare of a link. Past that, its replies begin to meet each other.
	linkShare = 4
)

// demand counts the requests for the items asked for lately.
type demand struct {
	mu    sync.Mutex
	items *recent.Map[item.Key, *heat]
}

// heat is one item's fading counts.
type heat struct {
	at       time.Time // when they were last decayed
	asker    netip.Addr
	requests float64
	// Each client probes the nearest holders, so wanted is the whole demand at this site. short is what this peer sends in short replies.
	wanted, short float64
	// parts is how many of the item's first parts its caches should keep.
	parts int
}

// cover takes in a client that wants so many. Once clients differ, it rounds up to a power of two:
// caches then seldom have to fill again, and a holder's line sends little that nobody wants.
func (h *heat) cover(parts int) {
	switch {
	case parts == 0, parts == h.parts:
	case h.parts == 0, h.requests < 1: // the last rush has gone
		h.parts = parts
	default:
		h.parts = min(1<<bits.Len(uint(max(parts, h.parts)-1)), item.MaxParts)
	}
}

func newDemand() *demand { return &demand{items: recent.New[item.Key, *heat](256)} }

// A load is the bytes a second that are wanted of an item and that this peer sends in short replies, and the parts that caches need. It is zero unless the item is hot.
type load struct{ wanted, short, parts int }

// note counts a request, with the parts and bytes that it asks about, and the bytes of its answer if that is short. One asker alone makes nothing hot.
func (d *demand) note(key item.Key, asker netip.Addr, parts, wanted, short int) (l load) {
	d.mu.Lock()
	defer d.mu.Unlock()
	h := d.heat(key)
	if h.cover(parts); h.requests >= hotCount {
		const perSecond = math.Ln2 * float64(time.Second) / float64(halfLife)
		l = load{int(h.wanted * perSecond), int(h.short * perSecond), h.parts}
	}
	if h.short += float64(short); asker != h.asker {
		h.asker, h.requests, h.wanted = asker, h.requests+1, h.wanted+float64(wanted)
	}
	return l
}

func (d *demand) isHot(key item.Key) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.heat(key).requests >= hotCount
}

// refund takes back the bytes of a short answer that was not sent.
func (d *demand) refund(key item.Key, bytes int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	h := d.heat(key)
	h.short = max(h.short-float64(bytes), 0)
}

func (d *demand) heat(key item.Key) *heat {
	now := time.Now()
	h, ok := d.items.Get(key)
	if !ok {
		h = &heat{at: now}
		d.items.Put(key, h)
	}
	decay := math.Exp2(-float64(now.Sub(h.at)) / float64(halfLife))
	h.at, h.requests, h.wanted, h.short = now, h.requests*decay, h.wanted*decay, h.short*decay
	return h
}
