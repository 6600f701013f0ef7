package logsync

import (
	"context"
	"errors"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
)

// Native returns a [routing.Native] for a root file. It knows a peer that names no network by who has signed
// its checkpoint. One that shows none may be new or busy, and is believed; those that it names are checked in turn.
func Native(c routing.Caller, root *history.Root) routing.Native {
	return routing.Native{Caller: c, Network: root.Mark(), IsForeign: func(ctx context.Context, peer transport.Contact) bool {
		r, err := request{kind: TypeNewest}.call(ctx, c, peer, 2*usualCheckpoint, maxCheckpoint)
		if err != nil {
			return false
		}
		_, err = root.Anchor().Other(r.Rest())
		return errors.Is(err, history.ErrInvalid)
	}}
}
