package compare

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
)

// The shape of each tracer's JSON. Members are listed in the order in which they are compared.

// traceRule returns the rule for what a tracer gives for one transaction.
func traceRule(name string) rule {
	switch name {
	case "callTracer":
		return func(w *walk, where string, v, c any) *Difference { return call(where, "0")(w, where, v, c) }
	case "flatCallTracer":
		return flatFrames
	case "structLogger":
		return steps
	case "4byteTracer":
		return keyed(selector, exact(integer))
	case "prestateTracer":
		return prestate
	}
	return identical
}

// identical is the rule for a tracer whose providers are not known to differ in spelling.
func identical(w *walk, where string, verified, claimed any) *Difference {
	v, isObject := verified.(object)
	if c, ok := claimed.(object); isObject && ok {
		names := slices.AppendSeq(slices.Collect(maps.Keys(v)), maps.Keys(c))
		slices.Sort(names)
		for _, name := range slices.Compact(names) {
			if v[name] == nil && c[name] == nil { // no tracer writes null, and a reader of keys sees this one
				return &Difference{within(where, show(name)), "nothing", "null"}
			} else if d := identical(w, within(where, show(name)), v[name], c[name]); d != nil {
				return d
			}
		}
		return nil
	}
	_, isList := verified.(list)
	if _, ok := claimed.(list); isList && ok {
		return listOf(identical)(w, where, verified, claimed)
	} else if isList || isObject || verified != claimed {
		return differ(where, verified, claimed)
	}
	return nil
}

func blockRule(trace rule) rule {
	return numbered("transaction", record(optional("txHash", exact(data)), required("error", text), inline("result", trace)))
}

// call compares how a call began, then what it did, then how it ended. So a
// changed inner call is named, and not the outer one whose gas it changed.
func call(outer, path string) rule {
	return func(w *walk, _ string, v, c any) *Difference {
		where := within(outer, "call "+path)
		if (v == nil) != (c == nil) {
			return &Difference{where, brief(v), brief(c)}
		}
		calls := indexed(func(_ string, i int) (string, rule) { return "", call(outer, path+"."+strconv.Itoa(i)) })
		return w.members(where+" ("+brief(v)+")", v, c, callMembers(calls))
	}
}

func callMembers(calls rule) []member {
	return []member{
		required("type", text), required("from", data), required("to", data), required("value", quantity), required("input", data),
		required("gas", quantity), inline("calls", calls), inline("logs", logs),
		required("error", text), required("output", data), required("gasUsed", quantity), optional("revertReason", lax(text)),
	}
}

func brief(call any) string {
	if call == nil {
		return "no such call"
	}
	to := "nowhere"
	if has(call, "to") {
		to = show(field(call, "to"))
	}
	return show(field(call, "type")) + " to " + to
}

var (
	logs = numbered("log", record(
		required("address", data), nested("topics", listOf(exact(data))), required("data", data),
		optional("index", exact(quantity)), optional("position", exact(quantity)),
	))

	flatFrames = numbered("frame", record(
		required("type", text), nested("traceAddress", listOf(exact(integer))),
		nested("action", record(
			required("callType", text), optional("creationMethod", exact(text)), required("from", data), required("to", data),
			required("value", quantity), required("input", data), required("init", data), required("gas", quantity),
		)),
		required("subtraces", integer), required("error", text),
		nested("result", record(required("address", data), required("code", data), required("output", data), required("gasUsed", quantity))),
		optional("blockHash", exact(data)), optional("blockNumber", exact(integer)),
		optional("transactionHash", exact(data)), optional("transactionPosition", exact(integer)),
	))

	steps = record(
		inline("structLogs", numbered("step", record(
			required("pc", integer), required("op", text), required("depth", integer), required("gas", integer), required("gasCost", integer),
			nested("stack", listOf(exact(word))), nested("memory", listOf(exact(bareData))),
			nested("storage", keyed(bareData, exact(bareData))), required("returnData", data), required("error", text),
		))),
		required("truncated", flag), required("failed", flag), required("returnValue", bareData), required("gas", integer),
	)

	accountsBefore = accounts(lax)
	// After a transaction, a member that is left out has not changed, and one that is zero has.
	stateDiff = record(nested("pre", accountsBefore), nested("post", accounts(exact)))
)

func accounts(compare func(scalar) rule) rule {
	return keyed(data, record(
		nested("balance", compare(quantity)), nested("nonce", compare(integer)), nested("code", compare(data)),
		optional("codeHash", exact(data)), nested("storage", keyed(bareData, exact(bareData))),
	))
}

func prestate(w *walk, where string, v, c any) *Difference {
	if has(v, "pre") {
		return stateDiff(w, where, v, c)
	}
	return accountsBefore(w, where, v, c)
}

// numbered is the rule for a list whose elements are called "noun 0" and so on.
func numbered(noun string, element rule) rule {
	return indexed(func(where string, i int) (string, rule) { return within(where, fmt.Sprint(noun, " ", i)), element })
}

func listOf(element rule) rule {
	return indexed(func(where string, i int) (string, rule) { return fmt.Sprintf("%s[%d]", where, i), element })
}
