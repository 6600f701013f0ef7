package compare

import (
	"encoding/json"
	"strconv"
	"strings"
)

// A scalar reads one type of value. It returns one spelling for all that mean
// the same to every reader, which is "" for the type's zero, and false for
// anything else: "100" is a hundred to one reader and 0x100 to another.
type scalar func(value any) (string, bool)

func text(value any) (string, bool) {
	s, ok := value.(string)
	return s, ok
}

func flag(value any) (string, bool) {
	set, ok := value.(bool)
	if set {
		return "true", ok
	}
	return "", ok
}

// bareData is bytes in hex, where older providers write no 0x.
func bareData(value any) (string, bool) {
	s, ok := value.(string)
	digits := strings.TrimPrefix(strings.ToLower(s), "0x")
	return digits, ok && strings.Trim(digits, "0123456789abcdef") == ""
}

// data is 0x and bytes in hex.
func data(value any) (string, bool) {
	digits, ok := bareData(value)
	return digits, ok && (value == "" || len(digits) < len(value.(string)))
}

// quantity is 0x and a number in hex.
func quantity(value any) (string, bool) {
	digits, ok := data(value)
	return strings.TrimLeft(digits, "0"), ok && digits != ""
}

// word is a quantity, or all 64 digits of one as older providers write a stack.
func word(value any) (string, bool) {
	if digits, ok := bareData(value); ok && len(digits) == 64 {
		return strings.TrimLeft(digits, "0"), true
	}
	return quantity(value)
}

// integer is a JSON number without a fraction or an exponent.
func integer(value any) (string, bool) {
	number, _ := value.(json.Number)
	n, err := strconv.ParseUint(number.String(), 10, 64)
	return strings.TrimLeft(strconv.FormatUint(n, 16), "0"), err == nil
}

// selector is a key of the 4byteTracer, such as "0xa9059cbb-64".
func selector(value any) (string, bool) {
	s, ok := value.(string)
	return strings.ToLower(s), ok
}

// exact is the rule for a value that is either there on both sides or on neither.
func exact(read scalar) rule {
	return func(w *walk, where string, verified, claimed any) *Difference {
		if (verified == nil) != (claimed == nil) {
			return differ(where, verified, claimed)
		}
		return lax(read)(w, where, verified, claimed)
	}
}

// lax is the rule for a value that may be left out if it is zero or empty.
func lax(read scalar) rule {
	return func(_ *walk, where string, verified, claimed any) *Difference {
		want, _ := read(verified)
		if got, ok := read(claimed); got != want || !ok && claimed != nil {
			return differ(where, verified, claimed)
		}
		return nil
	}
}
