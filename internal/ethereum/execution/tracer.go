package execution

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/eth/tracers"
	"github.com/ethereum/go-ethereum/eth/tracers/logger"
	"github.com/ethereum/go-ethereum/eth/tracers/native"
	"github.com/ethereum/go-ethereum/params"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/ethereum/replay"
	"github.com/larchain/tracewell/internal/proof/item"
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
		_, err = tracers.DefaultDirectory.New(t.name, &tracers.Context{BlockNumber: new(big.Int)}, t.config, forks) // it checks the options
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
		return t.startNamed(t.name, t.config, at)
	}
	l := logger.NewStructLogger(&t.logger)
	return &tracers.Tracer{Hooks: l.Hooks(), GetResult: l.GetResult}, nil
}

func (t *tracer) startNamed(name string, config json.RawMessage, at *tracers.Context) (*tracers.Tracer, error) {
	switch name { // newTracer has checked the options
	case "callTracer":
		var own struct{ OnlyTopCall, WithLog bool }
		if _ = json.Unmarshal(config, &own); !own.OnlyTopCall {
			return (&tree{withLog: own.WithLog}).tracer(), nil
		}
	case "erc7562Tracer":
		var own struct {
			WithLog        bool
			IgnoredOpcodes []hexutil.Uint64
		}
		_ = json.Unmarshal(config, &own)
		return newAccessTree(own.WithLog, own.IgnoredOpcodes), nil
	case "muxTracer":
		var configs map[string]json.RawMessage
		_ = json.Unmarshal(config, &configs)
		names, inner := slices.Collect(maps.Keys(configs)), make([]*tracers.Tracer, len(configs))
		for i, name := range names {
			var err error
			if inner[i], err = t.startNamed(name, configs[name], at); err != nil {
				return nil, err
			}
		}
		return native.NewMuxTracer(names, inner)
	}
	return tracers.DefaultDirectory.New(name, at, config, t.forks)
}

// Trace sends nothing until the trace is whole. Besides dst's and ctx's, its errors are [chain.ErrTraceTooLarge], after
// which ctx's task can go on, [chain.ErrTimeout], and [item.ErrUnsupported] for a tracer which fails, or reads more than the transaction.
func (t *tracer) Trace(ctx context.Context, dst io.Writer, plain *chain.Execution) error {
	limits := chain.Within(ctx)
	defer limits.Task.Shed(0)
	result, err := t.result(limits, plain.Runner.(runner).Execution)
	if crash, ok := errors.AsType[*panics.Error](err); ok {
		return fmt.Errorf("%w: %s fails on this transaction: %v", item.ErrUnsupported, t.name, crash.Value)
	} else if err != nil {
		return err
	}
	limits.Task.Shed(cap(result))
	_, err = dst.Write(result)
	return err
}

var errNoRoom = fmt.Errorf("%w: %w; ask for less of it", chain.ErrTraceTooLarge, budget.ErrTooLarge)

func (t *tracer) result(limits chain.Options, x *replay.Execution) (json.RawMessage, error) {
	began := time.Now()
	room, bounded := limits.Task.Room()
	tick := func(work, bytes int) error {
		if t.timeout > 0 && time.Since(began) > t.timeout {
			return chain.ErrTimeout
		} else if bounded && bytes > room {
			return cmp.Or(limits.Tick(work, 0), errNoRoom)
		}
		return limits.Tick(work, bytes)
	}
	if bounded && x.Cost.Memory > room {
		return nil, errNoRoom
	} else if err := limits.Task.Expect(x.Cost.Memory); err != nil {
		return nil, err
	}
	own, err := t.start(&tracers.Context{BlockHash: x.Hash, BlockNumber: x.Header.Number, TxIndex: x.Index, TxHash: x.Tx.Hash()})
	if err = cmp.Or(err, tick(len(t.config), 0)); err != nil { // the options are read anew for each transaction
		return nil, err
	}
	meter := &replay.Meter{Tick: tick}
	s := t.newScale(x, meter)
	if err := x.Watch(meter, s.around(x, own.Hooks)); err != nil {
		return nil, err
	} else if err := limits.Task.Afford(s.encoding); err != nil {
		return nil, err
	}
	result, err := own.GetResult()
	return result, cmp.Or(err, tick(s.encoding, 0))
}
