package textfile_test

import (
	"encoding/json"
	"testing"

	"github.com/larchain/tracewell/internal/base/textfile"
)

func FuzzUnmarshalJSON(f *testing.F) {
	for _, text := range []string{"", "{\r\n\"a\": 1e999,\r\n}", "[1e999]", "1 2"} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var v any
		if err := textfile.UnmarshalJSON(text, &v); (err == nil) != json.Valid(text) {
			t.Errorf("%q gives %v", text, err)
		}
	})
}
