package main

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/larchain/tracewell/experiments/simkit"
)

const (
	tracewellSide = "tracewell"
	stockSide     = "stock"
	fullSide      = "fullrt"
	// failed is the latency of a request that got no answer.
	failed = math.MaxInt32
)

// Samples are one side's run. Latencies are in milliseconds, and sorted.
type samples struct {
	Side   string `json:"side"`
	Peers  int    `json:"peers"`
	Seed   uint64 `json:"seed"`
	Method string `json:"method"`
	// StateBytes is the most routing state that a client had.
	StateBytes int   `json:"state_bytes"`
	Warm       []int `json:"warm_ms"`
	First      []int `json:"first_ms,omitempty"`
}

func samplesPath(side string, peers int) string {
	return filepath.Join(*out, fmt.Sprintf("%05d-%s.json", peers, side))
}

func (s samples) save() {
	slices.Sort(s.Warm)
	slices.Sort(s.First)
	check(os.WriteFile(samplesPath(s.Side, s.Peers), append(must(json.Marshal(s)), '\n'), 0o644))
}

func load(path string) (s samples, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return s, err
	}
	return s, json.Unmarshal(text, &s)
}

// A comparison is all sides at one size.
type comparison struct {
	ours   samples
	others []samples
}

// A pair is Tracewell and one other side.
type pair struct{ ours, theirs samples }

func (p pair) String() string {
	var b strings.Builder
	row := func(name string, cells ...any) {
		fmt.Fprintf(&b, "%-28s%12v%12v%8v\n", append([]any{name}, cells...)...)
	}
	row(fmt.Sprint(p.ours.Peers, " peers"), "Tracewell", p.theirs.Side, "ratio")
	row("warm requests", len(p.ours.Warm), len(p.theirs.Warm), "")
	for _, percent := range []float64{50, 95, 99} {
		ours, theirs := simkit.Percentile(p.ours.Warm, percent/100), simkit.Percentile(p.theirs.Warm, percent/100)
		row(fmt.Sprintf("p%v, ms", percent), ours, theirs, fmt.Sprintf("%.1f", float64(theirs)/float64(ours)))
	}
	row("unanswered", unanswered(p.ours.Warm)+unanswered(p.ours.First), unanswered(p.theirs.Warm), "")
	row("first request p99, ms", simkit.Percentile(p.ours.First, 0.99), "-", "")
	row("routing state, bytes", p.ours.StateBytes, p.theirs.StateBytes, "")
	fmt.Fprintf(&b, "Tracewell, seed %d: %s\nStock DHT, seed %d: %s\n", p.ours.Seed, p.ours.Method, p.theirs.Seed, p.theirs.Method)
	return b.String()
}

func unanswered(sorted []int) int {
	at, _ := slices.BinarySearch(sorted, failed)
	return len(sorted) - at
}
