package gateway_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/api/gateway"
	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/client/light/lighttest"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/larchain/vm/vmtest"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/node/archive/heavy"
)

// slowHolders gives peers 10 Mbit/s and a client 50, 100 ms apart.
type slowHolders struct{}

func (slowHolders) AccessOf(_ netip.AddrPort, role netsim.Role) netsim.Access {
	if role == netsim.Client {
		return netsim.Access{Up: 10 * netsim.Mbit, Down: 50 * netsim.Mbit, Queue: 100 * time.Millisecond}
	}
	return netsim.Access{Up: 10 * netsim.Mbit, Down: 10 * netsim.Mbit, Queue: 100 * time.Millisecond}
}

func (slowHolders) Between(_, _ netip.AddrPort) netsim.Path {
	return netsim.Path{Delay: 50 * time.Millisecond, Loss: 0.003}
}

// burnTo returns code for an offset, which loops until only so much gas is left.
func burnTo(offset, left int) []byte {
	return vmtest.Asm(vm.JUMPDEST, left, vm.GAS, vm.GT, offset, vm.JUMPI)
}

// Each of these blocks would take one holder over 9 s to send, and the gateway's timeout is 7.5 s.
func TestTheLargestBlocksComeFromSeveralHoldersAtOnce(t *testing.T) {
	longtest.Skip(t)
	synctest.Test(t, func(t *testing.T) {
		sim := netsim.New(slowHolders{}, 1)
		n, err := lighttest.Start(archive.Config{Seed: 1, Blocks: 1, BlockScale: 0.1, StateScale: 0.01}, lighttest.Simulated(sim, 8))
		must(t, err)
		defer n.Close()
		miner := heavy.Miner{Archive: n.Archive}
		loads, err := miner.Contracts(500)
		must(t, err)
		// Ten transactions load 50 contracts each, and then spend all of their gas.
		var full [][]byte
		for some := range slices.Chunk(loads, len(loads)/10) {
			full = append(full, vmtest.Asm(some, vm.INVALID))
		}
		// The ledger's own transactions take some of the last hundredth.
		full[9] = vmtest.Asm(loads[len(loads)/10*9:], burnTo(len(loads)/10, 2_000_000))
		last := map[string]*larchain.Transaction{}
		last["one transaction loads 500 contracts"], err = miner.Mine(loads)
		must(t, err)
		last["ten load them, and fill the block with gas"], err = miner.Mine(full...)
		must(t, err)
		if b, err := n.Archive.Replay(t.Context(), n.Archive.Tip(), 0); err != nil || b.Header.GasUsed < larchain.MaxBlockGas/100*99 {
			t.Fatalf("the full block: %+v, %v", b.Header, err)
		}
		must(t, n.Archive.Mine(archive.Depth))
		must(t, n.Publish())
		for name, tx := range last {
			client, conn := n.NewClient(sim)
			call, start := fmt.Sprintf(`debug_traceTransaction "%v",{"tracer":"callTracer"}`, tx.Hash()), time.Now()
			got := ask(t, gateway.New(gateway.Config{Backend: query.Cached(client)}), call)
			t.Logf("%s: %v, %.1f MB", name, time.Since(start), float64(conn.Stats().ReceivedBytes)/1e6)
			if want := ask(t, gateway.New(gateway.Config{Backend: n.Archive}), call); got.Error != nil || got.String() != want.String() {
				t.Errorf("%s: got %.200v", name, got)
			}
			must(t, client.Close())
			time.Sleep(time.Minute) // for the holders' queues to empty
		}
	})
}
