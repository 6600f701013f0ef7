package remote_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/ethereum"
	. "github.com/larchain/tracewell/internal/ethereum/ethereumtest" //nolint:revive // its words are these tests'
	"github.com/larchain/tracewell/internal/ethereum/remote"
	"github.com/larchain/tracewell/internal/proof/history"
)

// The answers of a real geth are tested in test/ethereum. These are those of other nodes.
func TestWhatANodeCallsFinal(t *testing.T) {
	genesis := Genesis(true)
	rules := Must(ethereum.NewRules(genesis.Config, genesis.ToBlock().Header()))
	block := func(number int) string {
		return fmt.Sprintf(`"result":{"number":"%#x","timestamp":"0x9","hash":"%v"}`, number, rules.Genesis().Hash())
	}
	refusal := func(code int) string { return fmt.Sprintf(`"error":{"code":%d,"message":"no"}`, code) }
	for _, c := range []struct {
		asked, answer string
		depth         *uint64
		final         uint64
		want          string
		conflict      bool
	}{
		{final: 32},
		{depth: new(uint64(5)), final: 45},
		{depth: new(uint64(51))},
		{asked: "eth_config", answer: refusal(-32004), final: 32},
		{asked: "eth_config", answer: `"result":{"current":null}`, final: 32},
		{asked: "eth_config", answer: refusal(-32005), want: "its config"},
		{asked: "eth_config", answer: `"result":{"current":{"forkId":"0x01020304"}}`, want: "other forks", conflict: true},
		{asked: "finalized", answer: `"result":null`, want: "give --depth"},
		{asked: "0x0", answer: `"result":{"number":"0x0"}`, want: "the node's block 0", conflict: true},
	} {
		answers := map[string]string{"0x0": block(0), "finalized": block(32), "latest": block(50), "eth_config": refusal(-32601), c.asked: c.answer}
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var call struct {
				ID     int
				Method string
				Params []any
			}
			Must(0, json.NewDecoder(r.Body).Decode(&call))
			fmt.Fprintf(w, `{"jsonrpc":"2.0","id":%d,%s}`, call.ID, answers[append(call.Params, call.Method)[0].(string)])
		}))
		node := Must(remote.New(server.URL+"/secret-key", rules, c.depth))
		final, err := node.Final(t.Context())
		if final != c.final || (err == nil) != (c.want == "") || !strings.Contains(fmt.Sprint(err), c.want) || errors.Is(err, history.ErrConflict) != c.conflict {
			t.Errorf("%+v gives %d, %v", c, final, err)
		}
		if _, err := node.FinalHash(t.Context(), c.final+1); err == nil {
			t.Errorf("%+v gives the hash of a block that is not final", c)
		}
		server.Close()
		if _, err := node.Final(t.Context()); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("a node that is down gives %v", err)
		}
	}
}
