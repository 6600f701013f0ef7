// Package peer wires one peer together: its identity, store, copy of history,
// endpoint and membership, and the services that read, write and repair.
package peer

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"net/netip"

	"github.com/larchain/tracewell/internal/base/runqueue"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// Config is what a peer is made from.
type Config struct {
	// Root names the network.
	Root *history.Root
	// Conn is the peer's socket. The peer closes it, even if Start fails.
	Conn transport.Conn
	// FS is the peer's folder. Nothing else may write to it.
	FS disk.FS
	// Capacity is the most bytes that the folder may hold.
	Capacity int64
	// Verifier checks every item before it is stored.
	Verifier item.Verifier

	// Key is the peer's identity for good. If nil, it is [Identity] of FS, which changes if it does not fit the peer's host.
	Key ed25519.PrivateKey
	// Relisten opens Conn's address again, once Conn is closed. A peer without it keeps the key with which it started.
	Relisten func() (transport.Conn, error)
	// Known is other peers, with which the table starts, and Measured has this one's place among them, and its uplink.
	Known    []hint.Entry
	Measured hint.Hint
	// Advertise is [reach.Config.Advertise].
	Advertise func() netip.AddrPort
	// Forward, if not nil, is kept once others have seen the peer at an address on
	// the internet that is not its machine's, and so that of a router.
	Forward Forward
	// NewSocket, if not nil, opens a socket like Conn on another port, from which
	// the peer dials others who want to know whether they can be reached.
	NewSocket func() (transport.Conn, error)
	// UploadLimit and DownloadLimit cap traffic, in bytes a second. Zero is no cap.
	UploadLimit, DownloadLimit int64
	// MaxTransfers caps the requests that are answered at once. Zero is the transport's default.
	MaxTransfers int
	// NoMirrors makes it keep none. That saves their disk and traffic, and costs near clients time.
	NoMirrors bool
	// Queue, if not nil, says how long the process waits for a processor. Repair then takes less of it.
	Queue func() runqueue.Queue
	// Wrap, if not nil, goes around the handler of all requests.
	Wrap func(transport.Handler) transport.Handler
	// Logger, if not nil, is told what an operator should know.
	Logger *slog.Logger
}

// A Forward is a router's forwarding of the peer's port.
type Forward interface {
	// Keep asks for it, and gives it back when ctx ends. reached returns the port at which strangers reach the peer, or zero.
	Keep(ctx context.Context, reached func() uint16)
	// Outside returns the port on the router, or zero.
	Outside() uint16
}
