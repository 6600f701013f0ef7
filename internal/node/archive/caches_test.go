package archive

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
)

func TestTwoNetworksDifferInWhatForkingToolsCacheBy(t *testing.T) {
	c := small(1)
	c.Keys = nil
	first, second := open(t, c), open(t, c)
	check(t, second.Reorg(1))
	ask := func(a *Archive, agent, call, field string) string {
		r, w := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "http://localhost/", strings.NewReader(`{"jsonrpc":"2.0","id":1,`+call+`}`)), httptest.NewRecorder()
		r.Header.Set("User-Agent", agent)
		a.Handler().ServeHTTP(w, r)
		return regexp.MustCompile(`"` + field + `":"(\w+)"`).FindStringSubmatch(w.Body.String())[1]
	}
	const chainID, block = `"method":"eth_chainId"`, `"method":"eth_getBlockByNumber","params":["latest",false]`
	for call, field := range map[string]string{chainID: "result", block: "difficulty"} {
		if got := ask(first, "edr 0.3", call, field); got != ask(first, "edr 0.3", call, field) || got == ask(second, "edr 0.3", call, field) {
			t.Errorf("%s: the %s %s does not stand for one network", call, field, got)
		}
	}
	if got := ask(first, "foundry", chainID, "result"); got != "0x4c4152" {
		t.Errorf("other tools are told the chain ID %s", got)
	}
}
