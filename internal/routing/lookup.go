package routing

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/transport"
)

const (
	lookupWidth = 4 // paths that are followed past their first step
	lookupSteps = 8
	// stepTimeout allows for a first packet that takes seconds. But once one
	// path has arrived, the others get only stragglerTime.
	stepTimeout   = 6 * time.Second
	stragglerTime = 2 * time.Second
)

// Lookup asks its way toward a point, and returns the peers that it heard of,
// nearest first: up to n from each peer that it asked. It starts from the
// table and from some bootstrap entries, which lets the halves of a split
// network find each other. The contacts are hearsay, and the table is not changed.
func Lookup(ctx context.Context, c Caller, t *Table, bootstrap []string, point uint64, n int) []transport.Contact {
	entries := Resolve(ctx, bootstrap)
	rand.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
	next := t.Nearest(point, lookupWidth-1)
	next = append(next, entries[:min(len(entries), 2*lookupWidth-2*len(next)-1)]...)

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	l := &lookup{caller: c, self: t.self, point: point, n: n, asked: map[netip.AddrPort]bool{}}
	var paths sync.WaitGroup
	for _, to := range slices.DeleteFunc(next, func(to transport.Contact) bool { return !l.claim(to) }) {
		paths.Go(func() {
			if l.follow(ctx, to) {
				l.arrived.Do(func() { l.deadline = time.AfterFunc(stragglerTime, cancel) })
			}
		})
	}
	if paths.Wait(); l.deadline != nil {
		l.deadline.Stop()
	}
	SortByDistance(l.heard, point)
	return slices.DeleteFunc(slices.Compact(l.heard), func(c transport.Contact) bool { return c.ID == t.self })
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

	mu       sync.Mutex
	asked    map[netip.AddrPort]bool
	heard    []transport.Contact
	answered int // first steps
}

// claim reports whether a peer is yet to be asked, which the caller then must do.
func (l *lookup) claim(to transport.Contact) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	fresh := !l.asked[to.Addr] && (to.ID == 0 || to.ID != l.self)
	l.asked[to.Addr] = true
	return fresh
}

// follow walks one path, and reports whether it came to a peer that knows of nobody better to ask.
func (l *lookup) follow(ctx context.Context, to transport.Contact) bool {
	for step := range lookupSteps {
		call, cancel := context.WithTimeout(ctx, stepTimeout)
		from, answer, err := AskNearest(call, l.caller, to, l.point, l.n)
		if cancel(); err != nil {
			return false
		}
		answer = append(answer, from)
		SortByDistance(answer, l.point)
		l.mu.Lock()
		if l.heard = append(l.heard, answer...); step == 0 {
			l.answered++
		}
		spare := step == 0 && l.answered > lookupWidth
		l.mu.Unlock()
		if spare {
			return false
		}
		next := slices.IndexFunc(answer[:min(len(answer), 2)], l.claim)
		if next < 0 {
			break
		}
		to = answer[next]
	}
	return true
}
