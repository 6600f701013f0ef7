package textfile

import (
	"encoding/json"
	"testing"
)

// hasNameTwice is CheckNames by the standard library's tokens.
func hasNameTwice(dec *json.Decoder) bool {
	token, _ := dec.Token()
	if _, opens := token.(json.Delim); !opens {
		return false
	}
	for seen := map[string]bool{}; dec.More(); {
		if token == json.Delim('{') {
			key, _ := dec.Token()
			name := Fold(key.(string))
			if seen[name] {
				return true
			}
			seen[name] = true
		}
		if hasNameTwice(dec) {
			return true
		}
	}
	_, _ = dec.Token()
	return false
}

func FuzzCheckNames(f *testing.F) {
	for _, text := range []string{
		`{"a":1,"A" :2}`, `{"a":{"a":"a"},"b":["a","a",{"b":0}]}`, `{"a\\":"}\"{","\u0061\\":1}`, "{\"\xff\":1,\"\xfe\":2}", `"a"`, `{"s":0,"ſ":0}`,
	} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		if json.Valid(text) && (CheckNames(text) != nil) != hasNameTwice(newDecoder(text)) {
			t.Errorf("%s: %v", text, CheckNames(text))
		}
	})
}
