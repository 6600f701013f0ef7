package peer_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer/peertest"
)

func TestPlacesAndUplinksOutlastARestartOfAllPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 2, Peers: 16, Blocks: 48, BundleSize: 50_000})
		asker := transport.New(n.Socket(), transport.Config{})
		defer asker.Close()
		hints := func() (all []hint.Hint) {
			time.Sleep(2 * time.Minute)
			for _, node := range n.Nodes {
				reply, err := asker.Do(t.Context(), node.Contact, transport.Ask{Body: wire.Ping{}.Encode(), Limit: 1000})
				pong, _ := wire.DecodePong(reply.Body)
				if err != nil || !pong.Hint.Place.Known() {
					t.Fatalf("peer %d has the hint %+v, and the error is %v", node.Index, pong.Hint, err)
				}
				all = append(all, pong.Hint)
			}
			return all
		}
		before, measured := hints(), 0
		n.Kill(n.Nodes...)
		n.Start(n.Nodes...)
		for i, after := range hints() {
			if !after.Place.Agrees(before[i].Place) || after.Uplink == 0 && before[i].Uplink != 0 {
				t.Errorf("peer %d went from %+v to %+v", i, before[i], after)
			}
			if before[i].Uplink != 0 {
				measured++
			}
		}
		if measured == 0 {
			t.Error("no peer had measured its line")
		}
	})
}
