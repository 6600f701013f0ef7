package remote_test

import (
	"cmp"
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

var (
	genesis = Genesis(true)
	rules   = Must(ethereum.NewRules(genesis.Config, genesis.ToBlock().Header()))
)

func block(number int) string {
	return fmt.Sprintf(`"result":{"number":"%#x","timestamp":"0x9","hash":"%v"}`, number, rules.Genesis().Hash())
}

func refusal(code int) string { return fmt.Sprintf(`"error":{"code":%d,"message":"no"}`, code) }

// serve answers a call by its first parameter, or else by its method.
func serve(answers map[string]string) *httptest.Server {
	return httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var call struct {
			ID     int
			Method string
			Params []any
		}
		Must(0, json.NewDecoder(r.Body).Decode(&call))
		fmt.Fprintf(w, `{"jsonrpc":"2.0","id":%d,%s}`, call.ID, cmp.Or(answers[append(call.Params, call.Method)[0].(string)], refusal(-32601)))
	}))
}

// The answers of a real geth are tested in test/ethereum. These are those of other nodes.
func TestWhatANodeCallsFinal(t *testing.T) {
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
		{asked: "eth_config", answer: refusal(-32603), want: "its config"},
		{asked: "eth_config", answer: `"result":{"current":{"forkId":"0x01020304"}}`, want: "other forks", conflict: true},
		{asked: "finalized", answer: `"result":null`, want: "give --depth"},
		{asked: "0x0", answer: `"result":{"number":"0x0"}`, want: "has no hash"},
		{asked: "0x0", answer: `"result":{"number":"0x0","hash":"0x` + strings.Repeat("1", 64) + `"}`, want: "the node's block 0", conflict: true},
	} {
		answers := map[string]string{"0x0": block(0), "finalized": block(32), "latest": block(50), "eth_config": refusal(-32601), c.asked: c.answer}
		server := serve(answers)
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

func TestAfterPragueNoBlockIsSignedByANodeThatCouldHideAFork(t *testing.T) {
	for _, answer := range []string{refusal(-32601), `"result":{"current":null}`} {
		for pragueTime, signs := range map[uint64]bool{9: false, 10: true} {
			config := *genesis.Config
			config.PragueTime, config.OsakaTime, config.BPO1Time, config.BPO2Time, config.AmsterdamTime = &pragueTime, nil, nil, nil, nil
			server := serve(map[string]string{"0x0": block(0), "0x20": block(32), "finalized": block(32), "eth_config": answer})
			defer server.Close()
			node := Must(remote.New(server.URL, Must(ethereum.NewRules(&config, rules.Genesis())), nil))
			if final, err := node.Final(t.Context()); final != 32 || err != nil {
				t.Errorf("a follower is given %d, %v", final, err)
			}
			if _, err := node.FinalHash(t.Context(), 32); signs && err != nil || !signs && !strings.Contains(fmt.Sprint(err), "eth_config") {
				t.Errorf("with Prague at time %d and %s, an attester is given %v", pragueTime, answer, err)
			}
		}
	}
}
