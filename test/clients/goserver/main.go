// Command goserver answers a few JSON-RPC methods through the Go package, so that test/system/soak can put load on it.
//
//	goserver ROOT_FILE STATE_DIR HOST:PORT
package main

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"log"
	"math/big"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/larchain/tracewell"
)

func main() {
	client, err := tracewell.Open(tracewell.Config{Root: os.Args[1], State: os.Args[2]})
	if err != nil {
		log.Fatal(err)
	}
	log.Fatal((&http.Server{Addr: os.Args[3], Handler: server{client}, ReadHeaderTimeout: time.Minute}).ListenAndServe())
}

type server struct{ client *tracewell.Client }

// A failure is the output of a call that reverted or failed.
type failure []byte

func (failure) Error() string { return "the call failed" }

func (s server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var request struct {
		Method string
		Params []json.RawMessage
	}
	if err := json.NewDecoder(r.Body).Decode(&request); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	out := bytes.NewBufferString(`{"jsonrpc":"2.0","id":1,"result":`)
	err := s.answer(r.Context(), out, request.Method, request.Params)
	if err == nil {
		_, _ = w.Write(append(out.Bytes(), '}')) // The caller records a broken connection.
		return
	}
	reply := map[string]any{"code": -32000, "message": err.Error()}
	if refusal, ok := errors.AsType[*tracewell.Refusal](err); ok {
		reply["code"], reply["data"] = -32002, map[string]any{"reason": refusal.Reason}
	} else if output, ok := errors.AsType[failure](err); ok {
		reply["code"], reply["data"] = 3, "0x"+hex.EncodeToString(output)
	}
	_ = json.NewEncoder(w).Encode(map[string]any{"error": reply})
}

func (s server) answer(ctx context.Context, out *bytes.Buffer, method string, params []json.RawMessage) error {
	switch method {
	case "debug_traceTransaction", "debug_traceBlockByHash":
		trace, err := s.client.Trace(ctx, decode[tracewell.Hash](params[0]))
		if err != nil {
			return err
		}
		return trace.WriteJSON(ctx, out, tracer(params[1]))
	case "debug_traceBlockByNumber":
		trace, err := s.client.TraceBlock(ctx, number(params[0]).Uint64())
		if err != nil {
			return err
		}
		return trace.WriteJSON(ctx, out, tracer(params[1]))
	case "eth_getAccountInfo":
		account, err := s.client.Account(ctx, number(params[1]).Uint64(), decode[tracewell.Address](params[0]))
		if err == nil {
			fmt.Fprintf(out, `{"balance":"0x%x","nonce":"0x%x","code":"0x%x"}`, account.Balance, account.Nonce, account.Code)
		}
		return err
	case "eth_getStorageAt":
		slot, err := s.client.Slot(ctx, number(params[2]).Uint64(), decode[tracewell.Address](params[0]), decode[tracewell.Hash](params[1]))
		if err == nil {
			fmt.Fprintf(out, `"0x%x"`, slot.Value[:])
		}
		return err
	case "eth_estimateGas":
		gas, err := s.client.EstimateGas(ctx, number(params[1]).Uint64(), message(params[0]))
		fmt.Fprintf(out, `"0x%x"`, gas)
		return err
	case "eth_call", "debug_traceCall":
		return s.call(ctx, out, method == "debug_traceCall", params)
	case "history":
		return writeMatches(out, s.client.History(ctx, decode[tracewell.Address](params[0]), number(params[1]).Uint64(), number(params[2]).Uint64()))
	case "eth_getLogs":
		f := decode[struct {
			FromBlock, ToBlock json.RawMessage
			Address            []tracewell.Address
			Topics             [][]tracewell.Hash
		}](params[0])
		return writeMatches(out, s.client.Search(ctx, tracewell.Filter{FromBlock: number(f.FromBlock).Uint64(), ToBlock: number(f.ToBlock).Uint64(), Addresses: f.Address, Topics: f.Topics}))
	}
	return errors.New("no such method")
}

// writeMatches lists each match's logs, or the transaction if it has none.
func writeMatches(out *bytes.Buffer, matches iter.Seq2[tracewell.Match, error]) error {
	list := []map[string]any{}
	for m, err := range matches {
		if err != nil {
			return err
		}
		if tx := m.Message; m.Logs == nil {
			list = append(list, map[string]any{"block": m.Block.Number, "index": m.Index, "hash": m.Hash, "from": tx.From, "to": tx.To, "value": tx.Value, "failed": m.Failed})
		}
		for _, l := range m.Logs {
			list = append(list, map[string]any{
				"blockNumber": m.Block.Number, "transactionIndex": m.Index, "transactionHash": m.Hash,
				"logIndex": l.Index, "address": l.Address, "topics": append([]tracewell.Hash{}, l.Topics...), "data": fmt.Sprintf("0x%x", l.Data),
			})
		}
	}
	return json.NewEncoder(out).Encode(list)
}

func (s server) call(ctx context.Context, out *bytes.Buffer, traced bool, params []json.RawMessage) error {
	m := message(params[0])
	if !traced && len(params) > 2 {
		m.StateOverrides = params[2]
	}
	outcome, err := s.client.Call(ctx, number(params[1]).Uint64(), m)
	switch {
	case err != nil:
		return err
	case traced:
		return outcome.WriteJSON(ctx, out, tracer(params[2]))
	case outcome.Error != "":
		return failure(outcome.Output)
	}
	fmt.Fprintf(out, `"0x%x"`, outcome.Output)
	return nil
}

// decode panics on bad input, which breaks only that request's connection.
func decode[T any](raw json.RawMessage) (value T) {
	if err := json.Unmarshal(raw, &value); err != nil {
		panic(err)
	}
	return value
}

func number(raw json.RawMessage) *big.Int {
	n, _ := new(big.Int).SetString(decode[string](raw), 0)
	return n
}

func tracer(raw json.RawMessage) tracewell.Tracer {
	return tracewell.Tracer{Name: decode[struct{ Tracer string }](raw).Tracer}
}

func message(raw json.RawMessage) tracewell.Message {
	call := decode[struct {
		From  tracewell.Address
		To    *tracewell.Address
		Value json.RawMessage
		Input string
	}](raw)
	input, err := hex.DecodeString(strings.TrimPrefix(call.Input, "0x"))
	if err != nil {
		panic(err)
	}
	return tracewell.Message{From: call.From, To: call.To, Value: number(call.Value), Input: input}
}
