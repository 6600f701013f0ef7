package textfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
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
func CheckNames(text []byte) error { return checkNames(newDecoder(text), text) }

func checkNames(dec *json.Decoder, text []byte) error {
	token, err := dec.Token()
	if _, opens := token.(json.Delim); !opens {
		return err
	}
	seen := map[string]string{}
	for dec.More() {
		if token == json.Delim('{') {
			key, err := dec.Token()
			if err != nil {
				return err
			}
			name, _ := key.(string)
			if first, twice := seen[Fold(name)]; twice {
				return fmt.Errorf("line %d has both %.80q and %.80q in one object, and JSON readers disagree on which counts",
					lineAt(text, dec.InputOffset()), first, name)
			}
			seen[Fold(name)] = name
		}
		if err := checkNames(dec, text); err != nil {
			return err
		}
	}
	_, err = dec.Token()
	return err
}

// Fold returns one spelling for all texts that differ only in case, such as "s", "S" and "ſ".
func Fold(text string) string { return strings.ToLower(strings.ToUpper(text)) }
