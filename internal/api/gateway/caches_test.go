package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/larchain/tracewell/internal/api/gateway"
	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/client/light/lighttest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/node/archive"
)

func TestEveryAnswerHasTheNetworksOwnChainID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sim, chain := netsim.New(netsim.WAN{Seed: 1}, 1), lighttest.SmallChain
		chain.OwnChainID = true
		n, err := lighttest.Start(chain, lighttest.Simulated(sim, 12))
		must(t, err)
		defer n.Close()
		// It stores and returns CHAINID.
		tx := &larchain.Transaction{From: n.Archive.Funded()[0], Gas: 200_000, Input: []byte{0x46, 0x5f, 0x55, 0x46, 0x5f, 0x52, 0x60, 0x20, 0x5f, 0xf3}}
		must(t, n.Archive.Send(tx))
		block := n.Archive.Tip()
		must(t, n.Archive.Mine(archive.Depth))
		synctest.Wait()
		must(t, n.Publish())
		client, _ := n.NewClient(sim)
		defer client.Close()
		id := n.Root.ChainID
		if id == larchain.DefaultChainID {
			t.Fatal("the network has the default ID")
		}
		word := fmt.Sprintf("%064x", id)
		for call, want := range map[string]string{
			`eth_chainId`: fmt.Sprintf(`"%#x"`, id),
			`net_version`: fmt.Sprintf(`"%d"`, id),
			fmt.Sprintf(`eth_getTransactionByHash "%v"`, tx.Hash()):                               fmt.Sprintf(`"chainId":"%#x"`, id),
			fmt.Sprintf(`debug_traceTransaction "%v",{"tracer":"callTracer"}`, tx.Hash()):         word,
			fmt.Sprintf(`eth_call {"data":"%#x"},"%#x"`, tx.Input, block):                         word,
			fmt.Sprintf(`eth_getStorageAt "%v","0x0","%#x"`, vm.CreateAddress(tx.From, 0), block): word,
		} {
			for _, backend := range []query.Backend{query.Cached(client), n.Archive} {
				got := ask(t, gateway.New(gateway.Config{Backend: backend}), call)
				if !strings.Contains(got.String(), want) {
					t.Errorf("%s from %T = %v, want %s", call, backend, got, want)
				}
			}
		}
	})
}
