//go:build open

package repair_test

import (
	"context"
	"net/netip"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer/peertest"
)

func TestPeersThatRelayEveryReadAreReplaced(t *testing.T) {
	mustReplace(t, 8, func(t *testing.T, n *peertest.Network) pretence {
		holders, relay := n.Sweep(), transport.New(n.Socket(), transport.Config{})
		t.Cleanup(func() { relay.Close() })
		return func(ctx context.Context, q wire.Read, req transport.Request) []byte {
			for _, holder := range holders[q.Key] {
				if reply, err := relay.Do(ctx, holder.Contact, transport.Ask{Body: req.Body}); err == nil {
					return reply.Body
				}
			}
			return wire.Answer{Status: wire.StatusNotHere}.Encode()
		}
	})
}

func TestPeersThatServeOnlyPeersAreReplaced(t *testing.T) {
	mustReplace(t, 8, func(_ *testing.T, n *peertest.Network) pretence {
		var hosts []netip.Addr
		for _, node := range n.Nodes {
			hosts = append(hosts, node.Contact.Addr.Addr())
		}
		return func(_ context.Context, _ wire.Read, req transport.Request) []byte {
			if slices.Contains(hosts, req.From.Addr()) {
				return nil
			}
			return wire.Answer{Status: wire.StatusNotHere}.Encode()
		}
	})
}
