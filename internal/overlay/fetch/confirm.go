package fetch

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

const (
	// A sample of sampleSize peers shows up all but one in a thousand copies that are half false.
	sampleSize = 16
	// copyRounds pairs of peers are asked. With a fifth of them lying, one slice in 5,000 finds no two honest.
	copyRounds  = 3
	copySources = 2 * copyRounds
	// The next pair is asked once one of the last has been silent for laggard times as long again as the other took.
	laggard = 6
	// copyTimeout lets a sixteenth of 20,000 peers come at 100 kbit/s.
	copyTimeout = 3 * time.Second
)

// An opinion is who one peer says lies within a radius of a point.
type opinion struct {
	point, radius uint64
	entries       []hint.Entry
}

// confirms reports whether a whole slice agrees with an opinion. Two honest tables
// differ by the peers that came, went or changed of late, so a quarter of all may.
func (o opinion) confirms(slice wire.Slice, whole []hint.Entry) bool {
	covers := func(e hint.Entry) bool { return slice.Contains(e.ID) && uint64(e.ID)^o.point <= o.radius }
	unmatched := map[transport.Contact]hint.Hint{}
	for _, e := range o.entries {
		if covers(e) {
			unmatched[e.Contact] = e.Hint
		}
	}
	agreed, differ := 0, 0
	for _, e := range whole {
		if other, listed := unmatched[e.Contact]; listed && alike(e.Hint, other) {
			agreed++
		} else if covers(e) {
			differ++
		}
		delete(unmatched, e.Contact)
	}
	differ += len(unmatched)
	return differ <= max((agreed+differ)/4, min(agreed, 1))
}

// alike reports whether two hints would have a client ask the same peers. One that knows nothing contradicts none.
func alike(a, b hint.Hint) bool {
	return !a.Place.Known() || !b.Place.Known() || a.Agrees(b)
}

// A verdict says how far a copy of a slice can be believed.
type verdict uint8

const (
	noCopy verdict = iota
	// disputed is all that some peers have said, no two of whom agree.
	disputed
	confirmed
)

// A testimony is what one peer has said of a slice: all of it, a sample, or nothing.
type testimony struct {
	whole  []hint.Entry
	sample *opinion
	copied bool
}

// confirmedSlice fetches a slice from one peer, and checks it against a random sample
// from another, or for a renewal against the table. A client that asks few peers for an item
// could not afford a slice of invented ones. If no two agree it returns all that
// they have said, since leaving a peer out does more harm than naming one that is not there.
func (f *Fetcher) confirmedSlice(ctx context.Context, slice wire.Slice, renewal bool, sources []transport.Contact) ([]hint.Entry, verdict) {
	var opinions []opinion
	var copies [][]hint.Entry
	if renewal {
		opinions = append(opinions, opinion{radius: math.MaxUint64, entries: f.table.EntriesIn(slice)})
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	heard, open, used := make(chan testimony, copySources), 0, map[transport.Contact]bool{}
	ask := func(question func(context.Context, transport.Contact, wire.Slice) testimony) {
		if i := slices.IndexFunc(sources, func(c transport.Contact) bool { return !used[c] && !f.Banned(c) }); i >= 0 {
			source := sources[i]
			used[source], open = true, open+1
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, copyTimeout)
				defer cancel()
				heard <- question(ctx, source, slice)
			})
		}
	}
	next := time.NewTimer(0)
	defer next.Stop()
	for round, began := 0, time.Now(); open > 0 || round < copyRounds; {
		select {
		case <-next.C:
			if round == copyRounds {
				continue
			} else if round > 0 { // the first sources may all be one liar's word, and other slices have come by now
				sources = slices.Concat(f.soundPeers(2), sources)
			}
			if ask(f.whole); round > 0 || !renewal {
				ask(f.sample)
			}
			round, began = round+1, time.Now()
		case t := <-heard:
			if open--; t.copied {
				copies = append(copies, t.whole)
			} else if t.sample != nil {
				opinions = append(opinions, *t.sample)
			}
			next.Reset(laggard * time.Since(began))
		}
		for i, whole := range copies {
			confirms := func(o opinion) bool { return o.confirms(slice, whole) }
			if slices.ContainsFunc(opinions, confirms) || i > 0 && confirms(opinion{radius: math.MaxUint64, entries: copies[0]}) {
				return whole, confirmed
			}
		}
		if open == 0 {
			next.Reset(0)
		}
	}
	if len(copies) == 0 {
		return nil, noCopy
	}
	return slices.Concat(copies...), disputed
}

// soundPeers draws up to n peers from the table whose hints say that they serve.
func (f *Fetcher) soundPeers(n int) []transport.Contact {
	peers := slices.DeleteFunc(f.table.Sample(4*n), func(c transport.Contact) bool { return !f.table.Hint(c).Sound() })
	return peers[:min(len(peers), n)]
}

func (f *Fetcher) whole(ctx context.Context, source transport.Contact, slice wire.Slice) testimony {
	entries, err := routing.AskSliceEntries(ctx, f, source, slice)
	if err == nil {
		f.timeCall(source, hint.Place{}, true)
	}
	return testimony{whole: entries, copied: err == nil}
}

// sample returns a peer's opinion of a random part of a slice.
func (f *Fetcher) sample(ctx context.Context, source transport.Contact, slice wire.Slice) testimony {
	o := opinion{point: slice.Prefix | rand.Uint64()>>slice.Bits, radius: math.MaxUint64}
	from, entries, err := routing.AskNearestEntries(ctx, f, source, o.point, sampleSize)
	if err != nil {
		return testimony{}
	}
	if len(entries) == sampleSize {
		o.radius = uint64(entries[sampleSize-1].ID) ^ o.point
	}
	o.entries = slices.Concat([]hint.Entry{{Contact: from}}, entries)
	f.timeCall(from, hint.Place{}, true)
	return testimony{sample: &o}
}
