package serve

import (
	"math"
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
	// Each client probes the nearest holders, so wanted is the whole demand at this site. served is this peer's part.
	wanted, served float64
}

func newDemand() *demand { return &demand{items: recent.New[item.Key, *heat](256)} }

// A load is the bytes a second that are wanted of an item, and that this peer sends. Both are zero unless it is hot.
type load struct{ wanted, served int }

// note counts a request, with the bytes that it asks about and those that its answer takes. One asker alone makes nothing hot.
func (d *demand) note(key item.Key, asker netip.Addr, wanted, served int) (l load) {
	d.mu.Lock()
	defer d.mu.Unlock()
	h := d.heat(key)
	if h.requests >= hotCount {
		const perSecond = math.Ln2 * float64(time.Second) / float64(halfLife)
		l = load{int(h.wanted * perSecond), int(h.served * perSecond)}
	}
	if h.served += float64(served); asker != h.asker {
		h.asker, h.requests, h.wanted = asker, h.requests+1, h.wanted+float64(wanted)
	}
	return l
}

func (d *demand) isHot(key item.Key) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.heat(key).requests >= hotCount
}

// refund takes back the bytes of an answer that was not sent.
func (d *demand) refund(key item.Key, bytes int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	h := d.heat(key)
	h.served = max(h.served-float64(bytes), 0)
}

func (d *demand) heat(key item.Key) *heat {
	now := time.Now()
	h, ok := d.items.Get(key)
	if !ok {
		h = &heat{at: now}
		d.items.Put(key, h)
	}
	decay := math.Exp2(-float64(now.Sub(h.at)) / float64(halfLife))
	h.at, h.requests, h.wanted, h.served = now, h.requests*decay, h.wanted*decay, h.served*decay
	return h
}
