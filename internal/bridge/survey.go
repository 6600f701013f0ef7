package bridge

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/addressbook"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	// A slice is asked of two peers, and of three more each askNextAfter, up to maxWitnesses.
	askNextAfter  = time.Second
	maxWitnesses  = 12
	enoughAnswers = 4
	enoughMembers = 2
	sliceTimeout  = 20 * time.Second
	// joinTime is two rounds of a new peer's check of its address.
	joinTime = time.Second
)

// survey refreshes the table. It is more careful than a client's: a wave is
// planned all at once, so a peer that is missed gets none of it, and each name
// that a liar invents costs two timeouts. It reports whether any peer answered.
//
// The saved peers are only asked the way. Were they in the table, they would be offered every shard.
func (b *Bridge) survey(ctx context.Context, saved []transport.Contact) bool {
	guides := routing.NewTable(0, b.cfg.Root.Hosts) // unlike the bridge's table, it has hearsay
	guides.Merge(wire.Slice{}, append(b.table.In(wire.Slice{}), saved...))
	guides.Merge(wire.Slice{}, routing.Lookup(ctx, b.endpoint, guides, b.cfg.Root.Bootstrap, rand.Uint64(), 32))
	var (
		copies   sync.WaitGroup
		answered atomic.Bool
	)
	for i := range uint64(1 << routing.SurveyBits) {
		copies.Go(func() {
			s := wire.SliceOf(i<<(64-routing.SurveyBits), routing.SurveyBits)
			if t := b.askAround(ctx, guides, s); len(t.answers) > 0 {
				b.table.Replace(s, t.believed())
				guides.Replace(s, t.believed())
				answered.Store(true)
			}
		})
	}
	copies.Wait()
	b.placer.meet()
	return answered.Load()
}

// addresses returns peers to rejoin through, from all over the table.
func (b *Bridge) addresses() []transport.Contact {
	contacts := b.table.In(wire.Slice{})
	rand.Shuffle(len(contacts), func(i, j int) { contacts[i], contacts[j] = contacts[j], contacts[i] })
	return contacts[:min(len(contacts), addressbook.Size)]
}

// askAround asks peers what a slice holds, until one bears out the others.
func (b *Bridge) askAround(ctx context.Context, guides *routing.Table, s wire.Slice) (t tally) {
	var (
		calls   sync.WaitGroup
		answers = make(chan testimony, maxWitnesses)
		asked   []transport.Contact
		open    int
		enough  bool
	)
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, sliceTimeout)
	defer cancel()
	// ask calls the first of some peers that has not been asked, and reports whether there was one.
	ask := func(peers []transport.Contact) bool {
		i := slices.IndexFunc(peers, func(c transport.Contact) bool { return !slices.Contains(asked, c) })
		if i < 0 || len(asked) == maxWitnesses {
			return false
		}
		asked, open = append(asked, peers[i]), open+1
		calls.Go(func() {
			contacts, err := routing.AskSlice(ctx, b.endpoint, peers[i], s)
			answers <- testimony{contacts, s.Contains(peers[i].ID), err}
		})
		return true
	}
	askOneOf := func(table *routing.Table) {
		for range maxWitnesses {
			if ask(table.Sources(s)) {
				return
			}
		}
	}
	askOneOf(guides)
	for askOneOf(guides); open > 0; {
		select {
		case a := <-answers:
			switch open--; {
			case a.err == nil && t.add(a):
				enough = true
				// Outsiders have the slice at second hand, and may all lack the same peer.
				if _, members := t.credible(); members >= enoughMembers || !ask(t.believed()) && open == 0 {
					return t
				}
			case a.err != nil || open == 0:
				askOneOf(guides)
			}
		case <-time.After(askNextAfter):
			if enough {
				return t
			}
			// The slice's guides may all be invented. By now the table has peers from other slices.
			askOneOf(guides)
			askOneOf(b.table)
			askOneOf(b.table)
		}
	}
	return t
}

// A testimony is one peer's list of a slice.
type testimony struct {
	contacts []transport.Contact
	member   bool // of that slice
	err      error
}

// A tally counts the answers that name each contact.
type tally struct {
	answers []testimony
	longest int
	named   map[transport.Contact]int
}

// add counts an answer, and reports whether there are enough: all but a hundredth
// of the longest is borne out, or more would only let shared errors through.
// Answers that are mostly not borne out do not count toward that.
func (t *tally) add(a testimony) bool {
	distinct := map[transport.Contact]int{}
	for _, c := range a.contacts {
		distinct[c] = 1
	}
	a.contacts = slices.Collect(maps.Keys(distinct))
	t.answers, t.longest = append(t.answers, a), max(t.longest, len(distinct))
	for c, n := range t.named {
		distinct[c] += n
	}
	t.named = distinct
	credible, _ := t.credible()
	return credible >= enoughAnswers || len(t.answers) > 1 && 100*len(t.believed()) >= 99*t.longest
}

// credible counts the answers of which others bear out over half, and those of them that came from members.
func (t *tally) credible() (all, members int) {
	for _, a := range t.answers {
		borneOut := 0
		for _, c := range a.contacts {
			if t.named[c] > 1 {
				borneOut++
			}
		}
		if 2*borneOut > len(a.contacts) {
			if all++; a.member {
				members++
			}
		}
	}
	return all, members
}

// believed returns the contacts that two peers have named, or all if only one has answered.
func (t *tally) believed() []transport.Contact {
	return slices.DeleteFunc(slices.Collect(maps.Keys(t.named)), func(c transport.Contact) bool { return t.named[c] < min(2, len(t.answers)) })
}

// followPeers keeps the table fresh, at a pace that keeps the traffic for it under 10 KB/s.
//
// It calls formed once the table has stopped growing fast. A network that is starting shows only
// the first peers to have proved their addresses, and those would be given every shard.
func (b *Bridge) followPeers(ctx context.Context, formed func()) error {
	for answered, pause := false, time.Duration(0); ; {
		var saved []transport.Contact
		if !answered {
			saved = addressbook.Load(b.cfg.FS)
		}
		before := b.table.Len()
		answered = b.survey(ctx, saved)
		peers := b.table.Len()
		pause = min(2*pause, 5*time.Second+time.Duration(peers)*4*time.Millisecond)
		growing := peers > before+before/16 || pause == 0
		if growing || peers < item.Copies {
			pause = joinTime
		}
		if !growing {
			formed()
		}
		if err := beat.Sleep(ctx, pause); err != nil {
			return err
		}
	}
}
