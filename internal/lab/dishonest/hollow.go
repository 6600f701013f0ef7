package dishonest

import (
	"context"

	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

// Hollow returns a handler whose mirrors have a fault. It serves upkeep, and its durable copies, as h does.
func Hollow(h transport.Handler, fault workload.MirrorFault, isMirror func(item.Key) bool) transport.Handler {
	if fault == "" {
		return h
	}
	return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
		resp := h.Serve(ctx, req)
		if read, err := wire.DecodeRead(req.Body); err != nil || read.Upkeep || len(resp.Body) == 0 || !isMirror(read.Key) {
			return resp
		}
		switch x := (exchange{h, req, resp}); {
		case fault == workload.MirrorsDeleted:
			return transport.Response{Body: withhold(x)}
		case x.hasData():
			return transport.Response{Body: stall(ctx, x)}
		}
		return resp
	})
}
