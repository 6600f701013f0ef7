package gateway_test

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/larchain/tracewell/internal/api/gateway"
	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/client/light/lighttest"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/node/archive"
)

func TestUnknownHashesNearADeadPeerFailNoOtherEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sim := netsim.New(netsim.LAN(), 1)
		n, err := lighttest.Start(archive.Config{Seed: 1, Blocks: 10, BlockScale: 0.01, StateScale: 0.01}, lighttest.Simulated(sim, 12))
		must(t, err)
		defer n.Close()
		client, _ := n.NewClient(sim)
		defer client.Close()
		n.Peers[7].Stop()
		var calls []string
		for i := range byte(70) {
			calls = append(calls, fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":"eth_getTransactionReceipt","params":["%v"]}`, larchain.Hash{i, 1}))
		}
		calls = append(calls, blockCall(5))
		answers := askBatch(t, gateway.New(gateway.Config{Backend: query.Cached(client)}), calls)
		for i, a := range answers[:len(calls)-1] {
			if a.String() != "null" {
				t.Errorf("unknown hash %d is not proved absent: %v", i, a)
			}
		}
		if last := answers[len(calls)-1]; last.Error != nil {
			t.Error(last.Error)
		}
	})
}

func TestHundredsOfUnknownHashesNearADeadPeerFailNoOtherEntry(t *testing.T) {
	longtest.Skip(t)
	synctest.Test(t, func(t *testing.T) {
		sim := netsim.New(netsim.LAN(), 1)
		n, err := lighttest.Start(archive.Config{Seed: 1, Blocks: 10, BlockScale: 0.01, StateScale: 0.01}, lighttest.Simulated(sim, 12))
		must(t, err)
		defer n.Close()
		client, _ := n.NewClient(sim)
		defer client.Close()
		n.Peers[7].Stop()
		var calls []string
		for i := range 500 {
			calls = append(calls, fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":"eth_getTransactionReceipt","params":["%v"]}`, larchain.Hash{byte(i), byte(i >> 8), 1}))
		}
		answers := askBatch(t, gateway.New(gateway.Config{Backend: query.Cached(client)}), append(calls, blockCall(5)))
		if last := answers[len(calls)]; last.Error != nil {
			t.Error(last.Error)
		}
	})
}
