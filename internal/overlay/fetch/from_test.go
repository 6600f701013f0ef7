package fetch_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A ploddingVerifier takes so long over a head.
type ploddingVerifier time.Duration

func (v ploddingVerifier) Open(key item.Key, header history.Proven, head item.Part) (item.Check, error) {
	time.Sleep(time.Duration(v))
	return listVerifier{}.Open(key, header, head)
}

func TestAReadersOwnChecksTakeNoneOfAPeersTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, steady, 4, listItem(0, 1000, someBlobs(3)...))
		want := fetch.Want{Key: item.BundleKey(0), Verifier: ploddingVerifier(3 * time.Second), Allowance: func(_, _ int64) time.Duration { return time.Second }}
		if _, err := w.client().From(t.Context(), w.place(0, w.peers[:1])[0].Contact, want); err != nil {
			t.Error(err)
		}
	})
}
