package surface

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"time"

	"github.com/larchain/tracewell/test/system/drive"
)

func (t *trial) methods(ctx context.Context) {
	var tx struct{ BlockHash, BlockNumber, TransactionIndex string }
	if !t.ready(t.Archive.Do(ctx, drive.NewCall("eth_getTransactionByHash", t.SampleTx), &tx)) {
		return
	}
	calls := []drive.Call{
		drive.NewCall("eth_chainId"),
		drive.NewCall("net_version"),
		drive.NewCall("eth_getBlockByNumber", tx.BlockNumber, true),
		drive.NewCall("eth_getBlockByHash", tx.BlockHash, false),
		drive.NewCall("eth_getBlockTransactionCountByNumber", tx.BlockNumber),
		drive.NewCall("eth_getBlockTransactionCountByHash", tx.BlockHash),
		drive.NewCall("eth_getTransactionByHash", t.SampleTx),
		drive.NewCall("eth_getTransactionByBlockNumberAndIndex", tx.BlockNumber, tx.TransactionIndex),
		drive.NewCall("eth_getTransactionByBlockHashAndIndex", tx.BlockHash, tx.TransactionIndex),
		drive.NewCall("eth_getTransactionReceipt", t.SampleTx),
		drive.NewCall("eth_getBlockReceipts", tx.BlockHash),
		drive.NewCall("eth_getBlockReceipts", map[string]any{"blockNumber": tx.BlockNumber}),
		drive.NewCall("eth_getLogs", map[string]any{"fromBlock": "0x1", "toBlock": "0x14"}),
		drive.NewCall("eth_getLogs", map[string]any{"fromBlock": "earliest", "toBlock": "0x3"}),
		drive.NewCall("eth_getLogs", map[string]any{"blockHash": tx.BlockHash}),
		drive.NewCall("debug_traceTransaction", t.SampleTx),
		drive.NewCall("debug_traceTransaction", t.SampleTx, map[string]any{"enableMemory": true, "limit": 5000}),
		drive.NewCall("debug_traceBlockByHash", tx.BlockHash, drive.Tracer("flatCallTracer")),
	}
	for tracer, option := range map[string]string{"callTracer": "withLog", "prestateTracer": "diffMode", "flatCallTracer": "convertParityErrors"} {
		options := map[string]any{"tracer": tracer, "tracerConfig": map[string]any{option: true}}
		calls = append(calls, drive.NewCall("debug_traceBlockByNumber", tx.BlockNumber, options))
	}
	for _, call := range calls {
		t.agrees(ctx, call)
	}
	for _, call := range []drive.Call{drive.NewCall("eth_getBlockByNumber", "earliest", false), drive.NewCall("eth_getBlockReceipts", "0x0")} {
		t.agrees(ctx, call)
	}
	var newest string
	err := t.RPC.Do(ctx, drive.NewCall("eth_blockNumber"), &newest)
	t.expect("eth_blockNumber is the newest final block", newest == drive.Hex(blocks), newest, err)
}

// agrees expects the gateway to give the archive's answer.
func (t *trial) agrees(ctx context.Context, call drive.Call) {
	want, err := t.Archive.Reference(ctx, call)
	got := t.RPC.Ask(ctx, call)
	t.expect("the gateway gives the archive's answer to "+string(call), err == nil && want != "" && got.Digest == want, got, "for", want, err)
}

func (t *trial) post(ctx context.Context, body string, headers ...string) (int, string) {
	status, response, err := drive.HTTP(ctx, http.MethodPost, string(t.RPC), body, headers...)
	if err != nil {
		return 0, err.Error()
	}
	return status, string(response)
}

func (t *trial) rpcErrors(ctx context.Context) {
	unknown := "0x" + strings.Repeat("cd", 32)
	for call, want := range map[drive.Call]string{
		`{"jsonrpc":`: `"code":-32700`,
		`[]`:          `"code":-32600`,
		`[1]`:         `"code":-32600`,
		`{"id":1}`:    `"code":-32600`,
		`{"jsonrpc":"2.0","id":"a\"b","method":"eth_chainId"}`:                              `"id":"a\"b"`,
		`{"jsonrpc":"2.0","id":12345678901234567890,"method":"eth_chainId"}`:                `"id":12345678901234567890`,
		drive.NewCall("eth_nothing"):                                                        `"code":-32601`,
		drive.NewCall("debug_traceTransaction"):                                             `"code":-32602`,
		drive.NewCall("debug_traceTransaction", nil):                                        `"code":-32602`,
		drive.NewCall("debug_traceTransaction", t.SampleTx[:64]):                            `"code":-32602`,
		drive.NewCall("debug_traceBlockByNumber", "0x0"):                                    `genesis is not traceable`,
		drive.NewCall("debug_traceTransaction", t.SampleTx, drive.Tracer("{}")):             `"reason":"unsupported"`,
		drive.NewCall("eth_getBalance", unknown[:42], "latest"):                             `"result":"0x0"`,
		drive.NewCall("eth_sendRawTransaction", "0x"):                                       `"reason":"unsupported"`,
		drive.NewCall("eth_getTransactionReceipt", unknown):                                 `"result":null`,
		drive.NewCall("debug_traceTransaction", unknown):                                    fmt.Sprintf(`"reason":"not_found","through":%d}`, blocks),
		drive.NewCall("eth_getBlockByNumber", "0xffff", false):                              `"reason":"too_recent"`,
		drive.NewCall("eth_getTransactionByBlockNumberAndIndex", "0x5", "0xfff"):            `"result":null`,
		drive.NewCall("eth_getLogs", map[string]any{"fromBlock": "0x1", "toBlock": "0x81"}): `"error"`,
	} {
		_, got := t.post(ctx, string(call))
		t.expect(fmt.Sprintf("%s gets %s", call, want), json.Valid([]byte(got)) && strings.Contains(got, want), got)
	}
	_, got := t.post(ctx, `{"jsonrpc":"2.0","method":"eth_chainId"}`)
	t.expect("a notification gets no response", strings.TrimSpace(got) == "", got)
}

func batch(n int, call func(int) drive.Call) string {
	calls := make([]string, n)
	for i := range calls {
		calls[i] = string(call(i))
	}
	return "[" + strings.Join(calls, ",") + "]"
}

func (t *trial) rpcLimits(ctx context.Context) {
	chainID := func(int) drive.Call { return drive.NewCall("eth_chainId") }
	_, got := t.post(ctx, batch(1000, chainID))
	t.expect("a batch may have 1,000 entries", strings.Count(got, `"result"`) == 1000, len(got), "bytes")
	_, got = t.post(ctx, batch(1001, chainID))
	t.expect("a batch may not have more", strings.Contains(got, "-32600") && !strings.Contains(got, `"result"`), len(got), "bytes")
	status, _ := t.post(ctx, string(chainID(0))+strings.Repeat(" ", 5<<20))
	t.expect("a request over 5 MiB gets 413", status == http.StatusRequestEntityTooLarge, status)
	_, got = t.post(ctx, batch(1000, func(int) drive.Call { return drive.NewCall("eth_getBlockReceipts", drive.Hex(blocks)) }))
	t.expect("a batch's response ends near 25 MB", len(got) < 25e6 || len(got) < 28e6 && strings.Contains(got, "-32003"), len(got), "bytes")
	for _, header := range [][]string{{"Origin", "http://elsewhere.example"}, {"Origin", "null"}, {"Host", "elsewhere.example"}} {
		status, _ := t.post(ctx, string(chainID(0)), header...)
		t.expect(fmt.Sprint(header, " gets 403"), status == http.StatusForbidden, status)
	}
}

// extras tries the gateway's own methods, and its page.
func (t *trial) extras(ctx context.Context) {
	var evidence []byte
	t.ready(t.RPC.Do(ctx, drive.NewCall("tracewell_getEvidence", t.SampleTx), &evidence))
	t.traces(ctx, "the gateway's evidence verifies", "verify --root ROOT --json", t.file("gateway.evidence", string(evidence)))
	var page struct{ Steps []json.RawMessage }
	err := t.RPC.Do(ctx, drive.NewCall("tracewell_getSteps", t.SampleTx, "0", 0), &page)
	t.expect("steps come 200 at a time at most", len(page.Steps) > 0 && len(page.Steps) <= 200, len(page.Steps), err)
	var steps struct{ Truncated bool }
	err = t.RPC.Do(ctx, drive.NewCall("debug_traceTransaction", t.SampleTx, map[string]any{"limit": 100}), &steps)
	t.expect("steps that were cut say so", steps.Truncated, err)
}

// allowedCallers starts a gateway that lets one more origin and one more name in.
func (t *trial) allowedCallers(ctx context.Context) {
	const url = "http://127.0.0.1:7005"
	gateway, err := t.Program.Start(filepath.Join(t.Out, "allowing.log"), "gateway", "--root", t.Root, "--listen", "127.0.0.1:7005",
		"--allow-origin", "http://app.example:3000", "--allow-host", "rpc.example")
	call := drive.NewCall("eth_chainId")
	if !t.ready(err) || !t.ready(drive.Await(ctx, time.Minute, func() error { return drive.Node(url).Do(ctx, call, new(any)) })) {
		return
	}
	for header, want := range map[[2]string]int{
		{"Origin", "http://app.example:3000"}: http.StatusOK,
		{"Origin", "http://app.example:3001"}: http.StatusForbidden,
		{"Host", "rpc.example"}:               http.StatusOK,
		{"Host", "other.rpc.example"}:         http.StatusForbidden,
	} {
		status, _, err := drive.HTTP(ctx, http.MethodPost, url, string(call), header[:]...)
		t.expect(fmt.Sprint("with one origin and one name allowed, ", header, " gets ", want), status == want, status, err)
	}
	t.ready(gateway.Stop())
}
