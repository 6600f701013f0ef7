package compare

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/tracer"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// traces returns the claim's trace of each transaction.
func (c Claim) traces() (traces list) {
	entries, _ := c.trace.(list)
	if len(entries) == 0 || has(entries[0], "action") {
		return list{c.trace}
	}
	for _, entry := range entries {
		traces = append(traces, field(entry, "result"))
	}
	return traces
}

// isParity reports whether the claim is an answer of Parity's trace module: one list of
// frames for a whole block, or one whose first frame lacks just the intrinsic gas.
func (c Claim) isParity(r *query.Result) bool {
	frames, _ := c.trace.(list)
	if !has(at(frames, 0), "action") {
		return false
	} else if r.Index == query.WholeBlock {
		return true
	}
	tx := r.Executions()[0].Tx
	claimed, _ := quantity(field(field(frames[0], "action"), "gas"))
	return claimed == strings.TrimLeft(strconv.FormatUint(tx.Gas-vm.IntrinsicGas((*larchain.Transaction)(tx)), 16), "0")
}

// tracerOf returns the tracer that gives traces of this shape. An empty object has no shape to go by.
func tracerOf(traces list) string {
	var key string // of the first trace that has any
	var value any
	for _, trace := range traces {
		if _, isNumber := trace.(json.Number); isNumber {
			return "opcountTracer"
		} else if o, _ := trace.(object); len(o) > 0 {
			key = slices.Min(slices.Collect(maps.Keys(o)))
			value = o[key]
			break
		}
	}
	_, isCount := value.(json.Number)
	_, isText := value.(string)
	switch some := func(key string) bool { return mentions(traces, key) }; {
	case slices.Contains(tracer.Names, key):
		return "muxTracer"
	case some("structLogs"):
		return "structLogger"
	case some("action"):
		return "flatCallTracer"
	case some("usedOpcodes"):
		return "erc7562Tracer"
	case some("balance") || some("pre"):
		return "prestateTracer"
	case some("from"):
		return "callTracer"
	case isText && strings.HasPrefix(key, "0x"):
		return "keccak256PreimageTracer"
	case isCount && !strings.HasPrefix(key, "0x"):
		return []string{"unigramTracer", "bigramTracer", "trigramTracer"}[min(strings.Count(key, "-"), 2)]
	}
	return "4byteTracer"
}

// optionsOf returns the options with which the named tracer gives traces of this shape. Whatever
// they leave out is in [tracer.Tracer.Omits], so that a claim cannot hide it unremarked.
func optionsOf(ctx context.Context, r *query.Result, name string, traces list) (object, error) {
	options := object{}
	some := func(key string) bool { return mentions(traces, key) }
	set := func(option string, is bool) {
		if is {
			options[option] = true
		}
	}
	// leaveOut sets an option only if these transactions have something for it to leave out.
	leaveOut := func(option string, is bool) {
		omissions := func() int { return len(mustTracer(name, options).Omits(r.Executions())) }
		before := omissions()
		if set(option, is); omissions() == before {
			delete(options, option)
		}
	}
	switch name {
	case "callTracer":
		set("withLog", some("logs"))
		leaveOut("onlyTopCall", !some("calls"))
	case "flatCallTracer":
		set("convertParityErrors", anyObject(traces, func(o object) bool {
			failure, _ := o["error"].(string)
			return tracer.IsParityError(failure)
		}))
		set("includePrecompiles", callsPrecompile(r, traces))
	case "prestateTracer":
		set("diffMode", some("pre"))
		set("includeEmpty", !some("pre") && anyObject(traces, isEmptyAccount))
		leaveOut("disableCode", some("codeHash") && !some("code"))
		leaveOut("disableStorage", !some("storage"))
	case "structLogger":
		set("enableMemory", some("memory"))
		set("enableReturnData", some("returnData"))
		set("disableStack", !some("stack"))
		set("disableStorage", !some("storage"))
		if limited, err := isLimited(ctx, r, options, traces); err != nil {
			return nil, err
		} else if limited {
			options["limit"] = minLimit(traces)
		}
	case "erc7562Tracer":
		set("withLog", some("logs"))
		if ignored, err := ignoredOpcodes(ctx, r, traces); err != nil {
			return nil, err
		} else if ignored != nil {
			options["ignoredOpcodes"] = ignored
		}
	case "muxTracer":
		for _, inner := range tracer.Names {
			var parts list
			for _, trace := range traces {
				if has(trace, inner) && inner != name {
					parts = append(parts, field(trace, inner))
				}
			}
			if parts != nil {
				var err error
				if options[inner], err = optionsOf(ctx, r, inner, parts); err != nil {
					return nil, err
				}
			}
		}
	}
	return options, nil
}

// mustTracer returns a tracer with options that [optionsOf] has chosen.
func mustTracer(name string, options object) *tracer.Tracer {
	t, err := tracer.New(name, encode(options))
	if err != nil {
		panic(err)
	}
	return t
}

func encode(value any) []byte {
	text, _ := json.Marshal(value) // it is made of decoded JSON, numbers and booleans
	return text
}

func isEmptyAccount(o object) bool {
	balance, ok := quantity(o["balance"])
	return ok && balance == "" && !has(o, "nonce") && !has(o, "code") && !has(o, "codeHash")
}

// callsPrecompile reports whether flatCallTracer's traces have an inner call of a precompile, which geth drops by default.
func callsPrecompile(r *query.Result, traces list) bool {
	xs := r.Executions()
	return len(xs) > 0 && anyObject(traces, func(frame object) bool {
		var to chain.Address
		callee, _ := field(frame["action"], "to").(string)
		path, _ := frame["traceAddress"].(list)
		kind := field(frame["action"], "callType")
		return len(path) > 0 && (kind == "call" || kind == "staticcall") &&
			to.UnmarshalText([]byte(callee)) == nil && slices.Contains(xs[0].Precompiles, to)
	})
}

// isLimited reports whether the struct logger had a limit. Larchain's says so. Geth's just stops, so a limit is one that leaves steps out,
// unless the claim says that it is whole.
func isLimited(ctx context.Context, r *query.Result, options object, traces list) (bool, error) {
	if r.Block.Chain.Kind() == chain.Larchain || slices.ContainsFunc(traces, func(trace any) bool { return has(trace, "truncated") }) {
		return slices.ContainsFunc(traces, func(trace any) bool { return field(trace, "truncated") == true }), nil
	}
	further := maps.Clone(options)
	further["limit"] = minLimit(traces) + nextStepBytes(traces)
	all, err := traceUnder(ctx, r, "structLogger", further)
	return countSteps(Claim{trace: all}.traces()) > countSteps(traces), err
}

// nextStepBytes returns by how much [minLimit] must rise to let every trace have one more step.
func nextStepBytes(traces list) (size int) {
	for _, trace := range traces {
		if steps, _ := field(trace, "structLogs").(list); len(steps) > 0 {
			size = max(size, len(encode(steps[len(steps)-1])))
		}
	}
	return size
}

func countSteps(traces list) (count int) {
	for _, trace := range traces {
		steps, _ := field(trace, "structLogs").(list)
		count += len(steps)
	}
	return count
}

// traceUnder returns the result's own trace, decoded.
func traceUnder(ctx context.Context, r *query.Result, name string, options object) (any, error) {
	t, err := tracerFor(r, name, encode(options))
	if err != nil {
		return nil, err
	}
	var text boundedBuffer
	if err := r.WriteTrace(ctx, &text, t); err != nil {
		return nil, err
	}
	return text.decode()
}

// minLimit returns the least limit of the struct logger that lets every trace reach its last step.
func minLimit(traces list) int {
	limit := 1
	for _, trace := range traces {
		steps, _ := field(trace, "structLogs").(list)
		size := 0
		for _, step := range steps[:max(len(steps)-1, 0)] {
			size += len(encode(step))
		}
		limit = max(limit, size)
	}
	return limit
}

// ignoredOpcodes returns the opcodes that ran and that the traces never count. It returns nil unless they count one that
// is ignored by default: with no such sign of a list of their own, an opcode that is missing is a difference.
func ignoredOpcodes(ctx context.Context, r *query.Result, traces list) ([]larchain.Quantity, error) {
	counted := opcodesIn(traces)
	if !slices.ContainsFunc(counted, func(op larchain.Quantity) bool { return tracer.IgnoredByDefault(vm.Op(op)) }) {
		return nil, nil
	}
	all, err := traceUnder(ctx, r, "erc7562Tracer", object{"ignoredOpcodes": list{}})
	return slices.DeleteFunc(opcodesIn(all), func(op larchain.Quantity) bool { return slices.Contains(counted, op) }), err
}

// opcodesIn returns the opcodes that erc7562Tracer's frames count, in order.
func opcodesIn(value any) []larchain.Quantity {
	seen := map[larchain.Quantity]bool{}
	anyObject(value, func(frame object) bool {
		counts, _ := frame["usedOpcodes"].(object)
		for key := range counts {
			var op larchain.Quantity
			if op.UnmarshalText([]byte(key)) == nil && op <= 0xff {
				seen[op] = true
			}
		}
		return false
	})
	return append([]larchain.Quantity{}, slices.Sorted(maps.Keys(seen))...)
}

// mentions reports whether any object in a value has the key.
func mentions(value any, key string) bool {
	return anyObject(value, func(o object) bool { return has(o, key) })
}

// anyObject reports whether any object in a value passes a test.
func anyObject(value any, test func(object) bool) bool {
	switch v := value.(type) {
	case object:
		return test(v) || anyObject(slices.Collect(maps.Values(v)), test)
	case list:
		return slices.ContainsFunc(v, func(element any) bool { return anyObject(element, test) })
	}
	return false
}

func has(value any, key string) bool { return field(value, key) != nil }

// field returns a member of an object, or nil if there is none or no object.
func field(value any, key string) any {
	o, _ := value.(object)
	return o[key]
}
