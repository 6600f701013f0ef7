package surface

import (
	"context"
	"strings"
	"time"

	"github.com/larchain/tracewell/test/system/drive"
)

// The creation code of a user's transactions.
const (
	storing = "0x602a5f5560015ff3"
	// It reverts with Error("\x1b[31m"), which would turn a terminal red.
	reverting = "0x6308c379a060e01b5f52" + "6020600452" + "6005602452" + "641b5b33316d60d81b604452" + "60645ffd"
	// It makes 140 calls, each with 1 MiB of input.
	huge = "0x608c5b" + "5f5f621000005f5f61dead5ff150" + "6001900380600257"
)

// ownContracts sends a user's transactions, and traces them through the peers once they are final.
func (t *trial) ownContracts(ctx context.Context) {
	var accounts []string
	if !t.ready(t.Archive.Do(ctx, drive.NewCall("eth_accounts"), &accounts)) {
		return
	}
	hashes := map[string]string{}
	for _, code := range []string{storing, reverting, huge} {
		var hash string
		if !t.ready(t.Archive.Do(ctx, drive.NewCall("eth_sendTransaction", map[string]any{"from": accounts[0], "data": code}), &hash)) {
			return
		}
		hashes[code] = hash
	}
	early := t.RPC.Ask(ctx, callTrace(hashes[storing]))
	t.expect("a transaction that is not final is refused", early.Refused == "not_found" && early.Through != nil && *early.Through < blocks+128 || early.Refused == "unavailable", early)
	t.ready(t.Archive.Do(ctx, drive.NewCall("larchain_mine", 128), new(any)))
	for _, hash := range hashes {
		t.Log.Probe("a user's transaction becomes traceable", drive.Await(ctx, 2*time.Minute, func() error {
			return t.RPC.Do(ctx, drive.NewCall("debug_traceTransaction", hash, drive.Tracer("4byteTracer")), new(any))
		}))
	}
	t.agrees(ctx, callTrace(hashes[storing]))

	r := t.run(ctx, "trace --root ROOT", hashes[reverting])
	t.expect("a transaction that reverts exits with 0, and its string is escaped",
		r.Code == 0 && strings.Contains(r.Stdout, "[31m") && !strings.Contains(r.Stdout, "\x1b"), r)
	t.fails(ctx, "trace --root ROOT "+hashes[huge], 3, "too_large")
	want, err := t.Archive.Reference(ctx, callTrace(hashes[huge]))
	r = t.run(ctx, "trace --root ROOT --json", hashes[huge])
	t.expect("a trace that is too large to read is the archive's as JSON", err == nil && want != "" && r.Outcome().Digest == want, r, err)
	t.agrees(ctx, drive.NewCall("debug_traceTransaction", hashes[huge],
		map[string]any{"tracer": "callTracer", "tracerConfig": map[string]any{"onlyTopCall": true}}))
	logs := t.RPC.Ask(ctx, drive.NewCall("eth_getLogs", map[string]any{"fromBlock": "0x1", "toBlock": "0x81"}))
	t.expect("a filter that names nothing takes 128 blocks at most", logs.Refused == "too_large", logs)
	t.pastThePin(ctx, hashes[storing])
}

// pastThePin takes a transaction that is newer than the root file, to which only the attesters can lead.
func (t *trial) pastThePin(ctx context.Context, hash string) {
	traced := t.run(ctx, "trace --root ROOT --json --state behind --evidence newer.evidence", hash)
	verified := t.run(ctx, "verify --root ROOT --json newer.evidence")
	t.expect("evidence verifies against an older root file", traced.Code == 0 && verified.Stdout == traced.Stdout, traced, verified)

	pin := t.file("pin.json", string(drive.PinOnly([]byte(t.read(t.Root)))))
	t.traces(ctx, "a root file with no attesters gives traces within its pin", "trace --json TX --state behind --root", pin)
	t.fails(ctx, "trace --timeout 3s --state behind --root "+pin+" "+hash, 3, "too_recent")
	t.fails(ctx, "verify newer.evidence --root "+pin, 3, "refused")
}
