package tracewell_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"

	"github.com/larchain/tracewell"
)

const txHash = "0xc44af4fef2d927be058572d4820b5f1be618222fbaae3ba470c0348ceb15b0d8"

func Example() {
	client, err := tracewell.Open(tracewell.Config{Root: "root.json"})
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	hash, _ := tracewell.ParseHash(txHash)
	trace, err := client.Trace(context.Background(), hash)
	if err != nil {
		log.Print(err)
		return
	}
	txs, _ := trace.Transactions()
	fmt.Println("block", trace.Block().Number)
	for depth, call := range txs[0].Call.All() {
		fmt.Printf("%s%s logs=%d revert=%q\n", strings.Repeat("  ", depth), call.Type, len(call.Logs), call.RevertReason)
	}
	// Output:
	// block 150
	// CREATE logs=1 revert=""
	//   CALL logs=0 revert="sold out"
}

func ExampleRefusal() {
	client, err := tracewell.Open(tracewell.Config{Root: "root.json"})
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	_, err = client.TraceBlock(context.Background(), 1_000_000)
	if errors.Is(err, tracewell.ErrTooRecent) {
		fmt.Println("try again later")
	}
	if refusal, ok := errors.AsType[*tracewell.Refusal](err); ok {
		fmt.Println(refusal.Reason)
	}
	// Output:
	// try again later
	// too_recent
}

func ExampleTrace_WriteJSON() {
	client, err := tracewell.Open(tracewell.Config{Root: "root.json"})
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	ctx := context.Background()
	hash, _ := tracewell.ParseHash(txHash)
	trace, err := client.Trace(ctx, hash)
	if err == nil {
		err = trace.WriteJSON(ctx, os.Stdout, tracewell.Tracer{Name: "structLogger", Config: map[string]any{"limit": 1}})
	}
	if err != nil {
		log.Print(err)
	}
	// Output:
	// {"gas":56544,"failed":false,"returnValue":"0x","structLogs":[{"pc":0,"op":"PUSH0","gas":146502,"gasCost":2,"depth":1,"stack":[]}],"truncated":true}
}

func ExampleVerify() {
	client, err := tracewell.Open(tracewell.Config{Root: "root.json"})
	if err != nil {
		log.Fatal(err)
	}
	trace, err := client.TraceAt(context.Background(), 4, 1)
	client.Close()
	if err != nil {
		log.Fatal(err)
	}
	evidence, err := trace.Evidence()
	if err != nil {
		log.Fatal(err)
	}

	// The other party needs only the evidence, and a root file of their own.
	verified, err := tracewell.Verify("root.json", evidence)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(verified.Block() == trace.Block())

	evidence[len(evidence)-1] ^= 1
	_, err = tracewell.Verify("root.json", evidence)
	fmt.Println(errors.Is(err, tracewell.ErrInvalidProof))
	// Output:
	// true
	// true
}

func ExampleClient_Call() {
	config := tracewell.Config{Root: "root.json"}
	client, err := tracewell.Open(config)
	if err != nil {
		log.Fatal(err)
	}
	shop, _ := tracewell.ParseAddress("0xfb9365da8688624a115a8a603cac16d45d1351c5")
	outcome, err := client.Call(context.Background(), 150, tracewell.Message{To: &shop})
	client.Close()
	if err != nil {
		log.Fatal(err)
	}
	evidence, err := outcome.Evidence()
	if err != nil {
		log.Fatal(err)
	}

	verified, err := config.VerifyAnswer(evidence)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%s at block %d: %q\n", outcome.Error, verified.Block().Number, verified.(*tracewell.Outcome).RevertReason)
	// Output:
	// execution reverted at block 150: "sold out"
}
