package tracer

import (
	"slices"
	"strings"

	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// PastLimit is what [Tracer.Omits] says of a struct logger with a limit.
const PastLimit = "steps past the limit"

// Omits says in words what the traces of xs lack that other options would add.
func (t *Tracer) Omits(xs []*chain.Execution) []string {
	var omitted []string
	note := func(is bool, what string) {
		if is {
			omitted = append(omitted, what)
		}
	}
	hasLogs := slices.ContainsFunc(xs, func(x *chain.Execution) bool { return len(x.Receipt.Logs) > 0 })
	switch f := t.format.(type) {
	case *callTracer:
		note(f.OnlyTopCall && slices.ContainsFunc(xs, func(x *chain.Execution) bool { return x.Calls > 1 }), "inner calls")
		note(!f.WithLog && hasLogs, "logs")
	case *erc7562Tracer:
		note(!f.WithLog && hasLogs, "logs")
		var names []string
		for op, ignored := range f.ignored() {
			if ignored && !IgnoredByDefault(vm.Op(op)) {
				names = append(names, vm.Op(op).String())
			}
		}
		note(names != nil, "the counts of "+strings.Join(names, ", "))
	case *muxTracer:
		for _, inner := range f.tracers {
			omitted = append(omitted, inner.Omits(xs)...)
		}
	case *prestateTracer:
		var code, storage bool
		for _, x := range xs {
			code = code || slices.ContainsFunc(x.Accounts, func(a chain.AccountAccess) bool { return len(a.Before.Code)+len(a.After.Code) > 0 })
			storage = storage || slices.ContainsFunc(x.Slots, func(s chain.SlotAccess) bool { return !s.PriceOnly && (!f.DiffMode || s.Before != s.After) })
		}
		note(f.DisableCode && code, "code")
		note(f.DisableStorage && storage, "storage")
	case *structLogger:
		note(f.Limit != 0, PastLimit)
		note(f.DisableStack, "each step's stack")
		note(!f.EnableMemory, "each step's memory")
		note(f.DisableStorage, "each step's storage")
		note(!f.EnableReturnData, "each step's return data")
	}
	return omitted
}
