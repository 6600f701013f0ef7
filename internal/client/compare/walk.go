package compare

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/larchain/tracewell/internal/base/textfile"
	"github.com/larchain/tracewell/internal/larchain/tracer"
)

// A rule compares the verified value at a place with the claimed one. Nil stands for null, and for no value.
type rule func(w *walk, where string, verified, claimed any) *Difference

// A walk notes the names of the members that a comparison has passed over.
type walk struct {
	leftOut map[string]bool // by the claim
	extra   map[string]bool // the provider's own
}

// A member is one field of an object.
type member struct {
	name string
	rule rule
	// optional is set for what older providers leave out.
	optional bool
	// inline is set if the rule names places well without the member's name.
	inline bool
}

func required(name string, read scalar) member { return nested(name, lax(read)) }
func nested(name string, r rule) member        { return member{name: name, rule: r} }
func optional(name string, r rule) member      { return member{name: name, rule: r, optional: true} }
func inline(name string, r rule) member        { return member{name: name, rule: r, inline: true} }

// record is the rule for an object with fixed members.
func record(members ...member) rule {
	return func(w *walk, where string, verified, claimed any) *Difference {
		return w.members(where, verified, claimed, members)
	}
}

func (w *walk) members(where string, verified, claimed any, members []member) *Difference {
	v, _ := verified.(object)
	c, isObject := claimed.(object)
	if verified == nil && claimed == nil {
		return nil
	} else if verified == nil || !isObject {
		return differ(where, verified, claimed)
	}
	for _, m := range members {
		at := within(where, m.name)
		if m.inline {
			at = where
		}
		if m.optional && c[m.name] == nil {
			w.leftOut[m.name] = w.leftOut[m.name] || v[m.name] != nil
		} else if d := m.rule(w, at, v[m.name], c[m.name]); d != nil {
			return d
		}
	}
	unlisted := func(name string) bool {
		return !slices.ContainsFunc(members, func(m member) bool { return m.name == name })
	}
	for name := range v { // geth's tracers have more members than Larchain's, and forks add others
		if c[name] == nil && unlisted(name) {
			w.leftOut[name] = true
		}
	}
	for _, name := range slices.Sorted(maps.Keys(c)) {
		var d *Difference
		switch {
		case !unlisted(name):
		case v[name] != nil && c[name] != nil:
			d = identical(w, within(where, show(name)), v[name], c[name])
		default:
			d = w.passOver(where, name, c[name])
		}
		if d != nil {
			return d
		}
	}
	return nil
}

// passOver notes a member that the verified side has no place for, unless a reader could take it for part of a trace.
func (w *walk) passOver(where, name string, value any) *Difference {
	if value != nil && mistakable(name) {
		return differ(within(where, show(name)), nil, value)
	}
	w.extra[name] = true
	return nil
}

// traceNames are the names of all tracers, of their members and of a line's, folded. JavaScript's Object.assign makes __proto__ a source of any.
var traceNames = strings.Fields(textfile.Fold(strings.Join(tracer.Names, " ")) + `
	accessedslots action address balance block blockhash blocknumber calls calltype code codehash contractsize creationmethod data
	depth error extcodeaccessinfo failed from gas gascost gasused index init input keccak logs memory nonce op outofgas output pc
	position post pre proto result returndata returnvalue revertreason stack storage structlogs subtraces target to topics
	traceaddress tracer transactionhash transactionposition truncated txhash type usedopcodes value`)

// opcodes matches the names under which tracers count opcodes, alone or in sequence.
var opcodes = regexp.MustCompile(`^[A-Z-][A-Z0-9-]*$`)

// mistakable reports whether some reader would take a name for that of a trace's member, or for an
// opcode, an address or a selector. Readers ignore case, or dashes and underscores, or all that follows a NUL.
func mistakable(name string) bool {
	if name, _, _ = strings.Cut(name, "\x00"); opcodes.MatchString(name) {
		return true
	}
	name = strings.Map(func(r rune) rune {
		if r < unicode.MaxASCII && (unicode.IsLetter(r) || unicode.IsDigit(r)) {
			return r
		}
		return -1
	}, textfile.Fold(name))
	return strings.HasPrefix(name, "0x") || slices.Contains(traceNames, name)
}

// indexed is the rule for a list, which may be left out if it is empty. Element gives each element's place and rule.
func indexed(element func(where string, i int) (string, rule)) rule {
	return func(w *walk, where string, verified, claimed any) *Difference {
		vs, _ := verified.(list)
		cs, isList := claimed.(list)
		if !isList && claimed != nil {
			return differ(where, verified, claimed)
		}
		for i := range max(len(vs), len(cs)) {
			place, compare := element(where, i)
			if at(vs, i) == nil && at(cs, i) == nil {
				return differ(where, verified, claimed)
			}
			if d := compare(w, place, at(vs, i), at(cs, i)); d != nil {
				return d
			}
		}
		return nil
	}
}

func at(l list, i int) any {
	if i < len(l) {
		return l[i]
	}
	return nil
}

// keyed is the rule for an object whose names are data, such as addresses. It may be left out if it is empty.
func keyed(key scalar, value rule) rule {
	return func(w *walk, where string, verified, claimed any) *Difference {
		v, _ := verified.(object)
		c, isObject := claimed.(object)
		if !isObject && claimed != nil {
			return differ(where, verified, claimed)
		}
		spelt := object{}
		for _, name := range slices.Sorted(maps.Keys(c)) {
			digits, ok := key(name)
			plain := "0x" + strings.TrimPrefix(digits, "0x")
			if _, twice := spelt[plain]; twice {
				return &Difference{within(where, show(plain)), "one entry", "two entries"}
			} else if _, exists := v[plain]; !ok || !exists {
				return &Difference{within(where, show(name)), "no such entry", show(c[name])}
			}
			spelt[plain] = c[name]
		}
		for _, name := range slices.Sorted(maps.Keys(v)) {
			if d := value(w, within(where, name), v[name], spelt[name]); d != nil {
				return d
			}
		}
		return nil
	}
}

func differ(where string, verified, claimed any) *Difference {
	d := &Difference{where, show(verified), show(claimed)}
	if where == "" {
		d.Where = "the trace"
	}
	if _, isText := claimed.(string); d.Verified == d.Claimed && isText {
		d.Claimed = strconv.Quote(d.Claimed)
	}
	return d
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
