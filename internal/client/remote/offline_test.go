package remote_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"testing"

	"github.com/larchain/tracewell/internal/api/gateway"
	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/client/remote"
	"github.com/larchain/tracewell/internal/proof/history"
)

func TestAnAccountsFileAnswersAllThatItProves(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		who := w.Archive.Funded()
		for _, more := range []string{"", `,"withCode":true`} {
			client := remote.New(remote.Config{Root: w.Root})
			_, err := client.Use(t.Context(), w.gateway(w.Root).evidence(t, `{"block":"0x3","address":"%v"%s}`, who[0], more))
			must(t, err)
			p := &provider{Server: gateway.Local(gateway.Config{Backend: query.Cached(client)}), t: t}
			for _, method := range []string{"eth_getBalance", "eth_getTransactionCount", "eth_getCode", "eth_getAccountInfo"} {
				call := fmt.Sprintf(`%s "%v","0x3"`, method, who[0])
				p.want(call, w.truth(call))
				p.want(fmt.Sprintf(`%s "%v","0x4"`, method, who[0]), "-32002 unavailable")
				p.want(fmt.Sprintf(`%s "%v","0x3"`, method, who[1]), "-32002 unavailable")
			}
		}
	})
}

func TestAProvidersEvidenceVerifiesUnderItsOwnRootFile(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		old, first := w.gateway(w.Root), w.Archive.Final()
		newer := w.Root
		for range 14 {
			ask(t, old.Server, traceOf(w.Archive.Final()))
			newer = w.grow(1)
		}
		for block := first; block < first+14; block++ {
			for root, other := range map[*history.Root]*history.Root{newer: w.Root, newer.PinOnly(): newer} {
				var file []byte
				must(t, json.Unmarshal([]byte(ask(t, newProvider(t, root, old).Server, fmt.Sprintf(`tracewell_getEvidence "%d"`, block))), &file))
				for _, reader := range []*history.Root{root, other} {
					_, err := remote.New(remote.Config{Root: reader}).Use(t.Context(), file)
					must(t, err)
				}
			}
		}
	})
}

func TestEvidenceThatTimeRunsOutOnIsNotCalledInvalid(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		file := w.gateway(w.Root).evidence(t, "3")
		ctx, cancel := context.WithTimeout(t.Context(), 0)
		defer cancel()
		if _, err := remote.New(remote.Config{Root: w.Root}).Use(ctx, file); !errors.Is(err, query.Unavailable) {
			t.Errorf("got %v", err)
		}
	})
}
