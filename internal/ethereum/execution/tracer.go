package execution

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/eth/tracers"
	"github.com/ethereum/go-ethereum/eth/tracers/logger"
	_ "github.com/ethereum/go-ethereum/eth/tracers/native" // which lists its tracers in tracers.DefaultDirectory
	"github.com/ethereum/go-ethereum/params"

	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/ethereum/replay"
)

const structLogger = "structLogger"

// Tracers lists those that an Ethereum chain has: all of geth's that are not JavaScript.
var Tracers = []string{
	"callTracer", "prestateTracer", structLogger, "flatCallTracer", "4byteTracer", "muxTracer", "noopTracer", "keccak256PreimageTracer", "erc7562Tracer",
}

// A tracer is one of geth's, with its options.
type tracer struct {
	forks   *params.ChainConfig
	name    string
	config  json.RawMessage
	logger  logger.Config
	timeout time.Duration
	retention
}

func newTracer(forks *params.ChainConfig, options json.RawMessage) (chain.Tracer, error) {
	var o struct {
		logger.Config
		Tracer, Timeout string
		TracerConfig    json.RawMessage
	}
	if err := chain.ParseOptions(options, &o); err != nil {
		return nil, err
	}
	t := &tracer{forks: forks, name: cmp.Or(o.Tracer, structLogger), config: o.TracerConfig, logger: o.Config}
	if i := slices.IndexFunc(Tracers, func(known string) bool { return strings.EqualFold(known, t.name) }); i >= 0 {
		t.name = Tracers[i]
	}
	var inner struct{ Timeout string } // the command line and Go give it there
	err := chain.ParseOptions(t.config, &inner)
	if err != nil {
		return nil, err
	}
	if o.Timeout = cmp.Or(o.Timeout, inner.Timeout); o.Timeout != "" {
		if t.timeout, err = time.ParseDuration(o.Timeout); err != nil || t.timeout <= 0 {
			return nil, fmt.Errorf(`timeout %.40q is not a time such as "10s"`, o.Timeout)
		}
	}
	if t.name == structLogger {
		// Its options may stand beside "tracer", as geth has them, or in "tracerConfig" like those of the others.
		err, t.steps = chain.ParseOptions(t.config, &t.logger), &t.logger
	} else if err = t.note(t.name, t.config); err == nil {
		_, err = t.start(&tracers.Context{BlockNumber: new(big.Int)})
	}
	if err != nil {
		return nil, err
	}
	return t, nil
}

func (t *tracer) Name() string { return t.name }

func (t *tracer) Untimed() chain.Tracer {
	if t.timeout == 0 {
		return t
	}
	untimed := *t
	untimed.timeout = 0
	return &untimed
}

func (t *tracer) start(at *tracers.Context) (*tracers.Tracer, error) {
	if t.name != structLogger {
		return tracers.DefaultDirectory.New(t.name, at, t.config, t.forks)
	}
	l := logger.NewStructLogger(&t.logger)
	return &tracers.Tracer{Hooks: l.Hooks(), GetResult: l.GetResult}, nil
}

// Trace sends nothing until the trace is whole. Besides dst's and ctx's, its errors are [chain.ErrTraceTooLarge],
// [chain.ErrTimeout], and that of [replay.Execution.Watch] for a tracer which reads more than the transaction.
func (t *tracer) Trace(ctx context.Context, dst io.Writer, plain *chain.Execution) error {
	x, limits, began := plain.Runner.(runner).Execution, chain.Within(ctx), time.Now()
	if err := limits.Task.Expect(x.Cost.Memory); err != nil {
		return err
	}
	own, err := t.start(&tracers.Context{BlockHash: x.Hash, BlockNumber: x.Header.Number, TxIndex: x.Index, TxHash: x.Tx.Hash()})
	if err != nil {
		return err
	}
	meter := &replay.Meter{Tick: func(work, bytes int) error {
		if t.timeout > 0 && time.Since(began) > t.timeout {
			return chain.ErrTimeout
		}
		return limits.Tick(work, bytes)
	}}
	if err := x.Watch(meter, t.weighing(x, meter, own.Hooks)); err != nil {
		return err
	}
	result, err := own.GetResult()
	if err == nil {
		_, err = dst.Write(result)
	}
	return err
}
