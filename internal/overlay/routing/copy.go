package routing

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

const (
	// sampleSize peers show up all but one in a thousand copies that are half false.
	sampleSize = 16
	// Once one call of a round has been answered, the others get lagFactor times as long again.
	lagFactor = 6
)

// A Copier fetches a slice of the table from other peers, any of whom may lie.
// It asks in rounds, until what it has heard meets its standard.
type Copier struct {
	// Table holds what is believed so far. A Copier does not change it.
	Table    *Table
	Caller   Caller
	Standard Standard
	// Sources returns whom to ask in a round, best first. Rounds count from 0, and nobody is asked twice.
	Sources func(round int) []transport.Contact
	// Vet, if not nil, sees each copy first. One that it refuses counts as no answer.
	Vet func(copied []hint.Entry) bool
	// Heard, if not nil, is told whom each source has named, in a copy or in a sample.
	Heard func(named []hint.Entry)
}

// A Proof says how far the result of [Copier.Copy] can be believed.
type Proof uint8

const (
	// NoCopy means that nobody has answered.
	NoCopy Proof = iota
	// Disputed means that the sources ran out before the standard was met.
	Disputed
	// Confirmed means that it was met.
	Confirmed
)

// An opinion is who one peer says lies within a radius of a point: a whole copy of a slice, or a sample of it.
type opinion struct {
	point, radius uint64
	entries       []hint.Entry
}

func whole(entries []hint.Entry) opinion { return opinion{radius: math.MaxUint64, entries: entries} }

// evidence is what is known of a slice so far.
type evidence struct {
	slice wire.Slice
	// believed is what the table has there.
	believed []hint.Entry
	// copies and samples have come, in this order.
	copies  [][]hint.Entry
	samples []opinion
	// outside are those of the copies whose sources lie outside the slice, or all if that is the whole space.
	outside [][]hint.Entry
	// asked counts what has been asked for, in so many rounds.
	asked  demand
	rounds int
}

// A demand is a number of questions, each for another peer.
type demand struct{ copies, samples int }

// Copy returns what a slice holds now.
func (k Copier) Copy(ctx context.Context, s wire.Slice) ([]hint.Entry, Proof) {
	var calls panics.Group
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		opinion
		sample, outside bool
		err             error
	}
	var (
		version = k.Table.HintsVersion()
		e       = evidence{slice: s, believed: k.Table.EntriesIn(s)}
		answers = make(chan answer)
		used    = map[transport.Contact]bool{}
		open    int
		began   time.Time
	)
	SortEntries(e.believed, 0) // so the judge leaves it as it is, and calls can read it meanwhile
	// ask starts a round, and returns how many calls it has.
	ask := func(want demand) (n int) {
		for _, source := range k.Sources(e.rounds) {
			if used[source] || n == want.copies+want.samples {
				continue
			}
			a := answer{sample: n >= want.copies, outside: s.Bits == 0 || !s.Contains(source.ID)}
			if used[source], n = true, n+1; a.sample {
				e.asked.samples++
			} else {
				e.asked.copies++
			}
			var held []hint.Entry
			if e.rounds < k.Standard.byChanges {
				held = e.believed
			}
			calls.Go(func() {
				a.opinion, a.err = k.question(ctx, source, s, held, a.sample)
				select {
				case answers <- a:
				case <-ctx.Done():
				}
			})
		}
		e.rounds, began = e.rounds+1, time.Now()
		return n
	}
	var lagging <-chan time.Time
	for due := true; ; {
		r := k.Standard.judge(&e)
		if r.enough {
			return r.entries, Confirmed
		}
		if (due || open == 0) && ctx.Err() == nil {
			n := ask(r.next)
			if open, lagging = open+n, nil; n > 1 || r.pressing {
				lagging = time.After(ShortWait)
			}
		}
		if open == 0 || ctx.Err() != nil {
			if len(e.copies) == 0 {
				return nil, NoCopy
			}
			return r.entries, Disputed
		}
		select {
		case <-ctx.Done():
		case <-lagging:
			due = true
		case a := <-answers:
			open, due, lagging = open-1, false, time.After(lagFactor*time.Since(began))
			if a.err == nil && k.Heard != nil {
				k.Heard(a.entries)
			}
			if a.err == nil && a.sample {
				e.samples = append(e.samples, a.opinion)
			} else if a.err == nil && (k.Vet == nil || k.Vet(a.entries)) {
				if now := k.Table.HintsVersion(); now != version {
					version, e.believed = now, k.Table.EntriesIn(s)
					SortEntries(e.believed, 0)
				}
				e.copies = append(e.copies, a.entries)
				if a.outside {
					e.outside = append(e.outside, a.entries)
				}
			}
		}
	}
}

// question asks a peer for all of a slice that is not held, or for a sample from a random spot in it.
func (k Copier) question(ctx context.Context, source transport.Contact, s wire.Slice, held []hint.Entry, sample bool) (opinion, error) {
	if !sample {
		ctx, cancel := context.WithTimeout(ctx, k.Standard.timeout)
		defer cancel()
		if len(held) > 0 {
			entries, err := AskChanges(ctx, k.Caller, source, s, held)
			return whole(entries), err
		}
		entries, err := AskSlice(ctx, k.Caller, source, s)
		return whole(entries), err
	}
	ctx, cancel := context.WithTimeout(ctx, ShortWait)
	defer cancel()
	o := opinion{point: s.Prefix | rand.Uint64()>>s.Bits, radius: math.MaxUint64}
	from, entries, err := AskNearestEntries(ctx, k.Caller, source, o.point, sampleSize)
	if len(entries) == sampleSize {
		o.radius = uint64(entries[sampleSize-1].ID) ^ o.point
	}
	o.entries = slices.Concat([]hint.Entry{{Contact: from}}, entries)
	return o, err
}
