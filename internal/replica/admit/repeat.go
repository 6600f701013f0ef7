package admit

import (
	"context"
	"errors"
	"slices"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

var errShortReply = errors.New("the reply is too short to hold the items")

// A Repetition is pulls that name one short item many times, to see how fast a peer sends. It verifies nothing.
type Repetition struct {
	// Rounds is how many pulls there are, one after another.
	Rounds  int
	request []byte
	least   int // bytes in a true reply
}

// Repeat returns the pulls that bring at least total bytes of an item whose data has some size.
func Repeat(key item.Key, size, total int) Repetition {
	each := len(wire.AppendKey(nil, key)) + size
	copies := (total + each - 1) / each
	rounds := (copies + pullKeys - 1) / pullKeys
	copies = (copies + rounds - 1) / rounds
	return Repetition{rounds, encodePull(slices.Repeat([]entry{{key: key}}, copies)), copies * each}
}

// Run returns nil if a peer answers all the pulls before ctx ends.
func (r Repetition) Run(ctx context.Context, e *transport.Endpoint, peer transport.Contact) error {
	for range r.Rounds {
		reply, err := e.Do(ctx, peer, transport.Ask{Body: r.request, Class: transport.Urgent, Limit: pullBytes})
		if err != nil {
			return err
		}
		if len(reply.Body) < r.least {
			return errShortReply
		}
	}
	return nil
}
