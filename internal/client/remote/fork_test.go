package remote_test

import (
	"fmt"
	"testing"

	"github.com/larchain/tracewell/internal/client/light/lighttest"
	"github.com/larchain/tracewell/internal/larchain"
)

func TestASecondSignedHistoryIsRefused(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		fork := newWorld(t, lighttest.SmallChain)
		must(t, fork.Archive.Send(&larchain.Transaction{From: fork.Archive.Funded()[0], Gas: 100_000}))
		pinned := w.Archive.Final()
		blocks := int(fork.Archive.Tip()-pinned) + 1
		w.grow(blocks + 1)
		fork.grow(blocks + 40)
		last := w.Archive.Final()
		first, second := w.gateway(w.Root), fork.gateway(w.Root)
		balance := fmt.Sprintf(`eth_getBalance "%v","%#x"`, larchain.Address{1}, last)
		logs := fmt.Sprintf(`eth_getLogs {"fromBlock":"%#x","toBlock":"%#[1]x"}`, last)
		listed := fmt.Sprintf(`tracewell_getHistory "%v","%#x"`, fork.Archive.Funded()[0], last)
		for _, calls := range [][2]string{{logs, logs}, {listed, listed}, {logs, balance}, {balance, listed}, {"eth_blockNumber", balance}, {"eth_blockNumber", traceOf(last)}, {balance, balance}, {traceOf(last), balance}} {
			front := &fake{Server: first.Server}
			p := newProvider(t, w.Root, front)
			p.want(calls[0], ask(t, first.Server, calls[0]))
			front.Server = second.Server
			for _, call := range []string{calls[1], traceOf(fork.Archive.Final()), "eth_blockNumber", logs, listed} {
				p.want(call, "-32002 conflicting_checkpoints")
			}
			p.want(traceOf(pinned), w.truth(traceOf(pinned)))
		}
	})
}
