package tracewell_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"math/big"
	"net"
	"strings"
	"sync"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"github.com/larchain/tracewell"
)

func open(t *testing.T) *tracewell.Client {
	t.Helper()
	c, err := tracewell.Open(tracewell.Config{Root: "root.json", State: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

func TestChangingACallChangesNoTrace(t *testing.T) {
	trace, err := open(t).TraceBlock(t.Context(), 4)
	if err != nil {
		t.Fatal(err)
	}
	txs, err := trace.Transactions()
	if hashes, _ := network.Archive.TxHashes(4); err != nil || len(txs) != len(hashes) || txs[1].Hash != hashes[1] {
		t.Fatalf("got %d transactions, %v", len(txs), err)
	}
	for _, tx := range txs {
		for _, call := range tx.Call.All() {
			clear(call.Input)
			clear(call.Output)
		}
	}
	var got bytes.Buffer
	err = trace.WriteJSON(t.Context(), &got, tracewell.Tracer{Name: "callTracer"})
	if want, _ := network.Archive.TraceBlockJSON(4, "callTracer"); err != nil || !bytes.Equal(got.Bytes(), want) {
		t.Errorf("the trace differs from the archive's: %v", err)
	}
}

func TestNegativeIndexIsNoBlock(t *testing.T) {
	if _, err := open(t).TraceAt(t.Context(), 4, -1); !errors.Is(err, tracewell.ErrNotFound) {
		t.Errorf("got %v", err)
	}
}

func TestNewestIsPastThePin(t *testing.T) {
	if got, err := open(t).Newest(t.Context()); got != network.Archive.Final() || err != nil {
		t.Errorf("got %d, %v; want %d", got, err, network.Archive.Final())
	}
}

func TestARootFileMayBeBytes(t *testing.T) {
	config := tracewell.Config{RootJSON: append([]byte("\ufeff"), network.Root.Marshal()...), State: t.TempDir()}
	client, err := tracewell.Open(config)
	check(err)
	defer client.Close()
	trace, err := client.TraceAt(t.Context(), 4, 1)
	check(err)
	file, err := trace.Evidence()
	check(err)
	response, err := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "result": file})
	check(err)
	if again, err := config.Verify(response); err != nil || again.Block() != trace.Block() {
		t.Errorf("got %v, %v", again, err)
	}
	config.Root = "root.json"
	if _, err := config.Verify(file); err == nil {
		t.Error("two root files were taken")
	}
}

func TestEvidenceSaysHowItWasTiedToANewerPin(t *testing.T) {
	trace, err := open(t).TraceAt(t.Context(), 20, 0)
	check(err)
	file, err := trace.Evidence()
	check(err)
	check(errors.Join(network.Archive.Mine(5), network.Publish()))
	newer := network.Archive.Root(network.Root.ShardBits, network.Root.Hosts, network.Root.Bootstrap).Marshal()
	for want, config := range map[tracewell.Basis]tracewell.Config{
		tracewell.Root:          {Root: "root.json", SignedOnly: true},
		tracewell.LinkFromPeers: {RootJSON: newer, State: t.TempDir()},
		tracewell.Signatures:    {RootJSON: newer, SignedOnly: true},
	} {
		if got, err := config.Verify(file); err != nil || got.Basis() != want || got.Block() != trace.Block() {
			t.Errorf("basis %d: got %v, %v", want, got, err)
		}
	}
}

func TestCallsAreDecodedAndChangesAddUp(t *testing.T) {
	client, coins, seen := open(t), new(big.Int), map[string]bool{}
	for block := range uint64(10) {
		trace, err := client.TraceBlock(t.Context(), 1+block)
		check(err)
		txs, err := trace.Transactions([]byte("function transfer(address payee, uint256 wage) returns (bool)"))
		check(err)
		for _, tx := range txs {
			for _, c := range tx.Changes {
				coins.Add(coins, c.Balance)
				seen["token"] = seen["token"] || len(c.Tokens) > 0 && c.Tokens[0].Amount.Sign() != 0
			}
			for _, call := range tx.Call.All() {
				if f := call.Function; f != nil && f.Name == "transfer" {
					seen[f.Args[1].Name] = true
				}
				seen["error"] = seen["error"] || call.Reason != nil && call.Origin
				for _, l := range call.Logs {
					seen[l.Event.Name] = true
				}
			}
		}
	}
	if coins.Sign() != 0 || !seen["token"] || !seen["wage"] || !seen["error"] || !seen["Transfer"] {
		t.Errorf("%v coins were made; seen: %v", coins, seen)
	}
}

func TestAnABIAndEvidenceMayHaveAByteOrderMark(t *testing.T) {
	trace, err := open(t).TraceAt(t.Context(), 4, 1)
	check(err)
	file, err := trace.Evidence()
	check(err)
	response, err := json.Marshal(map[string]any{"result": file})
	check(err)
	for _, form := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		saved := func(text []byte) []byte {
			text, err := form.NewEncoder().Bytes(text)
			check(err)
			return text
		}
		if _, err := trace.Transactions(saved([]byte(`["function a(uint x)"]`))); err != nil {
			t.Errorf("an ABI in %v: %v", form, err)
		}
		if _, err := tracewell.Verify("root.json", saved(response)); err != nil {
			t.Errorf("evidence in %v: %v", form, err)
		}
	}
}

func TestClosingAClientEndsItsRequests(t *testing.T) {
	silent, err := net.ListenPacket("udp", "127.0.0.1:0")
	check(err)
	defer silent.Close()
	root := network.Archive.Root(network.Root.ShardBits, network.Root.Hosts, []string{silent.LocalAddr().String()})
	client, err := tracewell.Open(tracewell.Config{RootJSON: root.Marshal(), State: t.TempDir()})
	check(err)
	var closing sync.WaitGroup
	closing.Go(func() {
		_, _, err := silent.ReadFrom(make([]byte, 2000))
		check(errors.Join(err, client.Close()))
	})
	_, during := client.TraceBlock(t.Context(), 4)
	closing.Wait()
	_, after := client.Newest(t.Context())
	for _, err := range []error{during, after} {
		if !errors.Is(err, context.Canceled) || !strings.Contains(err.Error(), "closed") {
			t.Errorf("got %v", err)
		}
	}
}
