package compare

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strconv"
	"strings"
)

// Each function here takes a place's name, the verified value and the claimed one.

func blocks(verified, claimed any) *Difference {
	return elements("the block", verified, claimed, func(i int, v, c any) *Difference {
		where := fmt.Sprintf("transaction %d", i)
		if has(c, "txHash") || v == nil {
			if d := fields(where, v, c, "txHash"); d != nil {
				return d
			}
		}
		if d := fields(where, v, c, "error"); d != nil {
			return d
		}
		return traces(where, field(v, "result"), field(c, "result"))
	})
}

func traces(where string, verified, claimed any) *Difference {
	_, flat := verified.(list)
	switch {
	case flat:
		return elements(where, verified, claimed, func(i int, v, c any) *Difference {
			keys := []string{"type", "traceAddress", "action", "subtraces", "error", "result"}
			return fields(within(where, fmt.Sprint("frame ", i)), v, c, stated(c, keys, "blockHash", "blockNumber", "transactionHash", "transactionPosition")...)
		})
	case has(verified, "structLogs"):
		if d := elements(within(where, "structLogs"), field(verified, "structLogs"), field(claimed, "structLogs"), func(i int, v, c any) *Difference {
			return fields(within(where, fmt.Sprint("step ", i)), v, c, "pc", "op", "depth", "gas", "gasCost", "stack", "memory", "storage", "returnData", "error")
		}); d != nil {
			return d
		}
		return fields(where, verified, claimed, "failed", "returnValue", "gas")
	case has(verified, "from"):
		return calls(where, "0", verified, claimed)
	}
	return values(where, "", verified, claimed)
}

// calls compares how a call began, then what it did, then how it ended. So a
// changed inner call is named, and not the outer one whose gas it changed.
func calls(outer, path string, verified, claimed any) *Difference {
	where := within(outer, "call "+path)
	if (verified == nil) != (claimed == nil) {
		return &Difference{where, brief(verified), brief(claimed)}
	}
	where += " (" + brief(verified) + ")"
	if d := fields(where, verified, claimed, "type", "from", "to", "value", "input", "gas"); d != nil {
		return d
	}
	if d := elements(within(where, "calls"), field(verified, "calls"), field(claimed, "calls"), func(i int, v, c any) *Difference {
		return calls(outer, path+"."+strconv.Itoa(i), v, c)
	}); d != nil {
		return d
	}
	if d := elements(within(where, "logs"), field(verified, "logs"), field(claimed, "logs"), func(i int, v, c any) *Difference {
		return fields(within(where, fmt.Sprint("log ", i)), v, c, stated(c, []string{"address", "topics", "data"}, "index", "position")...)
	}); d != nil {
		return d
	}
	return fields(where, verified, claimed, stated(claimed, []string{"error", "output", "gasUsed"}, "revertReason")...)
}

// stated adds to keys those that older providers leave out, if the claim has them.
func stated(claimed any, keys []string, optional ...string) []string {
	return append(keys, slices.DeleteFunc(optional, func(key string) bool { return !has(claimed, key) })...)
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

func fields(where string, verified, claimed any, keys ...string) *Difference {
	for _, key := range keys {
		if d := values(within(where, show(key)), key, field(verified, key), field(claimed, key)); d != nil {
			return d
		}
	}
	return nil
}

// elements pairs up two lists, with nil for what the shorter one lacks.
func elements(where string, verified, claimed any, compare func(i int, v, c any) *Difference) *Difference {
	vs, _ := verified.(list)
	cs, isList := claimed.(list)
	if !isList && claimed != nil {
		return &Difference{where, show(verified), show(claimed)}
	}
	for i := range max(len(vs), len(cs)) {
		if d := compare(i, at(vs, i), at(cs, i)); d != nil {
			return d
		}
	}
	if len(vs) != len(cs) {
		return &Difference{where, show(verified), show(claimed)}
	}
	return nil
}

func at(l list, i int) any {
	if i < len(l) {
		return l[i]
	}
	return nil
}

// values compares anything. The key is that of the nearest field above.
func values(where, key string, verified, claimed any) *Difference {
	switch v := verified.(type) {
	case list:
		return elements(where, v, claimed, func(i int, v, c any) *Difference { return values(fmt.Sprintf("%s[%d]", where, i), key, v, c) })
	case object:
		if c, isObject := claimed.(object); isObject || claimed == nil && len(v) == 0 {
			return members(where, v, c)
		}
	default:
		if canonical(key, verified) == canonical(key, claimed) {
			return nil
		}
	}
	return &Difference{where, show(verified), show(claimed)}
}

// members compares objects whose keys may be addresses, slots or selectors, in any spelling.
func members(where string, verified, claimed object) *Difference {
	spelt := object{}
	for _, key := range slices.Sorted(maps.Keys(claimed)) {
		name := key
		if digits := strings.TrimPrefix(strings.ToLower(key), "0x"); len(digits) >= 8 && isHex(digits[:8]) {
			name = "0x" + digits
		}
		if _, twice := spelt[name]; twice {
			return &Difference{within(where, show(name)), "one entry", "two entries"}
		}
		spelt[name] = claimed[key]
	}
	keys := slices.AppendSeq(slices.Collect(maps.Keys(verified)), maps.Keys(spelt))
	slices.Sort(keys)
	return fields(where, verified, spelt, slices.Compact(keys)...)
}

func isHex(digits string) bool { return strings.Trim(digits, "0123456789abcdef") == "" }

// quantities are the fields whose text is a number, and not bytes.
var quantities = []string{"gas", "gasUsed", "gasCost", "value", "balance", "nonce", "index", "position", "stack"}

// canonical returns one spelling for a scalar, and "" for one that is empty.
func canonical(key string, value any) string {
	switch v := value.(type) {
	case nil:
		return ""
	case json.Number:
		return strings.TrimLeft(v.String(), "0")
	case string:
		digits := strings.TrimPrefix(strings.ToLower(v), "0x")
		if !isHex(digits) {
			return v
		}
		if n, ok := new(big.Int).SetString(digits, 16); ok && slices.Contains(quantities, key) {
			return strings.TrimLeft(n.String(), "0")
		}
		return digits
	case list:
		if len(v) == 0 {
			return ""
		}
	case object:
		if len(v) == 0 {
			return ""
		}
	}
	return show(value)
}

// show returns a value in brief, with control characters escaped.
func show(value any) string {
	switch v := value.(type) {
	case nil:
		return "nothing"
	case list:
		return fmt.Sprintf("a list of %d", len(v))
	case object:
		return fmt.Sprintf("an object with %d fields", len(v))
	}
	const longest = 600
	text := fmt.Sprint(value)
	if len(text) > longest {
		text = fmt.Sprintf("%s… (%d characters)", text[:longest], len(text))
	}
	quoted := strconv.Quote(text)
	if quoted[1:len(quoted)-1] == text && text != "" {
		return text
	}
	return quoted
}

func within(outer, inner string) string {
	if outer == "" {
		return inner
	}
	return outer + ", " + inner
}
