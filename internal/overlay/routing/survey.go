package routing

import (
	"context"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// SurveyBits is the length of the slices in which a whole table is copied.
// Each comes from other peers, so one liar spoils a sixteenth at most.
const SurveyBits = 4

// A slice is copied from among at least so many peers around it. That many know it
// at first hand, and the few members of a small one may share the same gaps.
const witnesses = 32

// Survey refreshes the whole table of a node that must know every peer and is no peer, such
// as a bridge. It reports whether anyone answered. The bootstrap entries and the known peers
// are only asked for a referral: they enter the table when others name them.
//
// If none of those that it knows answers, they may all have moved. It then starts
// afresh: from the bootstrap entries, and failing that from whoever is at the old addresses.
func (t *Table) Survey(ctx context.Context, c Caller, bootstrap []string, known []transport.Contact) bool {
	known = append(t.In(wire.Slice{}), known...)
	if answered := t.surveyFrom(ctx, c, bootstrap, known); answered || len(known) == 0 {
		return answered
	}
	var addresses []string
	for _, i := range rand.Perm(len(known))[:min(len(known), maxKnown)] {
		addresses = append(addresses, known[i].Addr.String())
	}
	return t.surveyFrom(ctx, c, bootstrap, nil) || t.surveyFrom(ctx, c, addresses, nil)
}

func (t *Table) surveyFrom(ctx context.Context, c Caller, bootstrap []string, known []transport.Contact) bool {
	guides := NewTable(0, t.hosts) // unlike t, it has gossip
	guides.Merge(wire.Slice{}, known)
	guides.Merge(wire.Slice{}, askForReferrals(ctx, c, guides, bootstrap))
	var (
		copies   sync.WaitGroup
		answered atomic.Bool
	)
	for i := range uint64(1 << SurveyBits) {
		s := wire.SliceOf(i<<(64-SurveyBits), SurveyBits)
		d := &drawing{slice: s, pools: [2]*Table{t, guides}, silent: map[transport.Contact]int{}}
		copies.Go(func() {
			if entries, proof := (Copier{Table: t, Caller: watched{c, d.answered}, Standard: forSurvey, Sources: d.next}).Copy(ctx, s); proof != NoCopy {
				t.ReplaceEntries(s, entries)
				guides.ReplaceEntries(s, entries)
				answered.Store(true)
			}
		})
	}
	copies.Wait()
	return answered.Load()
}

// askForReferrals returns gossip from around a random point. Any peers will do, so it does not wait for paths that liars have led astray.
func askForReferrals(ctx context.Context, c Caller, guides *Table, bootstrap []string) []transport.Contact {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	hurry := sync.OnceFunc(func() { time.AfterFunc(ShortWait, cancel) })
	return Lookup(ctx, watched{c, func(transport.Contact) { hurry() }}, guides, bootstrap, rand.Uint64(), 32)
}

// A watched caller tells who has answered.
type watched struct {
	Caller
	answered func(transport.Contact)
}

func (w watched) Do(ctx context.Context, to transport.Contact, ask transport.Ask) (transport.Reply, error) {
	reply, err := w.Caller.Do(ctx, to, ask)
	if err == nil {
		w.answered(to)
	}
	return reply, err
}

// A drawing picks a survey's sources for one slice, from the table and from gossip. The first may be stale, and
// the second invented. So each source is from the pool that has left fewer calls unanswered.
type drawing struct {
	slice wire.Slice
	pools [2]*Table

	mu     sync.Mutex
	drawn  []transport.Contact
	silent map[transport.Contact]int // the pool of each that has not answered
}

// next returns the sources of a round.
func (d *drawing) next(int) []transport.Contact {
	d.mu.Lock()
	defer d.mu.Unlock()
	before := len(d.drawn)
	for range surveyRound {
		var silent [2]int
		for _, pool := range d.silent {
			silent[pool]++
		}
		if pool := slices.Index(silent[:], slices.Min(silent[:])); !d.draw(pool) {
			d.draw(1 - pool)
		}
	}
	return d.drawn[before:]
}

// draw reports whether a pool had a source left. Those around the slice go first, since others may not have heard of a newcomer.
func (d *drawing) draw(pool int) bool {
	candidates := d.pools[pool].Sample(surveyCopies)
	inside := func(c transport.Contact) bool { return d.slice.Contains(c.ID) }
	if len(d.drawn) < surveyCopies/2 && 2*count(d.drawn, inside) < len(d.drawn)+surveyRound { // they may all be one owner's
		around := wire.SliceOf(d.slice.Prefix, min(d.slice.Bits, bits.Len(uint(d.pools[pool].Size()/(2*witnesses)))))
		candidates = append(d.pools[pool].Sources(around, len(d.drawn)+1), candidates...)
	}
	for _, c := range candidates {
		if !slices.Contains(d.drawn, c) {
			d.drawn, d.silent[c] = append(d.drawn, c), pool
			return true
		}
	}
	return false
}

func (d *drawing) answered(c transport.Contact) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.silent, c)
}

// Sources returns up to n peers to copy a slice from: its own members, who know it
// best, or failing that others. Members are drawn by position, so identities that were
// ground to crowd one spot gain no weight.
func (t *Table) Sources(s wire.Slice, n int) (sources []transport.Contact) {
	for range n {
		for _, e := range t.Walk(s.Prefix|rand.Uint64()>>s.Bits, n+1) {
			if s.Contains(e.ID) && !e.Failing && !slices.Contains(sources, e.Contact) {
				sources = append(sources, e.Contact)
				break
			}
		}
	}
	return append(sources, t.Sample(n-len(sources))...)
}
