package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/api/gateway"
	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/client/light"
	"github.com/larchain/tracewell/internal/client/light/lighttest"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/node/archive/heavy"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// A burstyConn hands over what has come at gaps of up to 30 ms, as radio links and shapers do.
type burstyConn struct {
	transport.Conn
	opened time.Time
	random *rand.Rand
}

func (c *burstyConn) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	n, from, err := c.Conn.ReadFromUDPAddrPort(b)
	if time.Now().After(c.opened) {
		time.Sleep(time.Duration(c.random.IntN(30)) * time.Millisecond)
		c.opened = time.Now()
	}
	return n, from, err
}

// In one timeout, the line has time for 11 of the blocks.
func TestOfLargeBlocksThatShareALineSomeCome(t *testing.T) {
	longtest.Skip(t)
	for seed := range uint64(7) {
		callers, apart, least := 24, time.Duration(0), int32(2)
		if seed >= 3 {
			callers, apart, least = 80, 300*time.Millisecond, 18
		}
		synctest.Test(t, func(t *testing.T) {
			sim := netsim.New(netsim.Uniform{
				Access: netsim.Access{Up: 100 * netsim.Mbit, Down: 10 * netsim.Mbit, Queue: 200 * time.Millisecond}, Path: netsim.Path{Delay: 10 * time.Millisecond},
			}, seed)
			n, err := lighttest.Start(archive.Config{Seed: 1, Blocks: 1, BlockScale: 0.01, StateScale: 0.01}, lighttest.Simulated(sim, 8))
			must(t, err)
			defer n.Close()
			miner, random := heavy.Miner{Archive: n.Archive}, rand.NewChaCha8([32]byte{byte(seed)})
			var calls []string
			for range callers {
				codes := make([][]byte, 17)
				for i := range codes {
					codes[i] = make([]byte, 48_000) // it stops at once
					_, _ = random.Read(codes[i][1:])
				}
				tx, err := miner.Mine(codes...)
				must(t, err)
				calls = append(calls, fmt.Sprintf(`eth_getTransactionReceipt "%v"`, tx.Hash()))
			}
			must(t, n.Archive.Mine(archive.Depth))
			must(t, n.Publish())
			socket, err := sim.Listen(netip.MustParseAddrPort("127.9.0.1:1"), netsim.Client)
			must(t, err)
			var conn transport.Conn = socket
			if seed >= 5 {
				conn = &burstyConn{Conn: socket, random: rand.New(random)}
			}
			client := light.New(light.Config{Root: n.Root, Conn: conn})
			defer client.Close()
			h := gateway.New(gateway.Config{Backend: query.Cached(client)})
			var answered atomic.Int32
			var all sync.WaitGroup
			for _, call := range calls {
				all.Go(func() {
					if ask(t, h, call).Error == nil {
						answered.Add(1)
					}
				})
				time.Sleep(apart)
			}
			time.Sleep(3 * time.Second)
			start := time.Now()
			light, took := ask(t, h, `eth_getBlockReceipts "0x5"`), time.Since(start)
			all.Wait()
			if t.Logf("%d were answered, and a light request took %v", answered.Load(), took); answered.Load() < least || light.Error != nil || took > 1500*time.Millisecond {
				t.Errorf("want %d, and 1.5 s; its error is %v", least, light.Error)
			}
		})
	}
}
