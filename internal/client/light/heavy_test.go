package light_test

import (
	"context"
	"errors"
	"testing"

	"net/netip"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/client/light"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/larchain/vm/vmtest"
	"github.com/larchain/tracewell/internal/overlay/fetch"
)

// heavyBlock publishes a block that its holders will not replay for a reader, and returns its number.
func (w world) heavyBlock(t *testing.T) uint64 {
	from := w.Archive.Funded()[0]
	sender, err := query.Ask(t.Context(), w.Archive, query.Question{Block: larchain.Quantity(w.Archive.Tip()), Address: from})
	must(t, err)
	hashing := vmtest.Asm(vm.JUMPDEST, 0x4000, 0, vm.KECCAK256, vm.POP, 0, vm.JUMP)
	tx := &larchain.Transaction{From: from, Nonce: sender.Account.Nonce, Gas: 18_000_000, Input: hashing}
	must(t, errors.Join(w.Archive.Send(tx), w.Archive.Mine(131), w.Publish()))
	at, err := w.Archive.Locate(t.Context(), tx.Hash())
	must(t, err)
	return at.Block
}

// observed returns one more client, at an address of its own.
func (w world) observed(t *testing.T, addr string, o fetch.Observer) *light.Client {
	conn, err := w.sim.Listen(netip.MustParseAddrPort(addr), netsim.Client)
	must(t, err)
	return light.New(light.Config{Root: w.Root, Conn: conn, Observer: o})
}

// An onCheck is told of each part just before it is checked.
type onCheck struct {
	*banList
	do func(fetch.Consumption)
}

func (o onCheck) Consumed(_ context.Context, c fetch.Consumption) { o.do(c) }

func TestAReplayEndsWithItsContextAndBlamesNobody(t *testing.T) {
	longtest.Skip(t)
	onWAN(t, func(t *testing.T, w world) {
		number := w.heavyBlock(t)
		block, err := w.Archive.Replay(t.Context(), number, 0)
		must(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		bans := new(banList)
		client := w.observed(t, "127.9.1.1:1", onCheck{bans, func(c fetch.Consumption) {
			if c.Index == len(block.TxHashes) {
				cancel()
			}
		}})
		defer client.Close()
		if _, err := client.Replay(ctx, number, query.AllTransactions); !errors.Is(err, context.Canceled) {
			t.Errorf("a replay that was cancelled as its last transaction began: %v", err)
		}
		for id := range bans.Range {
			t.Errorf("peer %v is banned", id)
		}
		start, err := client.Replay(t.Context(), 4, 2)
		must(t, err)
		if _, err := start.Complete(ctx); !errors.Is(err, context.Canceled) {
			t.Errorf("completing a block after that: %v", err)
		}
	})
}
