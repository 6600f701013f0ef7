//go:build open

package census_test

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/replica/census"
)

// The holder's answers keep its router open to the machine that checks.
func TestFrequentChecksNoticeAClosedPort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var socket *netsim.Conn
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 5, ShardBits: 2, Blocks: 8, Configure: func(node *peertest.Node, cfg *peer.Config) {
			if cfg.Wrap = namingNoDialers; node.Index == 4 {
				socket = cfg.Conn.(*netsim.Conn)
			}
		}})
		time.Sleep(5 * time.Minute)
		conn := n.Socket()
		taker := takerOn(t, n, conn)
		socket.BehindRouter()
		_, _ = socket.WriteToUDPAddrPort([]byte{0}, netip.MustParseAddrPort(conn.LocalAddr().String())) // as it answered the last check
		for range 15 {
			time.Sleep(time.Minute)
			if c, err := taker.Check(t.Context(), census.Limits{NoIndex: true}); err != nil || len(c.Problems) > 0 {
				return
			}
		}
		t.Error("a check in each minute has passed for 15 minutes")
	})
}
