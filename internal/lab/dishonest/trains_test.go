package dishonest

import (
	"net/netip"
	"testing"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/history"
)

// A few liars that sent each piece alone would cost a lab's machine a sixth of its sends.
func TestLiarsSendTrainsWhole(t *testing.T) {
	for _, b := range []workload.Behaviour{workload.Drip, workload.Sly, workload.Misroute, workload.Clog} {
		conn, err := netsim.New(netsim.LAN(), 1).Listen(plan.BridgeAddr(), netsim.Peer)
		if err != nil {
			t.Fatal(err)
		}
		config := peer.Config{Root: &history.Root{ShardBits: shardBits}, Conn: conn}
		Infect(&config, Config{Behaviour: b, Dead: plan.DeadAddr}).SetLying(true)
		w, ok := config.Conn.(transport.TrainWriter)
		if !ok || !w.WriteTrain(make([]byte, 300), 100, netip.MustParseAddrPort("10.1.0.1:1")) || conn.Stats().SentPackets != 3 {
			t.Errorf("%v: the train was not sent", b)
		}
		config.Conn.Close()
	}
}
