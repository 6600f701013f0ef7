// Goclient answers questions through the public Go package, for state.test.mjs. It takes a root file and a state folder,
// reads a JSON list of questions, and writes the list of their answers. Each is what its evidence gives, which must be what the client gave.
package main

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"log"
	"math/big"
	"os"
	"reflect"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell"
)

type question struct {
	Block   uint64
	Address tracewell.Address
	Slot    *tracewell.Hash
	Call    *struct {
		From, To     tracewell.Address
		Value, Input string
	}
}

func main() {
	if err := run(tracewell.Config{Root: os.Args[1], State: os.Args[2]}); err != nil {
		log.Fatal(err)
	}
}

func run(config tracewell.Config) error {
	var questions []question
	if err := json.NewDecoder(os.Stdin).Decode(&questions); err != nil {
		return err
	}
	client, err := tracewell.Open(config)
	if err != nil {
		return err
	}
	defer client.Close()
	answers := make([]any, len(questions))
	var group errgroup.Group
	group.SetLimit(4)
	for i, q := range questions {
		group.Go(func() (err error) {
			answers[i], err = answer(config, client, q)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(answers)
}

func answer(config tracewell.Config, client *tracewell.Client, q question) (any, error) {
	given, err := ask(client, q)
	if err != nil {
		return nil, err
	}
	file, err := given.Evidence()
	if err != nil {
		return nil, err
	}
	verified, err := config.VerifyAnswer(file)
	if err == nil && !reflect.DeepEqual(asRPC(given), asRPC(verified)) {
		err = fmt.Errorf("the client gave %v, and its evidence %v", asRPC(given), asRPC(verified))
	}
	return asRPC(given), err
}

func ask(client *tracewell.Client, q question) (tracewell.Answer, error) {
	ctx := context.Background()
	if q.Slot != nil {
		return client.Slot(ctx, q.Block, q.Address, *q.Slot)
	} else if q.Call == nil {
		return client.Account(ctx, q.Block, q.Address)
	}
	value, _ := new(big.Int).SetString(q.Call.Value, 0)
	input, err := hex.DecodeString(q.Call.Input[len("0x"):])
	if err != nil {
		return nil, err
	}
	return client.Call(ctx, q.Block, tracewell.Message{From: q.Call.From, To: &q.Call.To, Value: value, Input: input})
}

func asRPC(answer tracewell.Answer) any {
	switch a := answer.(type) {
	case *tracewell.Account:
		return map[string]string{"balance": fmt.Sprintf("%#x", a.Balance), "nonce": fmt.Sprintf("%#x", a.Nonce), "code": fmt.Sprintf("0x%x", a.Code)}
	case *tracewell.Slot:
		return a.Value
	case *tracewell.Outcome:
		if a.Error != "" {
			return fmt.Sprintf("failed 0x%x", a.Output)
		}
		return fmt.Sprintf("0x%x", a.Output)
	}
	return nil
}
