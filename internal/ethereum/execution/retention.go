package execution

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/ethereum/go-ethereum/eth/tracers/logger"

	"github.com/larchain/tracewell/internal/chain"
)

// A retention says what a tracer keeps. A muxTracer keeps each thing once for each of its tracers that does.
type retention struct {
	// trees keep each call inside its caller, and lists keep them side by side. topCalls keep only the outermost.
	trees, lists, topCalls int
	// shortLists are the lists that drop a call of a precompile when it ends.
	shortLists int

	logs, preimages, states, codes, accesses, selectors int
	steps                                               *logger.Config
}

// note adds a tracer. It refuses a name that geth would take for JavaScript, even within a muxTracer.
func (a *retention) note(name string, config json.RawMessage) error {
	var o struct {
		OnlyTopCall, WithLog, IncludePrecompiles, DisableCode bool
		StackTopItemsSize                                     int
	}
	_ = json.Unmarshal(config, &o) // geth reports a wrong config
	switch name {
	case "callTracer":
		a.trees, a.topCalls, a.logs = a.trees+oneIf(!o.OnlyTopCall), a.topCalls+oneIf(o.OnlyTopCall), a.logs+oneIf(o.WithLog)
	case "flatCallTracer":
		a.lists, a.shortLists = a.lists+1, a.shortLists+oneIf(!o.IncludePrecompiles)
	case "erc7562Tracer":
		if o.StackTopItemsSize < 0 {
			return errors.New("tracer option stackTopItemsSize cannot be negative")
		}
		a.trees, a.logs = a.trees+1, a.logs+oneIf(o.WithLog)
		a.preimages, a.accesses = a.preimages+1, a.accesses+1
	case "keccak256PreimageTracer":
		a.preimages++
	case "prestateTracer":
		a.states, a.codes = a.states+1, a.codes+oneIf(!o.DisableCode)
	case "4byteTracer":
		a.selectors++
	case "noopTracer":
	case "muxTracer":
		var inner map[string]json.RawMessage
		if err := chain.ParseOptions(config, &inner); err != nil {
			return err
		} else if inner[name] != nil {
			return fmt.Errorf("a %s cannot hold another", name)
		}
		for name, config := range inner {
			if err := a.note(name, config); err != nil {
				return err
			}
		}
	default:
		return fmt.Errorf("%w %.40q: there are %s, and none in JavaScript", chain.ErrUnknownTracer, name, strings.Join(Tracers, ", "))
	}
	return nil
}

func oneIf(is bool) int {
	if is {
		return 1
	}
	return 0
}
