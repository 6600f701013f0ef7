package ledger

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/larchain"
)

const (
	// maxWorkers bounds memory: each worker ends up with a copy of most of the state.
	maxWorkers = 16
	// A stretch is long enough to be worth a jump, and short enough to keep every worker busy.
	minStretch, maxStretch = 16, 256
)

// A stretch is consecutive blocks that one worker executes.
type stretch struct {
	start  *Ledger
	length uint64
	done   chan []*Block
}

// Run executes the next n blocks on every core, and yields them sealed and in
// order, some at a time. It returns the head after them. The head and the state
// that it is given must be those after the ledger's block, and stay unchanged.
// If it fails, the ledger stands anywhere among those blocks.
//
// Each stretch of blocks starts from the model's state, and must end in it.
// So the blocks are exactly those that executing in order would give.
func (l *Ledger) Run(ctx context.Context, head Head, state *State, n uint64, yield func([]*Block) error) (Head, error) {
	workers := min(runtime.GOMAXPROCS(0), maxWorkers)
	length := min(max(n/uint64(4*workers), minStretch), maxStretch)
	todo, ordered := make(chan stretch), make(chan chan []*Block, 2*workers)
	g, ctx := errgroup.WithContext(ctx)
	origin := l.Clone()
	g.Go(func() error {
		defer close(todo)
		defer close(ordered)
		for left := n; left > 0; left -= min(length, left) {
			s := stretch{l.Clone(), min(length, left), make(chan []*Block, 1)}
			if err := cmp.Or(put(ctx, ordered, s.done), put(ctx, todo, s), l.Skip(ctx, s.length)); err != nil {
				return err
			}
		}
		return nil
	})
	for range workers {
		g.Go(func() error {
			w := worker{origin, newState(state)}
			for s := range todo {
				blocks, err := w.execute(s)
				if err != nil {
					return err
				}
				s.done <- blocks
			}
			return nil
		})
	}
	sealed := make(chan []*Block)
	g.Go(func() error {
		defer close(sealed)
		for done := range ordered {
			select {
			case blocks := <-done:
				head = head.Seal(blocks...)
				if err := put(ctx, sealed, blocks); err != nil {
					return err
				}
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	g.Go(func() error {
		for blocks := range sealed {
			if err := yield(blocks); err != nil {
				return err
			}
		}
		return nil
	})
	err := g.Wait()
	return head, err
}

func put[T any](ctx context.Context, queue chan<- T, v T) error {
	select {
	case queue <- v:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// A worker holds the state after the last stretch that it executed.
type worker struct {
	at    *Ledger
	state *State
}

func (w *worker) execute(s stretch) ([]*Block, error) {
	s.start.writeChanges(w.state, w.at)
	l, executed := s.start.Clone(), newState(w.state)
	blocks := make([]*Block, s.length)
	for i := range blocks {
		txs := l.Next()
		// No transaction of the ledger's reads the chain's ID, so these blocks are every network's.
		b, refused := Execute(larchain.DefaultChainID, l.number, executed, txs)
		for _, err := range refused {
			return nil, fmt.Errorf("block %d of the ledger: %w", l.number, err)
		}
		executed.commit(b.Writes, b.Deployed)
		blocks[i] = b
	}

	modelled := newState(w.state)
	l.writeChanges(modelled, s.start)
	if key, differ := difference(executed, modelled); differ {
		return nil, fmt.Errorf("after block %d, the ledger's model has %x in %v, and the VM %x",
			l.number, modelled.Get(key), key, executed.Get(key))
	}
	maps.Copy(w.state.values, modelled.values)
	maps.Copy(w.state.codes, modelled.codes)
	w.at = l
	return blocks, nil
}

// difference finds a key whose value differs between two layers on one state.
func difference(a, b *State) (larchain.Key, bool) {
	for _, pair := range [][2]*State{{a, b}, {b, a}} {
		for key, value := range pair[0].values {
			if !bytes.Equal(value, pair[1].Get(key)) {
				return key, true
			}
		}
	}
	return larchain.Key{}, false
}
