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
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// Names lists the tracers.
var Names = []string{
	"callTracer", "prestateTracer", "structLogger", "flatCallTracer", "4byteTracer", "muxTracer", "noopTracer",
	"keccak256PreimageTracer", "opcountTracer", "unigramTracer", "bigramTracer", "trigramTracer", "erc7562Tracer",
}

// canonical returns the one of [Names] that a name means in any case, or else the name.
func canonical(name string) string {
	if i := slices.IndexFunc(Names, func(known string) bool { return strings.EqualFold(known, name) }); i >= 0 {
		return Names[i]
	}
	return cmp.Or(name, "structLogger")
}

var (
	// ErrUnknown marks a name that is not in [Names].
	ErrUnknown = chain.ErrUnknownTracer
	// ErrTimeout marks a trace that took longer than its "timeout" option allows. The text is geth's.
	ErrTimeout = chain.ErrTimeout
)

// A Tracer is one of the tracers with its options. It is safe for concurrent use.
type Tracer struct {
	name   string
	format format
	common
}

// common holds the options that every tracer has.
type common struct {
	Timeout duration `json:"timeout"`
}

type duration time.Duration

func (d *duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	if err != nil || parsed <= 0 {
		return fmt.Errorf(`timeout %.40q is not a time such as "10s"`, text)
	}
	*d = duration(parsed)
	return nil
}

// Untimed implements [chain.Tracer].
func (t *Tracer) Untimed() chain.Tracer {
	if t.Timeout == 0 {
		return t
	}
	return &Tracer{name: t.name, format: t.format}
}

// Name returns one of [Names].
func (t *Tracer) Name() string { return t.name }

// A format is a tracer's options, as JSON fills them.
type format interface {
	// trace leaves any failure in w.
	trace(w *writer, blockHash larchain.Hash, x *vm.Execution)
}

// New returns the named tracer, or the struct logger for an empty name. Config
// is a JSON object of its options, or empty. As in geth, options that the
// tracer does not have are ignored.
func New(name string, config json.RawMessage) (*Tracer, error) {
	name = canonical(name)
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
	case "muxTracer":
		f = new(muxTracer)
	case "noopTracer":
		f = new(noopTracer)
	case "keccak256PreimageTracer":
		f = new(preimageTracer)
	case "erc7562Tracer":
		f = new(erc7562Tracer)
	case "opcountTracer":
		f = new(opcountTracer)
	case "unigramTracer":
		f = &gramTracer{1}
	case "bigramTracer":
		f = &gramTracer{2}
	case "trigramTracer":
		f = &gramTracer{3}
	default:
		return nil, fmt.Errorf("%w %.40q: there are %s", ErrUnknown, name, strings.Join(Names, ", "))
	}
	t := &Tracer{name: name, format: f}
	if err := cmp.Or(chain.ParseOptions(config, f), chain.ParseOptions(config, &t.common)); err != nil {
		return nil, err
	}
	if p, ok := f.(*prestateTracer); ok && p.DiffMode && p.IncludeEmpty {
		return nil, errors.New("cannot use diffMode with includeEmpty")
	}
	return t, nil
}

// Ignored returns the names of those options in config that the tracer does not have. New must have accepted config.
func (t *Tracer) Ignored(config json.RawMessage) (names []string) {
	var options map[string]json.RawMessage
	_ = json.Unmarshal(config, &options) // it is an object, or empty
	if mux, ok := t.format.(*muxTracer); ok {
		for _, inner := range mux.tracers {
			for name, config := range options {
				if canonical(name) == inner.name {
					names = append(names, inner.Ignored(config)...)
				}
			}
		}
		return names
	}
	for _, name := range slices.Sorted(maps.Keys(options)) {
		known := strings.EqualFold(name, "timeout")
		for field := range reflect.TypeOf(t.format).Elem().Fields() {
			known = known || field.IsExported() && strings.EqualFold(name, field.Tag.Get("json"))
		}
		if !known {
			names = append(names, name)
		}
	}
	return names
}

// FromRPC returns the tracer that the last parameter of geth's debug_trace
// methods asks for. The timeout and the struct logger's options may stand beside "tracer", as
// geth has them, or in "tracerConfig" like those of the others.
func FromRPC(options json.RawMessage) (*Tracer, error) {
	var o struct {
		Tracer       string
		TracerConfig json.RawMessage
	}
	if err := chain.ParseOptions(options, &o); err != nil {
		return nil, err
	}
	t, err := New(o.Tracer, o.TracerConfig)
	if err != nil {
		return nil, err
	}
	if logger, ok := t.format.(*structLogger); ok {
		err = chain.ParseOptions(options, logger)
	}
	return t, cmp.Or(err, chain.ParseOptions(options, &t.common))
}

// Trace implements [chain.Tracer].
func (t *Tracer) Trace(ctx context.Context, dst io.Writer, x *chain.Execution) error {
	return t.Write(ctx, dst, x.BlockHash, vm.Of(x))
}

// Write streams the trace of x to dst as one JSON value, without a newline.
// It fails, and leaves the JSON unfinished, only if dst or a temporary file fails, ctx ends, ctx's
// budget refuses it, or with [ErrTimeout].
func (t *Tracer) Write(ctx context.Context, dst io.Writer, blockHash larchain.Hash, x *vm.Execution) error {
	w := newWriter(ctx, dst)
	if t.Timeout != 0 {
		w.deadline = time.Now().Add(time.Duration(t.Timeout))
	}
	if w.fail(w.task.Expect(x.Memory)) == nil {
		t.format.trace(w, blockHash, x)
	}
	return w.flush()
}
