// Package tracer writes traces of transactions in the JSON shapes of geth's
// tracers. docs/tracers.md lists the options, and where geth differs.
package tracer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// Names lists the tracers.
var Names = []string{"callTracer", "prestateTracer", "structLogger", "flatCallTracer", "4byteTracer"}

var (
	// ErrUnknown marks a name that is not in [Names].
	ErrUnknown = errors.New("unknown tracer")
	// ErrTooLarge marks a call tree that would take over 128 MiB to hold.
	ErrTooLarge = errors.New("call tree is too large")
)

// A Tracer is one of the tracers with its options. It is safe for concurrent use.
type Tracer struct {
	name   string
	format format
}

// Name returns one of [Names].
func (t *Tracer) Name() string { return t.name }

// Omits says in words what the traces of xs lack that other options would add.
func (t *Tracer) Omits(xs []*vm.Execution) []string {
	var omitted []string
	note := func(is bool, what string) {
		if is {
			omitted = append(omitted, what)
		}
	}
	switch f := t.format.(type) {
	case *callTracer:
		note(f.OnlyTopCall, "inner calls")
		note(!f.WithLog && slices.ContainsFunc(xs, func(x *vm.Execution) bool { return len(x.Receipt.Logs) > 0 }), "logs")
	case *prestateTracer:
		note(f.DisableCode, "code")
		note(f.DisableStorage, "storage")
	case *structLogger:
		note(f.Limit != 0, "steps past the limit")
		note(f.DisableStack, "each step's stack")
		note(!f.EnableMemory, "each step's memory")
		note(f.DisableStorage, "each step's storage")
		note(!f.EnableReturnData, "each step's return data")
	}
	return omitted
}

// A format is a tracer's options, as JSON fills them.
type format interface {
	// trace writes nothing if it fails with ErrTooLarge.
	trace(w *writer, blockHash larchain.Hash, x *vm.Execution) error
}

// New returns the named tracer, or the struct logger for an empty name. Config
// is a JSON object of its options, or empty. As in geth, options that the
// tracer does not have are ignored.
func New(name string, config json.RawMessage) (*Tracer, error) {
	if i := slices.IndexFunc(Names, func(known string) bool { return strings.EqualFold(known, cmp.Or(name, "structLogger")) }); i >= 0 {
		name = Names[i]
	}
	var f format
	switch name {
	case "callTracer":
		f = new(callTracer)
	case "prestateTracer":
		f = new(prestateTracer)
	case "structLogger":
		f = new(structLogger)
	case "flatCallTracer":
		f = new(flatCallTracer)
	case "4byteTracer":
		f = new(fourByteTracer)
	default:
		return nil, fmt.Errorf("%w %.40q: there are %s", ErrUnknown, name, strings.Join(Names, ", "))
	}
	if err := parseOptions(config, f); err != nil {
		return nil, err
	}
	if p, ok := f.(*prestateTracer); ok && p.DiffMode && p.IncludeEmpty {
		return nil, errors.New("cannot use diffMode with includeEmpty")
	}
	return &Tracer{name, f}, nil
}

// FromRPC returns the tracer that the last parameter of geth's debug_trace
// methods asks for. The struct logger's options may stand beside "tracer", as
// geth has them, or in "tracerConfig" like those of the others.
func FromRPC(options json.RawMessage) (*Tracer, error) {
	var o struct {
		Tracer       string
		TracerConfig json.RawMessage
	}
	if err := parseOptions(options, &o); err != nil {
		return nil, err
	}
	t, err := New(o.Tracer, o.TracerConfig)
	if err != nil {
		return nil, err
	}
	if logger, ok := t.format.(*structLogger); ok {
		if err := parseOptions(options, logger); err != nil {
			return nil, err
		}
	}
	return t, nil
}

func parseOptions(text json.RawMessage, into any) error {
	if len(text) == 0 {
		return nil
	}
	err := json.Unmarshal(text, into)
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		if wrong.Field == "" {
			return fmt.Errorf("tracer options must be a JSON object, not a JSON %s", wrong.Value)
		}
		return fmt.Errorf("tracer option %s cannot be a JSON %s", wrong.Field, wrong.Value)
	}
	if err != nil {
		return fmt.Errorf("tracer options: %w", err)
	}
	return nil
}

// Write streams the trace of x to dst as one JSON value, without a newline.
// It fails with [ErrTooLarge] before any output; otherwise only if dst fails or
// ctx ends, which leaves the JSON unfinished.
func (t *Tracer) Write(ctx context.Context, dst io.Writer, blockHash larchain.Hash, x *vm.Execution) error {
	w := newWriter(ctx, dst)
	if err := t.format.trace(w, blockHash, x); err != nil {
		return err
	}
	return w.flush()
}
