// Package wire defines the requests and replies with which items are read and
// peers are found. docs/protocol/reading.md and routing.md specify them.
package wire

import (
	"context"

	"github.com/larchain/tracewell/internal/overlay/transport"
)

// A Type is a request's first byte. A request whose form changes gets a new
// one, and a peer resets a call whose type it does not know.
type Type byte

// The requests of this package. Writing uses 0x20 to 0x2f, and repair 0x30 to 0x3f.
const (
	TypePing    Type = 0x01
	TypeNearest Type = 0x02
	TypeSlice   Type = 0x03
	TypeRead    Type = 0x04
	TypeBlobs   Type = 0x05
	TypePass    Type = 0x06
	TypeKeep    Type = 0x07
	TypeChanges Type = 0x09
	TypeStandBy Type = 0x10
)

// A Mux is a handler that routes requests by their first byte, which it leaves
// in the body. Its zero value is ready. Routes must not change once requests
// can arrive.
type Mux struct{ routes map[Type]transport.Handler }

// Handle routes requests of the given types to h.
func (m *Mux) Handle(h transport.Handler, types ...Type) {
	if m.routes == nil {
		m.routes = map[Type]transport.Handler{}
	}
	for _, t := range types {
		m.routes[t] = h
	}
}

// Serve implements [transport.Handler].
func (m *Mux) Serve(ctx context.Context, req transport.Request) transport.Response {
	if len(req.Body) > 0 {
		if h := m.routes[Type(req.Body[0])]; h != nil {
			return h.Serve(ctx, req)
		}
	}
	return transport.Response{}
}
