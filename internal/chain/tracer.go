package chain

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
)

// A Tracer is one of a chain's tracers, with its options. It is safe for concurrent use.
type Tracer interface {
	// Name returns the name that geth has for it.
	Name() string
	// Untimed returns the tracer without its "timeout" option, which is the tracer itself if it has none.
	Untimed() Tracer
	// Trace sends the trace of one of the chain's executions to dst, as one JSON value without a newline.
	// ctx's budget pays for the run. After an error, the JSON may be unfinished. But nothing is sent
	// before [ErrTraceTooLarge], or before [item.ErrUnsupported] for a tracer that cannot follow the transaction. ctx's budget can go on after those.
	Trace(ctx context.Context, dst io.Writer, x *Execution) error
}

// TracerNamed returns a chain's tracer by its name, and its "tracerConfig", which may be empty.
func TracerNamed(c Chain, name string, config json.RawMessage) (Tracer, error) {
	var options struct {
		Tracer string          `json:"tracer"`
		Config json.RawMessage `json:"tracerConfig,omitempty"`
	}
	if options.Tracer = name; len(config) > 0 {
		if err := ParseOptions(config, &options.Config); err != nil {
			return nil, err
		}
	}
	text, _ := json.Marshal(options) // a string, and valid JSON
	return c.Tracer(text)
}

// ParseOptions reads a tracer's options, which may be empty. Its errors name the option that is wrong.
func ParseOptions(text json.RawMessage, into any) error {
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
