package jsonrpc

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestARefusalFindsTheIDOfItsCall(t *testing.T) {
	for body, want := range map[string]string{
		`{"jsonrpc":"2.0","id":17,"method":"m"}`:    `17`,
		`{"jsonrpc":"2.0","id":"a,b","method":"m"}`: `"a,b"`,
		`{"jsonrpc":"2.0","id":17}`:                 `17`,
		`{"method":"m","params":[{"id":1}],"id":2}`: `2`,
		`{"jsonrpc":"2.0","id":017,"method":"m"}`:   ``,
		`{"jsonrpc":"2.0","id":,"method":"m"}`:      ``,
		`{"jsonrpc":"2.0","method":"m"}`:            ``,
		`[{"jsonrpc":"2.0","id":17,"method":"m"}]`:  ``,
	} {
		if got := idOf([]byte(body)); string(got) != want {
			t.Errorf("the ID of %s is %q, want %q", body, got, want)
		}
	}
}

func TestALongCallsIDIsFoundAtEitherEnd(t *testing.T) {
	params := `"params":[{"id":9,"input":"` + strings.Repeat("ab", shortBody) + `"},{"id":8}]`
	for body, want := range map[string]string{
		`{"jsonrpc":"2.0","id":17,"method":"m",` + params + `}`:        `17`,
		`{"jsonrpc": "2.0", "id": "a", "method": "m", ` + params + `}`: `"a"`,
		`{"method":"m",` + params + `,"id":2,"jsonrpc":"2.0"}`:         `2`,
		`{"jsonrpc":"2.0","method":"m",` + params + `}`:                ``,
		`[{"jsonrpc":"2.0","id":1,"method":"m",` + params + `}]`:       ``,
		`[{"jsonrpc":"2.0","method":"m",` + params + `,"id":1}]`:       ``,
	} {
		if got := idAtEnds([]byte(body[:shortBody]), lastBytes([]byte(body))); string(got) != want {
			t.Errorf("the ID of %.60s is %q, want %q", body, got, want)
		}
	}
}

func FuzzARefusalIsJSON(f *testing.F) {
	f.Add([]byte(`{"jsonrpc":"2.0","id":17,"method":"m"}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		for _, id := range []json.RawMessage{idOf(body), idAtEnds(body, body)} {
			if id != nil && !json.Valid(refusal(id, null)) {
				t.Errorf("%q is refused with %q", body, refusal(id, null))
			}
		}
	})
}
