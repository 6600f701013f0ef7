package main

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/larchain/tracewell"
)

const ageingGap = 500 * time.Millisecond

// An answer is how one request fared.
type answer struct {
	Site string `json:"site"`
	// Nth counts its client's earlier requests, and Repeat says that one of them was for the same block.
	Nth     int     `json:"nth"`
	Repeat  bool    `json:"repeat,omitempty"`
	Ageing  bool    `json:"ageing,omitempty"`
	MS      float64 `json:"ms"`
	Refusal string  `json:"refusal,omitempty"`
	Wrong   bool    `json:"wrong,omitempty"`
}

// ask runs clients that share nothing. Each sends at random times, whether or not its last request has returned.
func ask(args []string) {
	flags := flag.NewFlagSet("ask", flag.ExitOnError)
	root := flags.String("root", "root.json", "the network's root file")
	path := flags.String("questions", "questions.json", `the file from "sites questions"`)
	site := flags.String("site", "", "a name for where this machine is")
	clients := flags.Int("clients", 40, "how many clients it runs")
	gap := flags.Duration("gap", 20*time.Second, "the mean time between one client's requests")
	duration := flags.Duration("duration", 4*time.Minute, "how long they ask")
	age := flags.Int("age", 0, "how many untimed requests each client makes first, two a second, to be like one that has run for a while")
	seed := flags.Uint64("seed", 1, "draws the times and the transactions; give each machine its own")
	check(flags.Parse(args))
	var questions []question
	check(json.Unmarshal(must(os.ReadFile(*path)), &questions))

	var (
		running sync.WaitGroup
		writing sync.Mutex
		start   = time.Now()
	)
	for i := range *clients {
		running.Go(func() {
			var (
				client   *tracewell.Client
				requests sync.WaitGroup
				asked    = map[int]bool{}
				random   = rand.New(rand.NewPCG(*seed, uint64(i)))
			)
			pause := func(nth int) time.Duration {
				if nth < *age {
					return time.Duration(random.Int64N(int64(2 * ageingGap)))
				}
				return time.Duration(random.ExpFloat64() * float64(*gap))
			}
			end := time.Duration(*age)*ageingGap + *duration
			for nth, at := 0, pause(0); at < end; nth, at = nth+1, at+pause(nth+1) {
				q, due := questions[random.IntN(len(questions))], start.Add(at)
				if time.Sleep(time.Until(due)); client == nil {
					client = must(tracewell.Open(tracewell.Config{Root: *root}))
					defer client.Close()
				}
				a := answer{Site: *site, Nth: nth, Ageing: nth < *age, Repeat: asked[q.Block]}
				asked[q.Block] = true
				requests.Go(func() {
					a.fill(client, q, due)
					writing.Lock()
					defer writing.Unlock()
					check(json.NewEncoder(os.Stdout).Encode(a))
				})
			}
			requests.Wait()
		})
	}
	running.Wait()
}

func (a *answer) fill(client *tracewell.Client, q question, due time.Time) {
	var text bytes.Buffer
	trace, err := client.Trace(context.Background(), q.Hash)
	if err == nil {
		err = trace.WriteJSON(context.Background(), &text, tracewell.Tracer{Name: "callTracer"})
	}
	if a.MS = time.Since(due).Seconds() * 1000; err != nil {
		a.Refusal = err.Error()
	} else {
		a.Wrong = digest(text.Bytes()) != q.Digest
	}
}
