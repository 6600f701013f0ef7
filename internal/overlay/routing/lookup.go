package routing

import (
	"context"
	"math/bits"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

const (
	// A lookup has tablePaths that start in the table, and one from a bootstrap
	// entry. With too few contacts it has two such, which try maxEntries in all:
	// everyone knows those few addresses, so they must be spared.
	tablePaths  = 3
	maxEntries  = 8
	lookupSteps = 8
)

// Lookup asks its way toward a point, and returns the peers that it heard of,
// nearest first: up to n from each peer that it asked. It starts from the
// table and from some bootstrap entries, which lets the halves of a split
// network find each other. The contacts are hearsay, and the table is not changed.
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
	l := &lookup{caller: c, self: t.self, point: point, n: n, asked: map[netip.AddrPort]bool{}}
	var paths panics.Group
	// start begins a path at the first of some peers that answers.
	start := func(peers []transport.Contact) {
		paths.Go(func() {
			for _, to := range peers {
				if !l.claim(to) {
					continue
				}
				steps, arrived := l.follow(ctx, to)
				if arrived {
					l.arrived.Do(func() { l.deadline = time.AfterFunc(ShortWait, cancel) })
					guided()
				}
				if steps > 0 || ctx.Err() != nil {
					return
				}
			}
		})
	}
	known := t.Nearest(point, tablePaths)
	for i := range known {
		start(known[i : i+1])
	}
	for entries := range Resolving(unguided, bootstrap) {
		if len(known) == tablePaths {
			start([]transport.Contact{entries[rand.IntN(len(entries))]})
			continue
		}
		others := entries[1:] // one that the user has named stands first
		rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		entries = entries[:min(len(entries), maxEntries)]
		start(entries[:len(entries)/2])
		start(entries[len(entries)/2:])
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

// follow walks one path, and counts its answers. It has arrived if it came to
// a peer that knows of nobody better to ask.
func (l *lookup) follow(ctx context.Context, to transport.Contact) (steps int, arrived bool) {
	for steps < lookupSteps {
		call, cancel := context.WithTimeout(ctx, ListTimeout)
		from, answer, err := AskNearest(call, l.caller, to, l.point, l.n)
		if cancel(); err != nil {
			return steps, false
		}
		steps++
		answer = append(answer, from)
		SortByDistance(answer, l.point)
		l.mu.Lock()
		l.heard = append(l.heard, answer...)
		if from.ID != l.self {
			l.depth = max(l.depth, bits.LeadingZeros64(uint64(from.ID)^l.point))
		}
		l.mu.Unlock()
		next := slices.IndexFunc(answer[:min(len(answer), 2)], l.claim)
		if next < 0 {
			break
		}
		to = answer[next]
	}
	return steps, true
}
