package textfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"
)

// UnmarshalJSON is [json.Unmarshal], with the line of a syntax error named, and
// with numbers in untyped values kept as [json.Number].
func UnmarshalJSON(text []byte, into any) error {
	// Unmarshal checks the whole text, where a decoder stops after one value.
	if syntax, ok := errors.AsType[*json.SyntaxError](json.Unmarshal(text, &struct{}{})); ok {
		return fmt.Errorf("line %d is not valid JSON: %w", lineAt(text, syntax.Offset), syntax)
	}
	return newDecoder(text).Decode(into)
}

func newDecoder(text []byte) *json.Decoder {
	dec := json.NewDecoder(bytes.NewReader(text))
	dec.UseNumber()
	return dec
}

// lineAt returns the line of the byte before an offset.
func lineAt(text []byte, offset int64) int { return len(Lines(string(text[:max(offset-1, 0)]))) }

// CheckNames refuses JSON in which an object has the same name twice, in any
// case. Readers disagree on such a text: some take the first, some the last,
// and Go's takes "Value" for "value". The text must be valid JSON.
func CheckNames(text []byte) error {
	// It finds the names itself: a decoder's tokens take 50 ms for each megabyte.
	var open []map[string]string // the names of each object that has not ended, by their folded form
	for at := 0; at < len(text); at++ {
		switch text[at] {
		case '{':
			open = append(open, map[string]string{})
		case '}':
			open = open[:len(open)-1]
		case '"':
			start := at
			for at++; text[at] != '"'; at++ {
				if text[at] == '\\' {
					at++
				}
			}
			if !bytes.HasPrefix(bytes.TrimLeft(text[at+1:], " \t\r\n"), []byte(":")) {
				continue
			}
			name := string(text[start+1 : at])
			if strings.Contains(name, `\`) || !utf8.ValidString(name) {
				name = unquote(text[start : at+1])
			}
			seen, folded := open[len(open)-1], Fold(name)
			if first, twice := seen[folded]; twice {
				return fmt.Errorf("line %d has both %.80q and %.80q in one object, and JSON readers disagree on which counts",
					lineAt(text, int64(at+1)), first, name)
			}
			seen[folded] = name
		}
	}
	return nil
}

func unquote(literal []byte) (text string) {
	_ = json.Unmarshal(literal, &text) // it is a valid string
	return text
}

// Fold returns one spelling for all texts that differ only in case, such as "s", "S" and "ſ".
func Fold(text string) string { return strings.ToLower(strings.ToUpper(text)) }
