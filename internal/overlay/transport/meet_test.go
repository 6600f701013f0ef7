package transport_test

import (
	"bytes"
	"encoding/binary"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

func TestAPeerIsMetAgainOnceTheClockIsSetBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client, to := farPair(t, nil, nil)
		client.Meet(to)
		time.Sleep(time.Second)
		if client.SetClockBack(to.Addr, 24*time.Hour); client.Met(to.Addr) {
			t.Error("it counts on a token that may be of any age")
		}
		client.Meet(to)
		if time.Sleep(time.Second); !client.Met(to.Addr) {
			t.Error("it has no new token")
		}
	})
}

// A reply that crosses its caller's done may be echoed late, but only by one who has seen it.
func TestAGuessedLateEchoRenewsNoAllowance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := netsim.New(netsim.LAN(), 1)
		server := start(t, n, serverAddr, transport.Config{Handler: transport.HandlerFunc(serveContent)}, nil)
		conn := must(n.Listen(clientAddr, netsim.Peer))
		var ask atomic.Pointer[[]byte]
		client := transport.New(tapped{conn, func(b []byte) []byte {
			if b[0]&0xf == 1 {
				ask.Store(&b)
			}
			return b
		}}, transport.Config{})
		defer client.Close()
		for range 2 {
			fetchAndCompare(t, client, transport.Contact{ID: server.ID(), Addr: serverAddr}, 1<<20)
		}
		before := server.Stats()
		for call := range uint64(50) {
			forged := bytes.Clone(*ask.Load())
			binary.BigEndian.PutUint64(forged[1:], call)
			must(conn.WriteToUDPAddrPort(forged, serverAddr))
			for _, guess := range []byte{0, 0, 1, 1} {
				time.Sleep(100 * time.Millisecond)
				must(conn.WriteToUDPAddrPort(append(append([]byte{forged[0] + 2}, forged[1:9]...), bytes.Repeat([]byte{guess}, 20)...), serverAddr))
			}
		}
		after := server.Stats()
		if in, out := after.Received-before.Received, after.Sent-before.Sent; out > 3*in+256<<10 || out < 200<<10 {
			t.Errorf("%d bytes drew %d", in, out)
		}
	})
}
