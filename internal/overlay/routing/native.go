package routing

import (
	"context"
	"errors"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
)

// ErrForeign is the error of a call through [Native] to a peer of another network.
var ErrForeign = errors.New("the peer is of another network")

// Native is a [Caller] that takes answers only from peers that name its network. A list of peers
// names no network, so it pings whoever has answered.
type Native struct {
	Caller  Caller
	Network history.Mark
}

// Do implements [Caller].
func (n Native) Do(ctx context.Context, to transport.Contact, ask transport.Ask) (transport.Reply, error) {
	reply, err := n.Caller.Do(ctx, to, ask)
	if err != nil {
		return reply, err
	}
	if err := n.Confirm(ctx, reply.From); err != nil {
		return transport.Reply{}, err
	}
	return reply, nil
}

// Confirm returns nil if a peer says that it is of the network.
func (n Native) Confirm(ctx context.Context, peer transport.Contact) error {
	_, pong, err := AskPing(ctx, n.Caller, peer, wire.Ping{})
	if err == nil && (pong.Network.Differs(n.Network) || pong.Network == 0) {
		return ErrForeign
	}
	return err
}
