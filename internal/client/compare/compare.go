// Package compare finds where another provider's trace departs from a verified one.
//
// Providers spell the same trace differently, so what every JSON reader reads
// alike is set aside: the case of hex digits, leading zeros in numbers, and empty
// fields left out. Whatever else is passed over is named in the [Report].
package compare

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/textfile"
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/larchain/tracer"
)

// maxSize bounds each side's JSON, since both are held decoded.
const maxSize = 128 << 20

type (
	object = map[string]any
	list   = []any
)

// A Claim is another provider's trace.
type Claim struct {
	text     []byte
	trace    any
	envelope object // the other members of its JSON-RPC response, if it came in one
}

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
	c := Claim{text: text}
	if err := textfile.UnmarshalJSON(text, &c.trace); err != nil {
		return Claim{}, err
	}
	if err := textfile.CheckNames(text); err != nil {
		return Claim{}, err
	}
	if o, _ := c.trace.(object); o["jsonrpc"] != nil || o["result"] != nil {
		if c.trace, c.envelope = o["result"], o; c.trace == nil {
			return Claim{}, errors.New("this JSON-RPC response has no result")
		}
		for _, name := range []string{"jsonrpc", "id", "result"} {
			delete(o, name)
		}
	}
	switch c.trace.(type) {
	case object, list, json.Number:
		return c, nil
	}
	return Claim{}, errors.New("a trace is a JSON object, list or number")
}

// A Difference is the first place where two traces differ.
type Difference struct {
	// Where names a call, a step or an account, and then a field.
	Where string `json:"where"`
	// Verified and Claimed are the two values, safe to print.
	Verified string `json:"verified"`
	Claimed  string `json:"claimed"`
}

// A Report is the outcome of a comparison.
type Report struct {
	// Difference is the first, in the order in which things happened, or nil if there is none.
	Difference *Difference
	// NotCompared says, in words that are safe to print, what a report without a difference does not vouch for.
	NotCompared []string
}

// Compare compares the claim with the result's trace under a tracer and its options.
func (c Claim) Compare(ctx context.Context, r *query.Result, name string, config json.RawMessage) (Report, error) {
	t, err := tracerFor(r, name, config)
	if err != nil {
		return Report{}, err
	}
	return c.compareUnder(ctx, r, t, config)
}

// tracerFor refuses a tracer that the result's chain lacks.
func tracerFor(r *query.Result, name string, config json.RawMessage) (chain.Tracer, error) {
	t, err := chain.TracerNamed(r.Block.Chain, name, config)
	if errors.Is(err, chain.ErrUnknownTracer) {
		err = query.Refuse(query.Unsupported, "%v", err)
	}
	return t, err
}

func (c Claim) compareUnder(ctx context.Context, r *query.Result, t chain.Tracer, config json.RawMessage) (Report, error) {
	options, err := tracer.New(t.Name(), config) // they are geth's on any chain
	if err != nil {
		return Report{}, err
	}
	var text boundedBuffer
	if err := r.WriteTrace(ctx, &text, t); err != nil {
		return Report{}, err
	}
	compare := traceRule(t.Name())
	if r.Index == query.WholeBlock {
		compare = blockRule(compare)
	}
	return c.compare(ctx, r, &text, compare, options.Omits(r.Executions()))
}

// CompareByShape is [Claim.Compare] under the tracer and options that give a trace of the claim's shape, which it names.
func (c Claim) CompareByShape(ctx context.Context, r *query.Result) (label string, _ Report, _ error) {
	if c.isParity(r) && r.Block.Chain.Kind() != chain.Larchain {
		return "", Report{}, query.Refuse(query.Unsupported, "the other trace is of Parity's trace module, which is not served on an Ethereum chain; compare one of flatCallTracer")
	} else if c.isParity(r) {
		var text boundedBuffer
		if err := tracer.WriteParity(ctx, &text, r.Executions()); err != nil {
			return "", Report{}, err
		}
		report, err := c.compare(ctx, r, &text, flatFrames, nil)
		if r.Index == query.WholeBlock {
			return "trace_block", report, err
		}
		return "trace_transaction", report, err
	}
	traces := c.traces()
	name := tracerOf(traces)
	options, err := optionsOf(ctx, r, name, traces)
	if err != nil {
		return "", Report{}, err
	}
	if label = name; len(options) > 0 {
		label += " " + string(encode(options))
	}
	report, err := c.Compare(ctx, r, name, encode(options))
	if i := slices.Index(report.NotCompared, tracer.PastLimit); i >= 0 { // the reader has named no limit, and the claim may show none
		report.NotCompared[i] = fmt.Sprintf("the rest of the execution: the other trace is cut short, and has only %d steps", countSteps(traces))
	}
	return label, report, err
}

// compare compares the claim with a result's trace, from which the tracer has left out what omitted names.
func (c Claim) compare(ctx context.Context, r *query.Result, text *boundedBuffer, compare rule, omitted []string) (Report, error) {
	var d *Difference
	w := &walk{map[string]bool{}, map[string]bool{}}
	if !c.is(text.Buffer.Bytes()) {
		verified, err := text.decode()
		if err != nil {
			return Report{}, err
		}
		if entries, _ := verified.(list); r.Index == query.WholeBlock {
			if i := slices.IndexFunc(entries, func(entry any) bool { return has(entry, "txHash") && has(entry, "error") }); i >= 0 {
				return Report{}, query.Refuse(query.Unsupported, "the block cannot be compared, since transaction %d has no trace (%v)", i, field(entries[i], "error"))
			}
		}
		d = compare(w, "", verified, c.trace)
	}
	if d == nil && c.envelope != nil {
		var err error
		if d, err = c.compareEnvelope(ctx, w, r); err != nil {
			return Report{}, err
		}
	}
	if d != nil {
		return Report{Difference: d}, nil
	}
	return Report{NotCompared: append(omitted, w.passedOver()...)}, nil
}

// is reports whether the claim has the very bytes of a trace, as one from geth usually does.
func (c Claim) is(trace []byte) bool {
	if c.envelope == nil {
		return bytes.Equal(bytes.TrimSpace(c.text), trace)
	}
	var response map[string]json.RawMessage
	return json.Unmarshal(c.text, &response) == nil && bytes.Equal(response["result"], trace)
}

func (w *walk) passedOver() (notes []string) {
	note := func(what string, set map[string]bool) {
		const most = 20
		maps.DeleteFunc(set, func(_ string, is bool) bool { return !is })
		names := slices.Sorted(maps.Keys(set))
		for i, name := range names {
			names[i] = show(name)
		}
		if len(names) > most {
			names = append(names[:most], fmt.Sprintf("and %d more", len(names)-most))
		}
		if len(names) > 0 {
			notes = append(notes, what+strings.Join(names, ", "))
		}
	}
	note("fields that the other trace leaves out: ", w.leftOut)
	note("fields of the provider's own: ", w.extra)
	return notes
}

type boundedBuffer struct{ Buffer bytes.Buffer }

func (b *boundedBuffer) decode() (value any, err error) {
	dec := json.NewDecoder(&b.Buffer)
	dec.UseNumber()
	err = dec.Decode(&value)
	return value, err
}

func (b *boundedBuffer) Write(p []byte) (int, error) {
	if b.Buffer.Len()+len(p) > maxSize {
		return 0, query.Refuse(query.TooLarge, "a trace of over %d bytes cannot be compared", maxSize)
	}
	return b.Buffer.Write(p)
}
