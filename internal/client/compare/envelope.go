package compare

import (
	"context"
	"encoding/json"
	"maps"
	"strconv"
	"strings"

	"github.com/larchain/tracewell/internal/api/query"
)

// compareEnvelope compares the members beside the trace. In a line from "tracewell trace --out", they say what it is a trace of.
func (c Claim) compareEnvelope(ctx context.Context, w *walk, r *query.Result) (*Difference, error) {
	header := r.Block.Header
	verified := object{
		"target":    query.ByPosition(header.Number, r.Index).String(),
		"block":     json.Number(strconv.FormatUint(header.Number, 10)),
		"blockHash": header.Hash.String(),
	}
	if r.Index != query.WholeBlock {
		verified["index"] = json.Number(strconv.Itoa(r.Index))
	}
	if label, isText := c.envelope["tracer"].(string); isText {
		verified["tracer"] = label
		if fits, err := c.isBy(ctx, r, label); err != nil {
			return nil, err
		} else if !fits {
			return &Difference{"the response, tracer", "another tracer, or other options", show(label)}, nil
		}
	}
	maps.DeleteFunc(verified, func(name string, _ any) bool { return c.envelope[name] == nil })
	return w.members("the response", verified, c.envelope, []member{
		nested("target", exact(targetIn(r))), nested("tracer", exact(text)),
		nested("block", exact(integer)), nested("blockHash", exact(data)), nested("index", exact(integer)),
	}), nil
}

// targetIn reads a target as the part of a result that it names, by hash or by position.
func targetIn(r *query.Result) scalar {
	return func(value any) (string, bool) {
		name, _ := value.(string)
		target, err := query.ParseTarget(name)
		if part, ok := r.Narrow(target); ok && err == nil {
			return part.String(), true
		}
		return "", false
	}
}

// isBy reports whether the trace is that of the tracer whose name and options a label joins.
func (c Claim) isBy(ctx context.Context, r *query.Result, label string) (bool, error) {
	name, _, _ := strings.Cut(strings.TrimSuffix(label, "null"), "{")
	config := json.RawMessage(label[len(name):])
	if t, err := tracerFor(r, name, config); err == nil {
		report, err := Claim{trace: c.trace}.compareUnder(ctx, r, t.Untimed(), config)
		return report.Difference == nil, err
	}
	return false, nil
}
