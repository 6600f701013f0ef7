package dishonest

import (
	"context"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// withChanges has a liar tell the same lies about a slice's changes as about the slice.
// One that lies about peers also says, one time in four, that nothing has changed.
func (a *Actor) withChanges(liar transport.HandlerFunc) transport.HandlerFunc {
	return func(ctx context.Context, req transport.Request) transport.Response {
		c, err := wire.DecodeChanges(req.Body)
		if err != nil || !a.lying.Load() {
			return liar(ctx, req)
		}
		req.Body = c.Slice.Encode()
		resp := liar(ctx, req)
		switch entries, err := wire.DecodeEntries(resp.Body); {
		case err != nil:
		case Boasts(a.config.Behaviour) && a.intN(4) == 0:
			resp.Body = wire.AppendEntries(make([]byte, (len(c.Digests)+7)/8), nil)
		default:
			resp.Body = c.Reply(entries)
		}
		return resp
	}
}
