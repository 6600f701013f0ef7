package lookup

import (
	"context"
	"errors"
	"sync"

	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/proof/item"
)

// Nothing tells holders that have died from those that are about to return. So a read goes on waiting for
// them, and beside it a detour takes their items for lost: a page's children, or other blocks, may prove the key.

// deserts counts, for each item, the calls that are waiting for holders who seem to be gone. The zero value has none.
type deserts struct {
	mu      sync.Mutex
	waiting map[item.Key]int
}

func (d *deserts) add(key item.Key, calls int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.waiting == nil {
		d.waiting = map[item.Key]int{}
	}
	if d.waiting[key] += calls; d.waiting[key] == 0 {
		delete(d.waiting, key)
	}
}

func (d *deserts) has(key item.Key) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.waiting[key] > 0
}

// A caller puts a question to one holder, as [Network.Ask] does.
type caller func(context.Context, chainindex.Question, Attempt) (Reply, error)

// waiting returns a caller that waits for holders who seem to be gone, and tells deserted that it does.
func (s *State) waiting(deserted func()) caller {
	return func(ctx context.Context, q chainindex.Question, attempt Attempt) (Reply, error) {
		counted := 0
		defer func() { s.deserts.add(q.Key(), -counted) }()
		attempt.Deserted = func() {
			s.deserts.add(q.Key(), 1-counted)
			counted = 1
			deserted()
		}
		return s.client.Network.Ask(ctx, q, attempt)
	}
}

// detour reads a key without the holders who seem to be gone, and reports whether that has proved it.
func (s *State) detour(ctx context.Context, like *read) bool {
	r := s.newRead(like.path, like.withCode)
	r.guessed, r.thorough = like.guessed, true
	r.call = func(ctx context.Context, q chainindex.Question, attempt Attempt) (Reply, error) {
		if s.bringsHeader(q) {
			return s.client.Network.Ask(ctx, q, attempt)
		} else if s.deserts.has(q.Key()) {
			return Reply{}, ErrUnheard
		}
		return s.client.askUnlessDeserted(ctx, q, attempt)
	}
	return r.run(ctx) == nil
}

// askUnlessDeserted is a [caller] that does not wait for holders who seem to be gone.
func (c Client) askUnlessDeserted(ctx context.Context, q chainindex.Question, attempt Attempt) (Reply, error) {
	asking, giveUp := context.WithCancel(ctx)
	defer giveUp()
	attempt.Deserted = giveUp
	reply, err := c.Network.Ask(asking, q, attempt)
	if errors.Is(err, context.Canceled) && ctx.Err() == nil {
		err = ErrUnheard
	}
	return reply, err
}
