package audit

import (
	"errors"

	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// ErrShed means that a peer refused a read that looked like a client's, and
// then delivered everything when the read was marked as upkeep. An overloaded
// peer does that, and so may a liar.
var ErrShed = errors.New("the peer has the item, and turns clients away")

// A readMode says how the reads of one check are marked. They look like a
// client's until the peer refuses one as busy, and are then marked as upkeep. A
// peer that could recognise audits from the start might serve only those.
type readMode struct{ upkeep bool }

// try makes a read, and repeats it as upkeep if the peer refuses it as busy.
func (g *readMode) try(read func(upkeep bool) error) error {
	err := read(g.upkeep)
	if !g.upkeep && refusedAsBusy(err) {
		g.upkeep = true
		return read(true)
	}
	return err
}

// refusedAsBusy reports whether the peer has said "not now". A reset counts,
// since a peer that is short of memory resets its replies to clients.
func refusedAsBusy(err error) bool {
	return errors.Is(err, transport.ErrBusy) && !errors.Is(err, fetch.ErrNoTurn) || errors.Is(err, transport.ErrReset)
}

// result returns the result of a check whose reads ended with err. A success
// that needed the upkeep flag becomes [ErrShed].
func (g *readMode) result(err error) error {
	if err == nil && g.upkeep {
		return ErrShed
	}
	return err
}

// Delivered reports whether a check has got its items, if only as upkeep.
func Delivered(err error) bool { return err == nil || errors.Is(err, ErrShed) }
