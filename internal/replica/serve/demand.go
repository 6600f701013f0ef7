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
	halfLife = time.Second
	// An item is hot if this many requests are counted: about three a second.
	hotCount = 5
	// linkShare is the part of the link that one item may take before it is spread.
	linkShare = 0.3
	// The radius of peers named as caches starts at firstRadius, and doubles or
	// halves at most once in each growEvery or shrinkEvery.
	firstRadius = 8
	maxRadius   = 256
	growEvery   = 500 * time.Millisecond
	shrinkEvery = 10 * time.Second
	// Every client probes every holder, so a holder sees the whole crowd. It measures
	// that with this half-life, and names at once a cache for each cacheSpeed bytes a second.
	crowdHalfLife = 200 * time.Millisecond
	cacheSpeed    = 12_000_000 / 8
	// One copy is fetched at a time, after fillPause. One that failed waits for failPause.
	fillPause = 250 * time.Millisecond
	failPause = 30 * time.Second
)

// demand counts the requests for the items asked for lately.
type demand struct {
	mu       sync.Mutex
	items    *recent.Map[item.Key, *heat]
	filling  bool
	nextFill time.Time
}

type heat struct {
	at              time.Time // when the counts were last decayed
	requests, bytes float64
	crowd           float64    // the bytes that probes have asked about
	asker           netip.Addr // the last to miss
	end             int        // the furthest part that a miss wanted
	radius          int
	resized         time.Time
	nextFill        time.Time
}

func newDemand() *demand { return &demand{items: recent.New[item.Key, *heat](256)} }

func (d *demand) heat(key item.Key, now time.Time) *heat {
	h, ok := d.items.Get(key)
	if !ok {
		h = &heat{at: now}
		d.items.Put(key, h)
	}
	decay := math.Exp2(-float64(now.Sub(h.at)) / float64(halfLife))
	h.crowd *= math.Exp2(-float64(now.Sub(h.at)) / float64(crowdHalfLife))
	h.at, h.requests, h.bytes = now, h.requests*decay, h.bytes*decay
	return h
}

// A load is what demand means for one answer.
type load struct {
	overShare bool // the item takes more than its share of the link
	radius    int  // of the peers to name as caches; zero for none
}

// serving counts a request for an item that is held: the bytes that a client's
// probe asks about, and the bytes that the answer takes.
func (d *demand) serving(key item.Key, wanted, bytes, speed int, queued bool) load {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	h := d.heat(key, now)
	hot := h.requests >= hotCount
	overShare := hot && h.bytes*math.Ln2/halfLife.Seconds() > linkShare*float64(speed)
	h.requests++
	h.bytes += float64(bytes)
	h.crowd += float64(wanted)
	needed := min(int(h.crowd*math.Ln2/crowdHalfLife.Seconds()/cacheSpeed), maxRadius)
	switch since := now.Sub(h.resized); {
	case hot && needed >= max(h.radius, firstRadius):
		h.radius, h.resized = needed, now
	case overShare || hot && queued:
		if since > growEvery {
			h.radius, h.resized = min(max(2*h.radius, firstRadius), maxRadius), now
		}
	case since > shrinkEvery && h.radius > 0:
		if h.radius, h.resized = h.radius>>(since/shrinkEvery), now; h.radius < firstRadius {
			h.radius = 0
		}
	}
	return load{overShare, h.radius}
}

// refund takes back the bytes of an answer that was not sent.
func (d *demand) refund(key item.Key, bytes int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	h := d.heat(key, time.Now())
	h.bytes = max(h.bytes-float64(bytes), 0)
}

// missed counts a request for an item that is not held. If it returns a number of
// parts, which is the most that any counted request wanted, the caller fetches
// those and then calls filled. One asker alone does not count.
func (d *demand) missed(key item.Key, end int, asker netip.Addr) (parts int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	h := d.heat(key, now)
	if asker != h.asker {
		h.asker = asker
		h.requests++
		h.end = max(h.end, end)
	}
	if h.requests < hotCount || d.filling || now.Before(d.nextFill) || now.Before(h.nextFill) {
		return 0
	}
	d.filling = true
	return h.end
}

func (d *demand) filled(key item.Key, ok bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	d.filling, d.nextFill = false, now.Add(fillPause)
	pause := failPause
	if ok {
		pause = keepWhileAsked / 4 // in case it did not fit the cache
	}
	d.heat(key, now).nextFill = now.Add(pause)
}
