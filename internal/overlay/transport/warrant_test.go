package transport_test

import (
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// A carrier knows a call of its victim's, and can have replies sent under that call.
func TestAClientEchoesFewRepliesThatItHasNotAskedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := netsim.New(link(1000, netsim.Path{Delay: roundTrip / 2}), 1)
		e, liar := start(t, n, clientAddr, transport.Config{}, nil), must(n.Listen(serverAddr, netsim.Peer))
		defer liar.Close()
		warrant := e.Warrant(nil)
		e.ExpectStrays(warrant)
		for _, call := range []uint64{warrant.Call + 1, warrant.Call} {
			for range 100 {
				must(liar.WriteToUDPAddrPort(append(binary.BigEndian.AppendUint64([]byte{0x24}, call), content(70)...), clientAddr))
			}
			if time.Sleep(time.Second); liar.Stats().ArrivedPackets != 4*(warrant.Call+1-call) {
				t.Errorf("%d were echoed", liar.Stats().ArrivedPackets)
			}
		}
	})
}
