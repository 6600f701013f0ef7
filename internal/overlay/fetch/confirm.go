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

// confirmedSlice fetches a slice from one peer, and checks it against a random sample
// from another, or for a renewal against the table. A client that asks few peers for an item
// could not afford a slice of invented ones. If no two agree it returns all that
// they have said, since leaving a peer out does more harm than naming one that is not there.
func (f *Fetcher) confirmedSlice(ctx context.Context, slice wire.Slice, renewal bool, sources []transport.Contact) ([]hint.Entry, bool) {
	var opinions []opinion
	var copies [][]hint.Entry
	if renewal {
		opinions = append(opinions, opinion{radius: math.MaxUint64, entries: f.table.EntriesIn(slice)})
	}
	used := map[transport.Contact]bool{}
	next := func() (transport.Contact, bool) {
		i := slices.IndexFunc(sources, func(c transport.Contact) bool { return !used[c] && !f.Banned(c) })
		if i < 0 {
			return transport.Contact{}, false
		}
		used[sources[i]] = true
		return sources[i], true
	}
	for round := range copyRounds {
		source, ok := next()
		if !ok {
			break
		}
		call, cancel := context.WithTimeout(ctx, copyTimeout)
		var sampling sync.WaitGroup
		if round > 0 || !renewal {
			if second, ok := next(); ok {
				sampling.Go(func() { opinions = f.sample(call, second, slice, opinions) })
			}
		}
		whole, err := routing.AskSliceEntries(call, f, source, slice)
		sampling.Wait()
		cancel()
		if err == nil {
			copies = append(copies, whole)
			f.timeCall(source, hint.Place{}, true)
		}
		for i, whole := range copies {
			confirms := func(o opinion) bool { return o.confirms(slice, whole) }
			if slices.ContainsFunc(opinions, confirms) || i > 0 && confirms(opinion{radius: math.MaxUint64, entries: copies[0]}) {
				return whole, true
			}
		}
	}
	return slices.Concat(copies...), len(copies) > 0
}

// sample appends a peer's opinion of a random part of a slice.
func (f *Fetcher) sample(ctx context.Context, source transport.Contact, slice wire.Slice, opinions []opinion) []opinion {
	o := opinion{point: slice.Prefix | rand.Uint64()>>slice.Bits, radius: math.MaxUint64}
	from, entries, err := routing.AskNearestEntries(ctx, f, source, o.point, sampleSize)
	if err != nil {
		return opinions
	}
	if len(entries) == sampleSize {
		o.radius = uint64(entries[sampleSize-1].ID) ^ o.point
	}
	o.entries = slices.Concat([]hint.Entry{{Contact: from}}, entries)
	f.timeCall(from, hint.Place{}, true)
	return append(opinions, o)
}
