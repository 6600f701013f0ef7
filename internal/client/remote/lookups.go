package remote

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/larchain"
)

const (
	// minWidth lookups begin at once.
	minWidth = 4
	// A lookup holds others back for one part in holdShare of its soft timeout.
	holdShare = 4
)

// lookups paces the requests for hashes. Each brings its block up to its transaction, and shows where all others of that
// block are, but nothing tells beforehand which those are. So few begin at first, and more while none proves needless.
// It is safe for concurrent use.
type lookups struct {
	mu      sync.Mutex
	open    map[*lookup]bool
	waiting []*lookup
	// extra is how far the width is above the least, and holding how much of it is in use.
	extra, holding int
}

type lookup struct {
	hash   larchain.Hash
	turn   chan struct{}
	cancel context.CancelFunc
	holds  bool
	found  *query.Position
}

// locate returns where a hash is, from the block that fetch gives, or from that of another call.
// fetch must fail if its context has ended.
func (ls *lookups) locate(ctx context.Context, hash larchain.Hash, fetch func(context.Context) (*query.Block, error)) (query.Position, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	l := &lookup{hash: hash, turn: make(chan struct{}), cancel: cancel}
	hold := query.SoftTimeout(ctx) / holdShare
	ls.change(func() { ls.open[l], ls.waiting = true, append(ls.waiting, l) })
	select {
	case <-l.turn:
		defer time.AfterFunc(hold, func() { ls.change(func() { ls.release(l, 1) }) }).Stop()
	case <-ctx.Done():
	}
	block, err := fetch(ctx)
	ls.change(func() {
		if ls.release(l, 1); err == nil {
			ls.answer(block)
		}
		delete(ls.open, l)
		ls.waiting = slices.DeleteFunc(ls.waiting, func(other *lookup) bool { return other == l || other.found != nil })
	})
	if l.found == nil {
		return query.Position{}, err
	}
	return *l.found, nil
}

// change calls f with the lock held, and then begins as many lookups as fit. Neighbours are likely to share a block, so it draws them.
func (ls *lookups) change(f func()) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if len(ls.open) == 0 {
		ls.open, ls.extra = map[*lookup]bool{}, 0
	}
	for f(); len(ls.waiting) > 0 && ls.holding < minWidth+ls.extra; ls.holding++ {
		i := rand.IntN(len(ls.waiting))
		ls.waiting[i].holds = true
		close(ls.waiting[i].turn)
		ls.waiting = slices.Delete(ls.waiting, i, i+1)
	}
}

// release ends a lookup's hold on the others, if it has one, and then moves the width.
func (ls *lookups) release(l *lookup, step int) {
	if l.holds {
		l.holds, ls.holding, ls.extra = false, ls.holding-1, max(ls.extra+step, 0)
	}
}

// answer ends the lookups whose hashes a block has.
func (ls *lookups) answer(b *query.Block) {
	indexes := map[larchain.Hash]int{b.Header.Hash: query.WholeBlock}
	for i, hash := range b.TxHashes {
		indexes[hash] = i
	}
	for l := range ls.open {
		if i, ok := indexes[l.hash]; ok {
			l.found = &query.Position{Block: b.Header.Number, Index: i}
			ls.release(l, -1)
			l.cancel()
		}
	}
}
