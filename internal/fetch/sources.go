package fetch

import (
	"context"
	"iter"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/routing"
	"github.com/larchain/tracewell/internal/transport"
)

const (
	// perSource slices are copied from one peer, if enough peers answer. A liar may fill
	// its slices with invented peers, whose silence cannot be told from that of holders.
	perSource = 2
	// A client with too few sources looks for more for enlistTime, and asks maxEnlisting peers at most.
	enlistTime   = 4 * time.Second
	maxEnlisting = 32
)

// spread copies slices from some sources, and from more if those are too few. The entries serve only if nobody else does.
func (d *directory) spread(due []int, sources, entries []transport.Contact) {
	take := func(n int) (taken []int) {
		n = min(n, len(due))
		taken, due = due[:n], due[n:]
		return taken
	}
	if d.start(take(perSource*len(sources)), sources); len(due) == 0 {
		return
	}
	for c := range d.enlist(slices.Concat(sources, entries)) {
		d.f.table.Add(c)
		sources = slices.Concat([]transport.Contact{c}, sources)
		for _, i := range take(perSource) {
			d.copy(i, sources)
		}
		if len(due) == 0 {
			return
		}
	}
	if len(sources) == 0 {
		sources = entries
	}
	d.start(due, sources)
}

// start copies slices side by side. The sources take turns to be asked first.
func (d *directory) start(due []int, sources []transport.Contact) {
	sources = slices.Clone(sources)
	rand.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	for turn, i := range due {
		first := turn % len(sources)
		d.copy(i, slices.Concat(sources[first:], sources[:first]))
	}
}

// enlist yields other peers than the known ones, as they answer. It follows whom each answer names.
func (d *directory) enlist(known []transport.Contact) iter.Seq[transport.Contact] {
	type answer struct {
		from  transport.Contact
		named []transport.Contact
		err   error
	}
	return func(yield func(transport.Contact) bool) {
		var calls sync.WaitGroup
		defer calls.Wait()
		ctx, cancel := context.WithTimeout(d.ctx, enlistTime)
		defer cancel()
		answers, asked := make(chan answer, maxEnlisting), map[netip.AddrPort]bool{}
		pending := 0
		ask := func(contacts []transport.Contact) {
			for _, c := range contacts {
				if !asked[c.Addr] && len(asked) < maxEnlisting {
					asked[c.Addr] = true
					pending++
					calls.Go(func() {
						from, named, err := routing.AskNearest(ctx, d.f, c, rand.Uint64(), sliceCount/perSource)
						answers <- answer{from, named, err}
					})
				}
			}
		}
		for ask(known); pending > 0; pending-- {
			a := <-answers
			if a.err == nil && !slices.Contains(known, a.from) && !yield(a.from) {
				return
			}
			ask(a.named)
		}
	}
}
