package fetch

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/recent"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

const (
	// maxGuides peers with the shortest round trips are kept whatever their age. Any peer's
	// table can stand in for the node's own, so these are the cheapest to ask for a referral.
	maxGuides = 12
	// maxTimed round trips fix a place well, though a fifth of the peers lie about theirs.
	maxTimed = 48
	// With fewer than minTimed and none of them short, a place may be on the wrong continent.
	minTimed = 8
	// A node with no near peer asks all the holders in one search of exploreEvery.
	exploreEvery = 3
	// If one likely holder in ten fails, all of minWidth do once in a thousand searches.
	minWidth, maxWidth = 3, 6
	// Under rareFailures in a search, both of calmWidth fail as seldom. A node starts at firstFailures, so it takes six searches to get there, and nine after a failure.
	calmWidth                   = 2
	rareFailures, firstFailures = 0.025, 0.12
	// A place is fitted anew once this share of its round trips are new.
	refitShare = 4
	// maxFailed bounds the peers that have let the node down. Each is asked last for [hint.FindingLife].
	maxFailed = 512
)

// experience is what a node has found out for itself about peers. It outranks their hints.
type experience struct {
	table *routing.Table

	mu    sync.Mutex
	timed []timing // oldest first
	place hint.Place
	unfit int // timings that are newer than place
	// failures is a running mean of the peers that fail in a search.
	failures float64
	failedAt *recent.Map[transport.Contact, time.Time]
	// misledAt is when the caches that a locator's holder named last failed.
	misledAt time.Time
}

type timing struct {
	transport.Contact
	rtt time.Duration
	// claimed is where the peer said that it is, which stands in while the table does not know.
	claimed hint.Place
	// guide is unset for the root file's peers, whom every new client meets, and for those that have failed since.
	guide bool
}

func newExperience(table *routing.Table) *experience {
	return &experience{table: table, failures: firstFailures, failedAt: recent.New[transport.Contact, time.Time](maxFailed)}
}

// time records a round trip, in place of any other to the same address.
func (e *experience) time(t timing) {
	if t.rtt <= 0 {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if i := slices.IndexFunc(e.timed, func(old timing) bool { return old.Addr == t.Addr }); i >= 0 {
		t.claimed = cmp.Or(t.claimed, e.timed[i].claimed)
		e.timed = slices.Delete(e.timed, i, i+1)
	}
	// One that is nearer than all before it says most about the place.
	if !slices.ContainsFunc(e.timed, func(old timing) bool { return old.rtt < t.rtt+hint.Near }) {
		e.unfit = maxTimed
	}
	if e.timed, e.unfit = append(e.timed, t), e.unfit+1; len(e.timed) > maxTimed {
		guides := e.nearest()
		oldest := slices.IndexFunc(e.timed, func(t timing) bool { return !slices.Contains(guides, t.Contact) })
		e.timed = slices.Delete(e.timed, oldest, oldest+1)
	}
}

// hintsChanged says that the table's hints have changed.
func (e *experience) hintsChanged() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.unfit = maxTimed
}

// where returns the node's own place, and whether enough round trips bear it out.
func (e *experience) where() (place hint.Place, sure bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.unfit > len(e.timed)/refitShare {
		samples := make([]hint.Sample, len(e.timed))
		for i, t := range e.timed {
			samples[i] = hint.Sample{Place: cmp.Or(e.table.Hint(t.Contact).Place, t.claimed), RTT: t.rtt}
		}
		e.place, e.unfit = hint.Fit(samples), 0
	}
	// A node that seems far from everyone may only never have asked its neighbours.
	remote := e.place.RTT(e.place) > 3*hint.Near && (len(e.timed) < minTimed || rand.N(exploreEvery) == 0)
	return e.place, e.place.Known() && !remote
}

// guides returns the peers with the shortest round trips, nearest first.
func (e *experience) guides() []transport.Contact {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.nearest()
}

// latest returns the peer that has answered last, if any has.
func (e *experience) latest() []transport.Contact {
	e.mu.Lock()
	defer e.mu.Unlock()
	if len(e.timed) == 0 {
		return nil
	}
	return []transport.Contact{e.timed[len(e.timed)-1].Contact}
}

func (e *experience) nearest() (guides []transport.Contact) {
	for _, t := range slices.SortedFunc(slices.Values(e.timed), func(a, b timing) int { return cmp.Compare(a.rtt, b.rtt) }) {
		if t.guide && len(guides) < maxGuides {
			guides = append(guides, t.Contact)
		}
	}
	return guides
}

// searched records the peers that a search has written off.
func (e *experience) searched(failed []transport.Contact) {
	for _, c := range failed {
		e.noteFailure(c)
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.failures += (float64(min(len(failed), maxWidth)) - e.failures) / 4
}

// width returns how many likely holders to ask at once: four more for each that fails in a usual search.
func (e *experience) width() int {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.failures < rareFailures {
		return calmWidth
	}
	return min(minWidth+int(4*e.failures+0.5), maxWidth)
}

// noteFailure records that a peer has lied, or has not answered or delivered in time.
func (e *experience) noteFailure(c transport.Contact) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.failedAt.Put(c, time.Now())
	for i := range e.timed {
		e.timed[i].guide = e.timed[i].guide && e.timed[i].Addr != c.Addr
	}
}

func (e *experience) distrusts(c transport.Contact) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	at, ok := e.failedAt.Get(c)
	return ok && time.Since(at) < hint.FindingLife
}

// misled records that the caches which a locator's holder named did not deliver.
func (e *experience) misled() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.misledAt = time.Now()
}

// heedsCaches reports whether to go to such caches first. Any holder of a locator can name some, so all liars together get one try in each [hint.FindingLife].
func (e *experience) heedsCaches() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return time.Since(e.misledAt) > hint.FindingLife
}
