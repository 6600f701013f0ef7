package fetch

import (
	"context"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
)

// leastLargeSpeed, in bytes a second, is what a source must send while others wait for it. The largest item then takes four minutes.
const leastLargeSpeed = 64 << 10

// Large lets a peer have one item of many megabytes in memory at a time, whether it
// is written, pulled or audited. The nil Large allows any number. It is safe for concurrent use.
type Large chan struct{}

// NewLarge returns a Large with no item in hand.
func NewLarge() Large { return make(Large, 1) }

// A Turn is one reader's claim on a [Large]. It must be ended.
type Turn struct {
	Of   Large
	held bool
}

// Await returns once it is the reader's turn. Its source must then keep to the pace, in spells of the given length.
func (t *Turn) Await(ctx context.Context, spell time.Duration) (Pace, error) {
	t.held = t.held || t.Of != nil && beat.Send(ctx, t.Of, struct{}{})
	return Pace{Bytes: int64(spell.Seconds() * leastLargeSpeed), Spell: spell}, ctx.Err()
}

// Try takes the turn if it is free, and reports whether the reader has it.
func (t *Turn) Try() bool {
	if !t.held {
		select {
		case t.Of <- struct{}{}:
			t.held = true
		default:
		}
	}
	return t.held || t.Of == nil
}

// End gives the turn up, if it was taken.
func (t *Turn) End() {
	if t.held {
		<-t.Of
	}
	t.held = false
}
