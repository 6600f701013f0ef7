package compare

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
)

// Tracer returns the tracer, and its options, that give a trace of the claim's shape.
func (c Claim) Tracer() (name, config string) {
	traces := list{c.trace}
	if entries, _ := c.trace.(list); len(entries) > 0 && !has(entries[0], "action") {
		traces = nil
		for _, entry := range entries {
			traces = append(traces, field(entry, "result"))
		}
	}
	some := func(key string) bool { return mentions(traces, key) }
	options := map[string]bool{}
	switch {
	case some("structLogs"):
		name = "structLogger"
		options["enableMemory"], options["enableReturnData"] = some("memory"), some("returnData")
		options["disableStack"], options["disableStorage"] = !some("stack"), !some("storage")
	case some("action"):
		name = "flatCallTracer"
	case some("usedOpcodes"):
		name, options["withLog"] = "erc7562Tracer", some("logs")
	case some("balance") || some("pre"):
		name, options["diffMode"] = "prestateTracer", some("pre")
	case !some("from") && slices.ContainsFunc(traces, isSelectorCount):
		name = "4byteTracer"
	default:
		name, options["withLog"] = "callTracer", some("logs")
	}
	if maps.DeleteFunc(options, func(_ string, set bool) bool { return !set }); len(options) > 0 {
		text, _ := json.Marshal(options) // a map of booleans always encodes
		config = string(text)
	}
	return name, config
}

func isSelectorCount(trace any) bool {
	o, ok := trace.(object)
	for key := range o {
		ok = ok && strings.Contains(key, "-")
	}
	return ok
}

// mentions reports whether any object in a value has the key.
func mentions(value any, key string) bool {
	switch v := value.(type) {
	case object:
		return has(v, key) || mentions(slices.Collect(maps.Values(v)), key)
	case list:
		return slices.ContainsFunc(v, func(element any) bool { return mentions(element, key) })
	}
	return false
}

func has(value any, key string) bool { return field(value, key) != nil }

// field returns a member of an object, or nil if there is none or no object.
func field(value any, key string) any {
	o, _ := value.(object)
	return o[key]
}
