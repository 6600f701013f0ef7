package main

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"os"

	"github.com/larchain/tracewell"
)

// A question is a transaction, with the digest of the archive's callTracer trace of it.
type question struct {
	Block  int            `json:"block"`
	Hash   tracewell.Hash `json:"hash"`
	Digest string         `json:"digest"`
}

func writeQuestions(args []string) {
	flags := flag.NewFlagSet("questions", flag.ExitOnError)
	archive := flags.String("archive", "http://127.0.0.1:8546", "the archive node")
	blocks := flags.Int("blocks", 2000, "how many blocks the network stores")
	each := flags.Int("each", 4, "how many transactions are drawn from each block")
	check(flags.Parse(args))

	var questions []question
	random := rand.New(rand.NewPCG(1, 1))
	for number := 1; number <= *blocks; number++ {
		var block struct{ Transactions []tracewell.Hash }
		check(json.Unmarshal(call(*archive, "eth_getBlockByNumber", fmt.Sprintf("0x%x", number), false), &block))
		for range min(*each, len(block.Transactions)) {
			hash := block.Transactions[random.IntN(len(block.Transactions))]
			trace := call(*archive, "debug_traceTransaction", hash, map[string]string{"tracer": "callTracer"})
			questions = append(questions, question{number, hash, digest(trace)})
		}
	}
	check(json.NewEncoder(os.Stdout).Encode(questions))
}

func call(url, method string, params ...any) json.RawMessage {
	request := must(json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": method, "params": params}))
	response, err := http.Post(url, "application/json", bytes.NewReader(request))
	check(err)
	var reply struct{ Result, Error json.RawMessage }
	check(json.NewDecoder(response.Body).Decode(&reply))
	if check(response.Body.Close()); reply.Error != nil {
		log.Fatalf("%s: %s", method, reply.Error)
	}
	return reply.Result
}
