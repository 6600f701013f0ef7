// Package compare finds where another provider's trace departs from a verified one.
//
// Providers spell the same trace differently, so spelling is set aside: the case
// of hex digits, leading zeros in numbers, empty fields left out, and fields of
// a provider's own in a frame or a step.
package compare

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/larchain/tracewell/internal/larchain/tracer"
	"github.com/larchain/tracewell/internal/query"
	"github.com/larchain/tracewell/internal/textfile"
)

// maxSize bounds each side's JSON, since both are held decoded.
const maxSize = 128 << 20

type (
	object = map[string]any
	list   = []any
)

// A Claim is another provider's trace.
type Claim struct{ trace any }

// Load reads a file with a trace, bare or in its JSON-RPC response.
func Load(path string) (Claim, error) {
	text, err := textfile.Read(path, maxSize)
	if err != nil {
		return Claim{}, err
	}
	c, err := Parse(text)
	if err != nil {
		return Claim{}, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

// Parse is [Load] for a file's text.
func Parse(text []byte) (Claim, error) {
	var trace any
	if err := textfile.UnmarshalJSON(text, &trace); err != nil {
		return Claim{}, err
	}
	if o, _ := trace.(object); o["jsonrpc"] != nil || o["result"] != nil {
		if trace = o["result"]; trace == nil {
			return Claim{}, errors.New("this JSON-RPC response has no result")
		}
	}
	switch trace.(type) {
	case object, list:
		return Claim{trace}, nil
	}
	return Claim{}, errors.New("a trace is a JSON object or list")
}

// A Difference is the first place where two traces differ.
type Difference struct {
	// Where names a call, a step or an account, and then a field.
	Where string `json:"where"`
	// Verified and Claimed are the two values, safe to print.
	Verified string `json:"verified"`
	Claimed  string `json:"claimed"`
}

// First returns the first difference between the claim and the result's trace
// under t, in the order in which things happened, or nil if there is none.
func (c Claim) First(ctx context.Context, r *query.Result, t *tracer.Tracer) (*Difference, error) {
	var text boundedBuffer
	if err := r.WriteTrace(ctx, &text, t); err != nil {
		return nil, err
	}
	var verified any
	dec := json.NewDecoder(&text.Buffer)
	dec.UseNumber()
	if err := dec.Decode(&verified); err != nil {
		return nil, err
	}
	if r.Index == query.WholeBlock {
		return blocks(verified, c.trace), nil
	}
	return traces("", verified, c.trace), nil
}

type boundedBuffer struct{ Buffer bytes.Buffer }

func (b *boundedBuffer) Write(p []byte) (int, error) {
	if b.Buffer.Len()+len(p) > maxSize {
		return 0, query.Refuse(query.TooLarge, "a trace of over %d bytes cannot be compared", maxSize)
	}
	return b.Buffer.Write(p)
}
