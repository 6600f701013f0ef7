package routing

import (
	"context"
	"math/bits"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

const (
	// A lookup has tablePaths that start in the table, and one from a bootstrap entry. With too few
	// contacts it has two such: everyone knows those few addresses, so they must be spared.
	tablePaths = 3
	// While nobody has answered, it starts waveSize more paths from entries, and as many from the table, in each [transport.RetryTime].
	// It tries every entry, and maxKnown of the table.
	waveSize, maxKnown = 16, 128
	lookupSteps        = 8
)

// Lookup asks its way toward a point, and returns the peers that it heard of,
// nearest first: up to n from each peer that it asked. It starts from the
// table and from some bootstrap entries, which lets the halves of a split
// network find each other. The contacts are gossip, and the table is not changed.
func Lookup(ctx context.Context, c Caller, t *Table, bootstrap []string, point uint64, n int) []transport.Contact {
	heard, _ := LookupDepth(ctx, c, t, bootstrap, point, n)
	return heard
}

// LookupDepth is [Lookup]. It also returns how far it is proved to have come: the most
// leading bits that point has in common with a peer that answered.
func LookupDepth(ctx context.Context, c Caller, t *Table, bootstrap []string, point uint64, n int) (heard []transport.Contact, depth int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// Names are waited for only until somebody has shown the way.
	unguided, guided := context.WithCancel(ctx)
	defer guided()
	unanswered, answered := context.WithCancel(ctx)
	defer answered()
	l := &lookup{caller: c, answered: answered, self: t.self, point: point, n: n, asked: map[netip.AddrPort]bool{}}
	var paths panics.Group
	start := func(to transport.Contact) {
		if !l.claim(to) {
			return
		}
		paths.Go(func() {
			if l.follow(ctx, to) {
				l.arrived.Do(func() { l.deadline = time.AfterFunc(ShortWait, cancel) })
				guided()
			}
		})
	}
	// begin starts paths at some peers, and at the spares in their order while nobody answers.
	begin := func(first, spares []transport.Contact) {
		for _, to := range first {
			start(to)
		}
		paths.Go(func() {
			untried := slices.DeleteFunc(slices.Clone(spares), func(c transport.Contact) bool { return slices.Contains(first, c) })
			for wave := range slices.Chunk(untried, waveSize) {
				if beat.Sleep(unanswered, transport.RetryTime) != nil {
					return
				}
				for _, to := range wave {
					start(to)
				}
			}
		})
	}
	known := t.Nearest(point, maxKnown)
	if len(bootstrap) == 0 { // it is a routine of a node that has joined, and must not add to an overload
		known = known[:min(len(known), tablePaths)]
	}
	begin(known[:min(len(known), tablePaths)], known)
	for entries := range Resolving(unguided, bootstrap) {
		first := []transport.Contact{entries[rand.IntN(len(entries))]}
		if len(known) < tablePaths && len(entries) > 1 { // those that the user has named stand first
			first = []transport.Contact{entries[0], entries[1+rand.IntN(len(entries)-1)]}
		}
		begin(first, entries)
	}
	if paths.Wait(); l.deadline != nil {
		l.deadline.Stop()
	}
	SortByDistance(l.heard, point)
	return slices.DeleteFunc(slices.Compact(l.heard), func(c transport.Contact) bool { return c.ID == t.self }), l.depth
}

// A lookup follows several paths, each at its own speed. An answer decides only
// its own path's next step, so a liar's dead ends crowd out nobody else's.
type lookup struct {
	caller Caller
	self   transport.ID
	point  uint64
	n      int
	// answered is called when another node has.
	answered func()

	arrived  sync.Once
	deadline *time.Timer

	mu    sync.Mutex
	asked map[netip.AddrPort]bool
	heard []transport.Contact
	depth int
}

// claim reports whether a peer is yet to be asked, which the caller then must do.
func (l *lookup) claim(to transport.Contact) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	fresh := !l.asked[to.Addr] && (to.ID == 0 || to.ID != l.self)
	l.asked[to.Addr] = true
	return fresh
}

// follow walks one path. It has arrived if it came to a peer that knows of nobody better to ask.
func (l *lookup) follow(ctx context.Context, to transport.Contact) (arrived bool) {
	for range lookupSteps {
		call, cancel := context.WithTimeout(ctx, ListTimeout)
		from, answer, err := AskNearest(call, l.caller, to, l.point, l.n)
		if cancel(); err != nil {
			return false
		}
		answer = append(answer, from)
		SortByDistance(answer, l.point)
		l.mu.Lock()
		l.heard = append(l.heard, answer...)
		if from.ID != l.self {
			l.answered()
			l.depth = max(l.depth, bits.LeadingZeros64(uint64(from.ID)^l.point))
		}
		l.mu.Unlock()
		next := slices.IndexFunc(answer[:min(len(answer), 2)], l.claim)
		if next < 0 {
			break
		}
		to = answer[next]
	}
	return true
}
