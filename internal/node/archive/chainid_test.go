package archive

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/larchain"
)

func TestTwoNetworksDifferInWhatForkingToolsCacheBy(t *testing.T) {
	c := small(20)
	lab := open(t, c)
	c.Keys, c.OwnChainID = nil, true
	first, second := open(t, c), open(t, c)
	if first.id == second.id || first.id == lab.id || lab.id != larchain.DefaultChainID {
		t.Errorf("two new networks have the IDs %d and %d, and the lab's has %d", first.id, second.id, lab.id)
	}
	if first.headerHash(first.Tip()) != lab.headerHash(lab.Tip()) {
		t.Error("a seed's blocks depend on the chain ID")
	}
	verifyItems(t, rootOf(first), first, span(1, 20)...)

	ask := func(a *Archive, agent, call, field string) string {
		r, w := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "http://localhost/", strings.NewReader(`{"jsonrpc":"2.0","id":1,`+call+`}`)), httptest.NewRecorder()
		r.Header.Set("User-Agent", agent)
		a.Handler().ServeHTTP(w, r)
		return regexp.MustCompile(`"` + field + `":"(\w+)"`).FindStringSubmatch(w.Body.String())[1]
	}
	for _, a := range []*Archive{lab, first, second} {
		for _, agent := range []string{"edr 0.3", "foundry"} {
			if got := ask(a, agent, `"method":"eth_chainId"`, "result"); got != fmt.Sprintf("%#x", a.id) {
				t.Errorf("%s is told %s for the chain %#x", agent, got, a.id)
			}
		}
	}
	const block = `"method":"eth_getBlockByNumber","params":["latest",false]`
	check(t, second.Reorg(1))
	if got := ask(first, "", block, "difficulty"); got != ask(lab, "", block, "difficulty") || got == ask(second, "", block, "difficulty") {
		t.Errorf("the difficulty %s does not stand for one block", got)
	}
}

func TestAChainKeepsItsID(t *testing.T) {
	for _, own := range []bool{false, true} {
		c := inFolder(t, 5)
		c.OwnChainID = own
		a := open(t, c)
		id, pin := a.id, rootOf(a).Anchor()
		// It deploys CHAINID's word as code, so the block's hash depends on that.
		check(t, a.Send(&larchain.Transaction{From: a.Funded()[0], Gas: 100_000, Input: []byte{0x46, 0x5f, 0x52, 0x60, 0x20, 0x5f, 0xf3}}))
		check(t, a.Close())
		if (id != larchain.DefaultChainID) != own {
			t.Fatalf("with OwnChainID %v, the ID is %d", own, id)
		}
		reopen := func(how string, c Config) {
			a := open(t, c)
			if check(t, a.Close()); a.id != id || rootOf(a).ChainID != id {
				t.Errorf("%s, the chain %d has the ID %d", how, id, a.id)
			}
		}
		c.OwnChainID = !own
		reopen("from its folder", c)

		c.Dir = t.TempDir()
		remade, err := Open(t.Context(), c)
		check(t, err)
		check(t, remade.Close())
		c.Pin = &pin
		reopen("made again, and given its pin", c)
		c.Pin = nil
		reopen("after that", c)
	}
}
