package workload

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"
)

// By says what a client is told of the transaction that it asks for.
type By string

// The ways to ask.
const (
	ByHash     By = "hash"
	ByPosition By = "position"
	ByUnknown  By = "unknown" // a made-up hash, which must be refused
	ByState    By = "state"   // its sender's balance, at any stored block
	ByCall     By = "call"    // the same call again, after a later block
	ByHistory  By = "history" // its sender's transactions, in all stored blocks
)

// NeedsIndex reports whether such a request can be answered only through the index.
func (b By) NeedsIndex() bool { return b == ByState || b == ByCall || b == ByHistory }

// NeedsIndex reports whether any of the requests does. Only then does the lab build one.
func (w *Workload) NeedsIndex() bool {
	return slices.ContainsFunc(w.Requests, func(r Request) bool { return r.By.NeedsIndex() })
}

// The tracers that a request can name.
const (
	CallTracer     = "callTracer"
	PrestateTracer = "prestateTracer"
	StructLogger   = "structLogger"
)

// A Request is one line of requests.jsonl.
type Request struct {
	AtMS   float64 `json:"at_ms"`
	Client int     `json:"client"`
	// Block counts from 1, or if negative, back from the newest stored block, which is -1.
	Block int64 `json:"block"`
	// Tx is a position in the block from 0 up to 1, or nil for the whole block.
	Tx     *float64 `json:"tx"`
	By     By       `json:"by"`
	Tracer string   `json:"tracer"`
}

// At returns when the request is sent.
func (r Request) At() time.Duration { return Seconds(r.AtMS / 1000).Duration() }

// Resolve returns the number of the request's block, given the newest that is stored.
func (r Request) Resolve(newest uint64) uint64 {
	if r.Block > 0 {
		return uint64(r.Block)
	}
	return uint64(max(1, int64(newest)+r.Block+1))
}

// ParseRequests reads and validates the text of a requests.jsonl.
func ParseRequests(data []byte) ([]Request, error) {
	var requests []Request
	var number int
	var last float64
	for line := range bytes.Lines(data) {
		number++
		if len(bytes.Trim(line, " \t\r\n\ufeff")) == 0 {
			continue
		}
		r := Request{By: ByHash, Tracer: CallTracer}
		err := decode(line, &r)
		if err == nil {
			err = r.validate(last)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", number, err)
		}
		requests, last = append(requests, r), r.AtMS
	}
	return requests, nil
}

func (r *Request) validate(lastMS float64) error {
	var p problems
	p.between("at_ms", r.AtMS, 0, maxSeconds*1000)
	p.require(r.AtMS < 0 || r.AtMS >= lastMS, "at_ms is %v, before the %v of the line above: sort the lines by time", r.AtMS, lastMS)
	p.between("client", float64(r.Client), 0, MaxClients-1)
	spell(&p, "by", &r.By, ByHash, ByPosition, ByUnknown, ByState, ByCall, ByHistory)
	spell(&p, "tracer", &r.Tracer, CallTracer, PrestateTracer, StructLogger)
	if r.By != ByUnknown {
		p.require(r.Block != 0, "block must count from 1, or back from -1")
		if r.Tx != nil {
			p.require(*r.Tx >= 0 && *r.Tx < 1, "tx is %v, and must be null, or from 0 up to but not including 1", *r.Tx)
		}
	}
	return errors.Join(p...)
}
