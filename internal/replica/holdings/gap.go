package holdings

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/larchain/tracewell/internal/storage/store"
)

// These say that the other peer has shown no gap, which is no fault of the first.
var (
	ErrNoGap   = errors.New("the other peer lists as much")
	ErrUnheard = errors.New("the other peer gives no listing")
)

// Gap draws an item that the peer lists in a section, and another peer does not. The peer has claimed so many.
// It must list as many as it has said at every step, so if the other has all that the peer really has, the item is one that neither has.
func (r Remote) Gap(ctx context.Context, s Section, claimed int, other Remote) (store.Entry, error) {
	var theirs listing
	for whole := false; ; {
		ours, err := r.list(ctx, s)
		if err != nil {
			return store.Entry{}, err
		} else if ours.count() < claimed || !distinct(ours.entries) {
			return store.Entry{}, ErrShort
		}
		if !whole { // entries serve for every part of their section
			if theirs, err = other.list(ctx, s); err == nil && theirs.parts != nil && ours.parts == nil { // or a long listing would escape
				theirs.entries, err = other.Entries(ctx, s, len(ours.entries))
			}
			if err != nil {
				return store.Entry{}, ErrUnheard
			}
			whole = theirs.parts == nil
		}
		if ours.parts == nil {
			lacked := slices.DeleteFunc(ours.entries, func(e store.Entry) bool {
				return slices.ContainsFunc(theirs.entries, func(has store.Entry) bool { return has.Key == e.Key })
			})
			if len(lacked) == 0 {
				return store.Entry{}, ErrNoGap
			}
			return lacked[rand.IntN(len(lacked))], nil
		}
		total := 0
		for i, blocks := range split(s.Blocks) {
			lacked := ours.parts[i].Count - theirs.countIn(i, blocks)
			if total += max(lacked, 0); lacked > 0 && rand.IntN(total) < lacked {
				s.Blocks, claimed = blocks, ours.parts[i].Count
			}
		}
		if total == 0 {
			return store.Entry{}, ErrNoGap
		}
	}
}

// countIn returns the number of items in the i-th part of its section, which has some blocks.
func (l listing) countIn(i int, blocks store.Range) (n int) {
	if l.parts != nil {
		return l.parts[i].Count
	}
	for _, e := range l.entries {
		if blocks.Has(e.Block) {
			n++
		}
	}
	return n
}
