package ethereum_test

import (
	"bytes"
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/client/light"
	rules "github.com/larchain/tracewell/internal/ethereum"
	. "github.com/larchain/tracewell/internal/ethereum/ethereumtest" //nolint:revive // its words are these tests'
	"github.com/larchain/tracewell/internal/ethereum/execution"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// copyOfNode returns the first blocks of a running node, up to the last of 50 that have 200 transactions, and those.
func copyOfNode() (n *Node, full []*types.Block) {
	genesis, _, err := rules.LoadGenesis(os.Getenv("ETHEREUM_GENESIS"))
	n, node := NewNode(Must(genesis, err)), Must(rpc.Dial(os.Getenv("ETHEREUM_NODE")))
	defer node.Close()
	for number := 1; len(full) < 50; number++ {
		var raw hexutil.Bytes
		block := new(types.Block)
		Must(0, node.Call(&raw, "debug_getRawBlock", hex(number)))
		Must(0, rlp.DecodeBytes(raw, block))
		if n.Add(block); len(block.Transactions()) == 200 {
			full = append(full, block)
		}
	}
	return n, full
}

// TestTracesOnASimulatedWAN stores a node's blocks on 24 peers around the world, and logs what eight clients download and wait. Time passes only on the lines.
//
//	ETHEREUM_GENESIS=genesis.json ETHEREUM_NODE=http://127.0.0.1:8545 go test ./ethereum -v -run WAN
func TestTracesOnASimulatedWAN(t *testing.T) {
	if os.Getenv("ETHEREUM_GENESIS") == "" {
		t.Skip("ETHEREUM_GENESIS names no file")
	}
	n, full := copyOfNode()
	defer n.Close()
	feed, c, want := n.Feed(), execution.New(n.Rules), map[*types.Block][]json.RawMessage{}
	for _, block := range full {
		want[block] = n.Traces(block.Hash(), calls)
	}
	synctest.Test(t, func(t *testing.T) {
		sim, root := netsim.New(netsim.WAN{Seed: 1}, 1), feed.Root(4)
		address := func(host byte) netip.AddrPort {
			return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, host, 0, 1}), 1000)
		}
		root.Hosts, root.Bootstrap = history.ByAddress, []string{address(1).String(), address(2).String()}
		for host := range byte(24) {
			conn := Must(sim.Listen(address(1+host), netsim.Peer))
			defer Must(peer.Start(peer.Config{Root: root, Conn: conn, FS: disktest.NewMem(), Capacity: 1 << 30, Verifier: c.Holder()})).Close()
		}
		time.Sleep(30 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		Must(0, Must(bridge.Open(bridge.Config{
			Root: root, Conn: Must(sim.Listen(address(100), netsim.Peer)), FS: disktest.NewMem(),
			Sources: []bridge.Node{{Source: feed}}, Verifier: c.Holder(), To: uint64(len(n.Blocks) - 1),
		})).Run(ctx))
		time.Sleep(3 * time.Minute)

		var kB, ms []float64
		random, tracer := rand.New(rand.NewPCG(1, 2)), Must(c.Tracer([]byte(calls)))
		for host := range byte(8) {
			conn := Must(sim.Listen(address(101+host), netsim.Client))
			client := light.New(light.Config{Root: root, Conn: conn})
			defer client.Close()
			for i := range 55 {
				block, index := full[random.IntN(len(full))], random.IntN(200)
				before, began := conn.Stats().ReceivedBytes, time.Now()
				found := Must(query.FindWithin(ctx, time.Minute, client, query.ByHash(chain.Hash(block.Transactions()[index].Hash()))))
				took := time.Since(began)
				var got bytes.Buffer
				if Must(0, found.WriteTrace(ctx, &got, tracer)); !bytes.Equal(got.Bytes(), want[block][index]) {
					t.Fatalf("%d:%d has another trace than the node's", block.Number(), index)
				}
				if time.Sleep(time.Second); i >= 5 { // a client that has traced before
					kB, ms = append(kB, float64(conn.Stats().ReceivedBytes-before)/1e3), append(ms, took.Seconds()*1e3)
				}
			}
		}
		t.Logf("mean, p50 and p99 of %d traces: %.0f kB, %.0f ms", len(kB), summary(kB), summary(ms))
	})
}

// summary returns the mean, the median and the 99th percentile.
func summary(values []float64) [3]float64 {
	slices.Sort(values)
	sum := 0.0
	for _, v := range values {
		sum += v
	}
	return [3]float64{sum / float64(len(values)), values[len(values)/2], values[len(values)*99/100]}
}
