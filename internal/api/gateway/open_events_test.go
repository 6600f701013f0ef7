//go:build open

package gateway_test

import (
	"strings"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/api/gateway"
	"github.com/larchain/tracewell/internal/base/budget"
)

// web3.js fetches the past up to "latest", which at the node is not final yet.
func TestTheNodeDoesNotRepeatLogsThatASubscriberHasFetched(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		site := listen(t, p.full)
		defer site.stop()
		const filter = `{"fromBlock":"0x3",` + transfers + `}`
		s := site.open(t, 1)
		id, fetched := s.ask(`eth_subscribe "logs",`+filter).String(), s.ask("eth_getLogs "+filter).String()
		must(t, p.Archive.Mine(2))
		for range 5 {
			time.Sleep(time.Second)
			s.ask("eth_chainId")
		}
		if len(s.events[id]) > 0 && strings.Contains(fetched, s.events[id][0]) {
			t.Error("a log came twice")
		}
	})
}

func TestABatchThatGetsNoMemoryKeepsItsSocket(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		shared := budget.New(2, 208<<20)
		site := listen(t, gateway.New(gateway.Config{Backend: p.Archive, Budget: shared}))
		defer site.stop()
		s := site.open(t, 1)
		for shared.Load().Held < 160<<20 {
			_, other := shared.Start(t.Context(), "other", time.Now().Add(time.Hour))
			defer other.End()
			must(t, other.Take(1<<20))
		}
		go func() {
			_ = s.Write(t.Context(), 1, []byte(`[{"jsonrpc":"2.0","id":7,"method":"eth_syncing","params":[`+strings.Repeat(" ", 1<<20)+`]}]`))
		}()
		s.next()
	})
}
