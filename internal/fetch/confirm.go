package fetch

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/routing"
	"github.com/larchain/tracewell/internal/transport"
	"github.com/larchain/tracewell/internal/wire"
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
	contacts      []transport.Contact
}

// confirms reports whether a whole slice agrees with an opinion. Two honest tables
// differ by the peers that came and went of late, so a quarter of all may.
func (o opinion) confirms(slice wire.Slice, whole []transport.Contact) bool {
	listed := map[transport.Contact]int{}
	for side, contacts := range [][]transport.Contact{o.contacts, whole} {
		for _, c := range contacts {
			if slice.Contains(c.ID) && uint64(c.ID)^o.point <= o.radius {
				listed[c] |= 1 << side
			}
		}
	}
	differ := 0
	for _, sides := range listed {
		if sides != 3 {
			differ++
		}
	}
	return differ <= max(len(listed)/4, min(len(listed)-1, 1))
}

// confirmedSlice fetches a slice from one peer, and checks it against a random sample
// from another, or for a renewal against the table. A client that asks few peers for an item
// could not afford a slice of invented ones. If no two agree it returns all that
// they have said, since leaving a peer out does more harm than naming one that is not there.
func (f *Fetcher) confirmedSlice(ctx context.Context, slice wire.Slice, renewal bool, sources []transport.Contact) ([]transport.Contact, bool) {
	var opinions []opinion
	var copies [][]transport.Contact
	if renewal {
		opinions = append(opinions, opinion{radius: math.MaxUint64, contacts: f.table.In(slice)})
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
		whole, err := routing.AskSlice(call, f, source, slice)
		sampling.Wait()
		cancel()
		if err == nil {
			copies = append(copies, whole)
		}
		for i, whole := range copies {
			confirms := func(o opinion) bool { return o.confirms(slice, whole) }
			if slices.ContainsFunc(opinions, confirms) || i > 0 && confirms(opinion{radius: math.MaxUint64, contacts: copies[0]}) {
				return whole, true
			}
		}
	}
	return slices.Concat(copies...), len(copies) > 0
}

// sample appends a peer's opinion of a random part of a slice.
func (f *Fetcher) sample(ctx context.Context, source transport.Contact, slice wire.Slice, opinions []opinion) []opinion {
	o := opinion{point: slice.Prefix | rand.Uint64()>>slice.Bits, radius: math.MaxUint64}
	from, contacts, err := routing.AskNearest(ctx, f, source, o.point, sampleSize)
	if err != nil {
		return opinions
	}
	if len(contacts) == sampleSize {
		o.radius = uint64(contacts[sampleSize-1].ID) ^ o.point
	}
	o.contacts = slices.Concat(contacts, []transport.Contact{from})
	return append(opinions, o)
}
