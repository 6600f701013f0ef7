package peer_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/logsync"
	"github.com/larchain/tracewell/internal/overlay/membership"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/storage/store"
)

// FuzzRequests has a stranger send a whole peer a list of requests, and answer
// every call that comes back with one reply. The peer must keep what it holds.
func FuzzRequests(f *testing.F) {
	var script []byte
	for _, request := range [][]byte{
		wire.Ping{From: transport.Contact{ID: 1}}.Encode(),
		wire.Nearest{Count: 9}.Encode(),
		wire.Slice{}.Encode(),
		wire.Read{Key: item.BundleKey(1), Known: 2, To: 5}.Encode(),
		wire.Blobs{{1}}.Encode(),
		holdings.SummaryRequest{Below: 5}.Append(nil),
		holdings.Nudge{From: 1, Shards: []item.Shard{0, 1}}.Append(nil),
		holdings.Pull{Kind: item.Bundle, Blocks: []store.Range{{To: 9}}}.Append(nil),
		{byte(holdings.TypeList), 0, byte(item.Locator), 0, 9},
		{byte(admit.TypePull), byte(item.Bundle), 1},
		append([]byte{byte(admit.TypeOffer)}, make([]byte, 33+len(transport.Invitation{}))...),
	} {
		script = codec.AppendBytes(script, request)
	}
	for _, kind := range slices.Concat(logsync.Types, membership.Types) {
		script = codec.AppendBytes(script, []byte{byte(kind), 99, 1})
	}
	f.Add(script, []byte{0})
	f.Fuzz(func(t *testing.T, script, reply []byte) {
		synctest.Test(t, func(t *testing.T) {
			n := peertest.New(t, peertest.Options{Seed: 1, Peers: 5, Blocks: 2})
			stranger := transport.New(n.Socket(), transport.Config{Handler: transport.HandlerFunc(
				func(context.Context, transport.Request) transport.Response { return transport.Response{Body: reply} })})
			defer stranger.Close()
			target := n.Nodes[0]
			before := target.Peer.Stats().Store
			for r := codec.NewReader(script); r.Len() > 0; {
				_, _ = stranger.Do(t.Context(), target.Contact, transport.Ask{Body: r.Bytes()})
			}
			time.Sleep(time.Second)
			if after := target.Peer.Stats().Store; after.Bundles != before.Bundles || after.Locators != before.Locators {
				t.Errorf("the store went from %+v to %+v", before, after)
			}
		})
	})
}
