//go:build open

package bridge_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
)

// One peer of each host signs for everything while the other is busy, and dies with no offer open.
func TestNothingIsSettledOnSignersThatHaveDiedUnnoticed(t *testing.T) {
	const hosts, blocks = 6, 20
	var killed atomic.Bool
	busy := func(_ context.Context, peer int) (transport.Response, bool) {
		return admit.Busy(), peer%2 == 1 && !killed.Load()
	}
	simulate(t, layout{peers: 2 * hosts, perHost: 2, blocks: blocks, blockScale: 0.03, onOffer: busy}, func(t *testing.T, n *network) {
		r := n.bridge(bridge.Config{To: blocks})
		for block := range uint64(blocks) {
			r.until(t, block+1, time.Minute)
		}
		for host := range hosts {
			n.stopPeer(2 * host)
		}
		r.mu.Lock()
		clear(r.receipts)
		r.mu.Unlock()
		killed.Store(true)
		n.await([]*run{r}, 5*time.Minute)
		n.wantHosts("receipts of live peers", r.receipts, n.all(), item.Quorum)
	})
}
