package archive

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/node/indexer"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

func withDoor(t *testing.T, test func(*testing.T, *Archive, []ed25519.PrivateKey)) {
	synctest.Test(t, func(t *testing.T) {
		keys := randomKeys()
		a := must(Open(t.Context(), Config{BlockScale: 0.01, StateScale: 0.01, Blocks: 1, Attesters: publicKeys(keys), Index: true, IndexFS: disktest.NewMem()}))
		defer a.Close()
		test(t, a, keys)
	})
}

func knock(t *testing.T, feed http.Handler, pass, method, path string, body any) int {
	r, w := httptest.NewRequestWithContext(t.Context(), method, feedPath+path, strings.NewReader(string(must(json.Marshal(body))))), httptest.NewRecorder()
	r.Header.Set(passHeader, pass)
	feed.ServeHTTP(w, r)
	return w.Code
}

func TestVotesWithNoKeyHoldFewConnections(t *testing.T) {
	withDoor(t, func(t *testing.T, a *Archive, keys []ed25519.PrivateKey) {
		var f history.Frontier
		for _, hash := range a.headerHashes(0, 2) {
			f, _ = f.Extend(larchain.DefaultChainID, hash)
		}
		vote, feed := f.Sign(larchain.DefaultChainID, keys[0]), a.FeedHandler()
		var calls sync.WaitGroup
		defer calls.Wait()
		waiting := func(n int, pass, path string, vote any) int64 {
			var answered atomic.Int64
			for range n {
				calls.Go(func() {
					knock(t, feed, pass, http.MethodPost, path, vote)
					answered.Add(1)
				})
			}
			synctest.Wait()
			return int64(n) - answered.Load()
		}
		if n := waiting(600, "", "index/votes", indexer.Vote{To: 1e9}) + waiting(600, Pass(randomKeys()[0]), "votes", vote); n > 100 {
			t.Errorf("%d strangers' votes are held", n)
		}
		if waiting(1, Pass(keys[0]), "votes", vote) != 1 {
			t.Error("the attester's own vote is not held")
		}
	})
}

func TestAnAttesterReadsBlocksWhileStrangersFillTheirQueue(t *testing.T) {
	withDoor(t, func(t *testing.T, a *Archive, keys []ed25519.PrivateKey) {
		done := make(chan struct{})
		defer close(done)
		for range maxWaiting {
			go func() {
				_, _ = a.door.strangers.build(t.Context(), func() ([]byte, error) { <-done; return nil, nil })
			}()
		}
		synctest.Wait()
		forged := fmt.Sprintf("%x%0128x", []byte(publicKeys(keys)[0]), 0)
		for pass, want := range map[string]int{"": http.StatusServiceUnavailable, forged: http.StatusServiceUnavailable, Pass(keys[0]): http.StatusOK} {
			if got := knock(t, a.FeedHandler(), pass, http.MethodGet, "items/1", nil); got != want {
				t.Errorf("with the pass %q, the status is %d", pass, got)
			}
		}
	})
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
