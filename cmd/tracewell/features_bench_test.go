package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchain/tracewell"
	"github.com/larchain/tracewell/internal/api/gateway"
	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/client/light"
	"github.com/larchain/tracewell/internal/client/light/lighttest"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/node/archive/heavy"
)

// BenchmarkFeatures times what people do with a whole block, through each way in: for the ledger's smallest and largest
// of 300, and for one whose transaction makes 8,000 calls. JSON-RPC fetches the block each time. The others read its evidence.
func BenchmarkFeatures(b *testing.B) {
	conns, err := lighttest.Loopback(12)
	checkBench(b, err)
	n, err := lighttest.Start(archive.Config{Seed: 1, Blocks: 300}, conns)
	checkBench(b, err)
	defer n.Close()
	sizes := subjects(b, n.Archive)
	calls, err := (&heavy.Miner{Archive: n.Archive}).Mine(heavy.ManyCalls)
	root, response := filepath.Join(b.TempDir(), "root.json"), filepath.Join(b.TempDir(), "response.json")
	checkBench(b, cmp.Or(err, n.Archive.Mine(archive.Depth), n.Publish(), os.WriteFile(root, n.Root.Marshal(), 0o600)))
	client, err := light.Open(n.Root, b.TempDir())
	checkBench(b, err)
	defer client.Close()
	server := httptest.NewServer(gateway.New(gateway.Config{Backend: client}))
	defer server.Close()

	for _, s := range []subject{sizes[0], sizes[2], {"8000calls", calls.Hash()}} {
		found, err := query.Find(b.Context(), n.Archive, query.ByHash(s.hash))
		checkBench(b, err)
		number := found.Block.Header.Number
		fill := strings.NewReplacer("BLOCK", fmt.Sprintf(`"%#x"`, number), "PARENT", fmt.Sprintf(`"%#x"`, number-1),
			"TX", fmt.Sprintf(`"%v"`, s.hash), "FROM", fmt.Sprintf(`"%v"`, found.Executions()[0].Tx.From))
		evidence, err := result(server.URL, "tracewell_getEvidence", fill.Replace("BLOCK"))
		checkBench(b, cmp.Or(err, os.WriteFile(response, evidence, 0o600)))
		run := func(name string, do func() error) {
			b.Run(fmt.Sprintf("%dtxs-%s/%s", len(found.Block.TxHashes), s.name, name), func(b *testing.B) {
				for b.Loop() {
					checkBench(b, do())
				}
			})
		}
		for _, call := range []string{
			"eth_getBlockByNumber BLOCK,true", "eth_getBlockReceipts BLOCK", "eth_getBalance FROM,PARENT", "trace_transaction TX",
			"trace_block BLOCK", "tracewell_getEvidence BLOCK", "tracewell_explain TX",
		} {
			method, params, _ := strings.Cut(fill.Replace(call), " ")
			run("rpc/"+method, func() error {
				_, err := result(server.URL, method, params)
				return err
			})
		}
		verify := func(args ...string) func() error {
			return func() error {
				return exec.CommandContext(b.Context(), "tracewell", append([]string{"verify", "--root", root, response}, args...)...).Run()
			}
		}
		inGo := func(use func(*tracewell.Trace) error) func() error {
			return func() error {
				trace, err := tracewell.Config{RootJSON: n.Root.Marshal()}.Verify(evidence)
				if err != nil {
					return err
				}
				return use(trace)
			}
		}
		run("cli/readable", verify())
		run("cli/tx", verify("--tx", s.hash.String()))
		run("go/Verify", inGo(func(*tracewell.Trace) error { return nil }))
		run("go/Transactions", inGo(func(t *tracewell.Trace) error {
			_, err := t.Transactions()
			return err
		}))
		for _, name := range []string{"callTracer", "erc7562Tracer", "keccak256PreimageTracer", "trigramTracer"} {
			run("rpc/"+name, func() error {
				_, err := result(server.URL, "debug_traceBlockByNumber", fill.Replace(`BLOCK,{"tracer":"`+name+`"}`))
				return err
			})
			run("cli/"+name, verify("--json", "--tracer", name))
			run("go/"+name, inGo(func(t *tracewell.Trace) error {
				return t.WriteJSON(b.Context(), io.Discard, tracewell.Tracer{Name: name})
			}))
		}
	}
}

// result returns the whole response to a call, if that is no error.
func result(url, method, params string) ([]byte, error) {
	request := fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":%q,"params":[%s]}`, method, params)
	response, err := http.Post(url, "application/json", strings.NewReader(request))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && !bytes.HasPrefix(body, []byte(`{"jsonrpc":"2.0","id":1,"result":`)) {
		err = errors.New(string(body))
	}
	return body, err
}
