package history

import (
	"context"
	"errors"
	"fmt"
)

// Renew returns the root file with the feed's checkpoint as its pin. That must be signed, and extend the old pin in every block.
func (r *Root) Renew(ctx context.Context, feed Feed) (*Root, error) {
	if !r.Anchor().Advances() {
		return nil, errors.New("the root file has no attesters, so nothing vouches for a newer pin")
	}
	l := NewLog(r)
	if err := l.Pull(ctx, feed); err != nil {
		return nil, err
	}
	if err := l.Fill(ctx, feed, l.PinEpoch()); err != nil {
		return nil, err
	}
	if e, _ := l.epoch(l.state.Load(), l.PinEpoch()); !e.leadsTo(r.pin) {
		return nil, fmt.Errorf("%w: the newer one has another version of the pin's last blocks", ErrConflict)
	}
	next := *r
	next.pin = l.Anchor().cp
	return &next, nil
}
