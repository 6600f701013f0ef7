package audit

import (
	"context"
	"errors"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// ErrShed means that a peer has delivered all that was asked, but only to a read that was marked as
// upkeep, after it had turned a client's away. An overloaded peer does that, and so may a liar.
var ErrShed = errors.New("the peer has the item, and turns clients away")

// A covertCheck is how the reads of one check look to the peer: like a client's, until it has turned one away.
// A peer that could tell them from the start might serve only those who check it.
type covertCheck struct {
	upkeep bool
	Asker
}

// An Asker checks a peer as a client would that is turned away so many more times before it gives up.
type Asker struct{ Retries int }

// retryPause is the time between those tries.
const retryPause = 400 * time.Millisecond

// try makes a read, and again as upkeep if it is turned away.
func (g *covertCheck) try(ctx context.Context, read func(upkeep bool) error) error {
	err := read(g.upkeep)
	for ; g.Retries > 0 && turnedAway(err) && beat.Sleep(ctx, retryPause) == nil; g.Retries-- {
		err = read(g.upkeep)
	}
	if !g.upkeep && turnedAway(err) {
		g.upkeep = true
		return read(true)
	}
	return err
}

// turnedAway reports whether the peer has said "not now". One that is short of memory resets its replies to clients.
func turnedAway(err error) bool {
	return errors.Is(err, transport.ErrBusy) && !errors.Is(err, fetch.ErrNoTurn) || errors.Is(err, transport.ErrReset)
}

// verdict returns that of a check whose reads have ended with err.
func (g *covertCheck) verdict(err error) error {
	if err == nil && g.upkeep {
		return ErrShed
	}
	return err
}

// Delivered reports whether a check has got its items, if only as upkeep.
func Delivered(err error) bool { return err == nil || errors.Is(err, ErrShed) }
