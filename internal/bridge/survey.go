package bridge

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/beat"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/routing"
	"github.com/larchain/tracewell/internal/transport"
	"github.com/larchain/tracewell/internal/wire"
)

const (
	// A slice is asked of two peers, and of three more each askNextAfter, up to maxWitnesses.
	askNextAfter  = time.Second
	maxWitnesses  = 12
	enoughAnswers = 4
	sliceTimeout  = 20 * time.Second
)

// survey refreshes the table. It is more careful than a client's: a wave is
// planned all at once, so a peer that is missed gets none of it, and each name
// that a liar invents costs two timeouts.
func (b *Bridge) survey(ctx context.Context) {
	guides := routing.NewTable(0, b.cfg.Root.Hosts) // unlike the bridge's table, it has hearsay
	guides.Merge(wire.Slice{}, b.table.In(wire.Slice{}))
	guides.Merge(wire.Slice{}, routing.Lookup(ctx, b.endpoint, b.table, b.cfg.Root.Bootstrap, rand.Uint64(), 32))
	var copies sync.WaitGroup
	for i := range uint64(1 << routing.SurveyBits) {
		copies.Go(func() {
			s := wire.SliceOf(i<<(64-routing.SurveyBits), routing.SurveyBits)
			if t := b.askAround(ctx, guides, s); len(t.answers) > 0 {
				b.table.Replace(s, t.believed())
				guides.Replace(s, t.believed())
			}
		})
	}
	copies.Wait()
}

// askAround asks peers what a slice holds, until one bears out the others.
func (b *Bridge) askAround(ctx context.Context, guides *routing.Table, s wire.Slice) (t tally) {
	type answer struct {
		contacts []transport.Contact
		err      error
	}
	var (
		calls   sync.WaitGroup
		answers = make(chan answer, maxWitnesses)
		asked   []transport.Contact
		open    int
	)
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, sliceTimeout)
	defer cancel()
	askOneOf := func(table *routing.Table) {
		for try := 0; try < maxWitnesses && len(asked) < maxWitnesses; try++ {
			for _, c := range table.Sources(s) {
				if !slices.Contains(asked, c) {
					asked, open = append(asked, c), open+1
					calls.Go(func() {
						contacts, err := routing.AskSlice(ctx, b.endpoint, c, s)
						answers <- answer{contacts, err}
					})
					return
				}
			}
		}
	}
	askOneOf(guides)
	for askOneOf(guides); open > 0; {
		select {
		case a := <-answers:
			if open--; a.err == nil && t.add(a.contacts) {
				return t
			}
			if a.err != nil || open == 0 {
				askOneOf(guides)
			}
		case <-time.After(askNextAfter):
			// The slice's guides may all be invented. By now the table has peers from other slices.
			askOneOf(guides)
			askOneOf(b.table)
			askOneOf(b.table)
		}
	}
	return t
}

// A tally counts the answers that name each contact.
type tally struct {
	answers [][]transport.Contact
	longest int
	named   map[transport.Contact]int
}

// add counts an answer, and reports whether there are enough: all but a hundredth
// of the longest is borne out, or more would only let shared errors through.
// Answers that are mostly not borne out do not count toward that.
func (t *tally) add(contacts []transport.Contact) bool {
	distinct := map[transport.Contact]int{}
	for _, c := range contacts {
		distinct[c] = 1
	}
	t.answers, t.longest = append(t.answers, slices.Collect(maps.Keys(distinct))), max(t.longest, len(distinct))
	for c, n := range t.named {
		distinct[c] += n
	}
	t.named = distinct
	return t.credible() >= enoughAnswers || len(t.answers) > 1 && 100*len(t.believed()) >= 99*t.longest
}

// credible counts the answers of which others bear out over half.
func (t *tally) credible() (n int) {
	for _, answer := range t.answers {
		borneOut := 0
		for _, c := range answer {
			if t.named[c] > 1 {
				borneOut++
			}
		}
		if 2*borneOut > len(answer) {
			n++
		}
	}
	return n
}

// believed returns the contacts that two peers have named, or all if only one has answered.
func (t *tally) believed() []transport.Contact {
	return slices.DeleteFunc(slices.Collect(maps.Keys(t.named)), func(c transport.Contact) bool { return t.named[c] < min(2, len(t.answers)) })
}

// followPeers keeps the table fresh, at a pace that keeps the traffic for it
// under 10 KB/s.
func (b *Bridge) followPeers(ctx context.Context) error {
	for {
		pause := 5*time.Second + time.Duration(b.table.Len())*4*time.Millisecond
		if b.table.Len() < item.Copies {
			pause = time.Second
		}
		if err := beat.Sleep(ctx, pause); err != nil {
			return err
		}
		b.survey(ctx)
	}
}
