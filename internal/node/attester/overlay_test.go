package attester

import (
	"context"
	"errors"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/overlay/logsync"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

const overlayPeers, peerPort = 10, 7847

func peerAddr(i int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 1, 0, byte(i + 1)}), peerPort)
}

// An overlay is real peers on a simulated network, and the part of a bridge that brings them checkpoints.
type overlay struct {
	t   *testing.T
	sim *netsim.Network
	// log is the first history that was signed.
	log      *history.Log
	endpoint *transport.Endpoint
	// hiding is how many of the first peers hide their checkpoint. At the start they are a fifth, and all that the root file names.
	hiding atomic.Int32
	// forging is how many of the last peers show a longer checkpoint that nobody has signed.
	forging atomic.Int32
	sockets uint16
}

func startOverlay(t *testing.T, root *history.Root) *overlay {
	o := &overlay{t: t, sim: netsim.New(netsim.WAN{Seed: 1}, 1), log: history.NewLog(root)}
	o.hiding.Store(overlayPeers / 5)
	blank := logsync.New(logsync.Config{Log: history.NewLog(root)})
	forged := historytest.NewBuilder(make([][32]byte, 1024)...)
	for i := range overlayPeers {
		p := must(peer.Start(peer.Config{
			Root: root, Conn: must(o.sim.Listen(peerAddr(i), netsim.Peer)), FS: disktest.NewMem(), Capacity: 1 << 30, Verifier: bundle.Verifier{},
			Wrap: func(honest transport.Handler) transport.Handler {
				return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
					switch {
					case len(req.Body) == 0 || wire.Type(req.Body[0]) != logsync.TypeNewest:
					case i < int(o.hiding.Load()):
						return blank.Serve(ctx, req)
					case i >= overlayPeers-int(o.forging.Load()):
						return transport.Response{Body: append([]byte{0}, must(forged.Checkpoint(ctx))...)}
					}
					return honest.Serve(ctx, req)
				})
			},
		}))
		t.Cleanup(func() { check(p.Close()) })
	}
	o.endpoint = o.listen(logsync.New(logsync.Config{Log: o.log, Table: routing.NewTable(0, root.Hosts)}))
	time.Sleep(10 * time.Second)
	return o
}

func (o *overlay) listen(h transport.Handler) *transport.Endpoint {
	o.sockets++
	addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 2, 0, byte(o.sockets)}), 1)
	endpoint := transport.New(must(o.sim.Listen(addr, netsim.Peer)), transport.Config{Handler: h})
	o.t.Cleanup(func() { endpoint.Close() })
	return endpoint
}

// poller returns that of an attester that has just started.
func (o *overlay) poller() Peers { return logsync.NewPoller(o.listen(nil)) }

// bridge tells one peer of the node's checkpoint, unless that is of a second history, and lets the news spread.
func (o *overlay) bridge(node history.Feed) {
	settle()
	if o.log.Pull(o.t.Context(), node) == nil {
		_ = logsync.Announce(o.t.Context(), o.endpoint, transport.Contact{Addr: peerAddr(0)}, o.log.Size()) // a test may have cut it off
	}
	settle()
}

func newNetworkWithPeers(t *testing.T) *network {
	longtest.Skip(t)
	n := newNetwork(t)
	n.overlay = startOverlay(t, n.root)
	n.overlay.bridge(n.Archive)
	n.up(everyone...)
	return n
}

// wantOneHistory fails if the node has a checkpoint that contradicts the first history, or if an attester has saved
// anything past the pin but that history's checkpoint.
func (n *network) wantOneHistory() {
	n.t.Helper()
	if err := n.overlay.log.Pull(n.t.Context(), n.Archive); errors.Is(err, history.ErrConflict) {
		n.t.Fatal(err)
	}
	for i, d := range n.disks {
		if h := must(load(d)).History; h.Size() > n.root.Anchor().Size() && !h.Equal(n.overlay.log.Anchor().Frontier()) {
			n.t.Fatalf("attester %d has %d blocks of a second history", i, h.Size())
		}
	}
}
