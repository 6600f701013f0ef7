package transport

import (
	"context"
	"net/netip"
	"time"
)

// A Request is what a [Handler] is asked. Nothing in it is authenticated.
type Request struct {
	From netip.AddrPort
	// Proved is true if the caller has received what was sent to From, within the last 12 hours.
	Proved bool
	// Room is the longest reply that the caller's token, or what it has paid so far, will
	// cover. The rest of a longer one follows as more is paid, or else a round trip later.
	Room int
	// Class is the caller's word.
	Class Class
	Body  []byte
	// Speed and Wait are what [Endpoint.Load] would return, for a reply to this caller.
	Speed int
	Wait  time.Duration

	server *server // nil if the request has not come through an endpoint
	call   *call
}

// Claim sets memory aside for a long reply that has yet to be built, and returns an empty buffer of at least
// that capacity, or nil if there is no room. The reply will then not be turned away for want of room.
// The buffer is reused once the call has ended.
func (r Request) Claim(bytes int, class Class) []byte {
	if r.server == nil {
		return make([]byte, 0, bytes)
	}
	r.server.mu.Lock()
	ok := r.server.claim(r.call, bytes, class)
	r.server.mu.Unlock()
	if !ok {
		return nil
	}
	r.call.buffer = newBuffer(bytes)
	return *r.call.buffer
}

// A Response is a [Handler]'s answer. The zero Response resets the call, which
// the caller sees as [ErrReset] and never as a lie.
type Response struct {
	// Body is the reply, and must not be changed afterwards.
	Body []byte
	// Rest, if not nil, follows Body. Such a reply has no spare pieces.
	Rest Source
	// Class ranks a long reply on the peer's uplink.
	Class Class
	// Ahead gives a long reply the highest rank, whatever its class.
	Ahead bool
	// NoSpares has a long reply to a client go without spare pieces.
	NoSpares bool
	// NeedProof has an unproved caller prove its address and ask again.
	NeedProof bool
	// NoRoom turns the caller away as a long reply would be after a failed [Request.Claim], without the work of making one.
	NoRoom bool
}

// A Handler answers requests, many at once. It may be slow:
// the caller is told to wait, and ctx ends when the caller gives up. Datagrams
// get lost, so one call may reach it more than once.
type Handler interface {
	Serve(ctx context.Context, req Request) Response
}

// HandlerFunc makes a function a [Handler].
type HandlerFunc func(ctx context.Context, req Request) Response

// Serve calls f.
func (f HandlerFunc) Serve(ctx context.Context, req Request) Response { return f(ctx, req) }
