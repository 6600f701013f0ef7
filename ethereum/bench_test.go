package ethereum_test

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"net/netip"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/rpc"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/chains"
	"github.com/larchain/tracewell/internal/client/light"
	. "github.com/larchain/tracewell/internal/ethereum/ethereumtest" //nolint:revive // its words are these tests'
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// A countingConn counts the bytes that it receives, with their IP and UDP headers.
type countingConn struct {
	transport.Conn
	received atomic.Int64
}

func (c *countingConn) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	n, from, err := c.Conn.ReadFromUDPAddrPort(b)
	c.received.Add(int64(n) + 28)
	return n, from, err
}

// BenchmarkTraceBesideTheNode traces by hash, through a running network and through its archive node in turn, and compares the two.
// It draws from the blocks that have 190 to 210 transactions. The client keeps no blocks.
//
//	TRACEWELL_ROOT=devnet/root.json ETHEREUM_NODE=http://127.0.0.1:8545 go test ./ethereum -run '^$' -bench . -benchtime 500x
func BenchmarkTraceBesideTheNode(b *testing.B) {
	if os.Getenv("ETHEREUM_NODE") == "" {
		b.Skip("ETHEREUM_NODE names no node")
	}
	ctx, node, conn := b.Context(), Must(rpc.Dial(os.Getenv("ETHEREUM_NODE"))), &countingConn{Conn: Must(transport.Listen("127.0.0.1:0"))}
	defer node.Close()
	client := light.New(light.Config{Root: Must(chains.LoadRoot(os.Getenv("TRACEWELL_ROOT"))), Conn: conn})
	defer client.Close()
	var hashes []chain.Hash
	for number := range Must(client.Newest(ctx)) {
		var block struct{ Transactions []chain.Hash }
		if Must(0, node.Call(&block, "eth_getBlockByNumber", hex(number), false)); len(block.Transactions) >= 190 && len(block.Transactions) <= 210 {
			hashes = append(hashes, block.Transactions...)
		}
	}
	for _, name := range []string{"callTracer", "prestateTracer", "structLogger"} {
		b.Run(name, func(b *testing.B) {
			options := json.RawMessage(`{"tracer":"` + name + `"}`)
			if name == "structLogger" {
				options = json.RawMessage(`{}`)
			}
			tracer, random, samples := Must(client.Chain().Tracer(options)), rand.New(rand.NewPCG(1, 2)), map[string][]float64{}
			for b.Loop() {
				var got bytes.Buffer
				var want json.RawMessage
				hash, before, began := hashes[random.IntN(len(hashes))], conn.received.Load(), time.Now()
				Must(0, Must(query.FindWithin(ctx, time.Minute, client, query.ByHash(hash))).WriteTrace(ctx, &got, tracer))
				ours := time.Since(began)
				Must(0, node.Call(&want, "debug_traceTransaction", hash, options))
				for unit, value := range map[string]float64{
					"ms": ours.Seconds() * 1e3, "node-ms": (time.Since(began) - ours).Seconds() * 1e3, "kB": float64(conn.received.Load()-before) / 1e3,
				} {
					samples[unit] = append(samples[unit], value)
				}
				if !bytes.Equal(got.Bytes(), want) {
					b.Fatalf("%v has another trace than the node's", hash)
				}
			}
			for unit, values := range samples {
				for i, figure := range summary(values) {
					b.ReportMetric(figure, unit+"/"+[]string{"mean", "p50", "p99"}[i])
				}
			}
		})
	}
}
