package archive

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/node/feed"
	"github.com/larchain/tracewell/internal/node/indexer"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

func serve(t *testing.T, h http.Handler) *httptest.Server {
	t.Helper()
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	return server
}

func TestRemote(t *testing.T) {
	a := open(t, small(1100))
	r := feed.NewRemote(strings.TrimPrefix(serve(t, a.Handler()).URL, "http://") + "/")
	defer r.Close()
	verifyItems(t, rootOf(a), r, append(span(0, 40), 600, 1100)...)

	_, items := r.Items(t.Context(), 1101)
	_, headers := r.HeaderHashes(t.Context(), 1100, 2)
	_, epochs := r.EpochRoots(t.Context(), 1<<63, 1)
	for _, err := range []error{items, headers, epochs} {
		if !errors.Is(err, history.ErrBehind) {
			t.Errorf("asking past the final block: %v", err)
		}
	}
}

// A bridge ends on a source that has another chain, so only the node's own words may say that.
func TestAProxysPageIsOnlyAFailedCall(t *testing.T) {
	a := open(t, small(1100))
	for _, page := range []struct {
		status int
		text   string
	}{{200, "<html>Back soon</html>"}, {200, ""}, {200, strings.Repeat(".", 32)}, {200, strings.Repeat("<p>…</p>", 16)}, {409, "Conflict"}} {
		for _, path := range []string{"checkpoint", "epochs", "headers", "items", "locators", "blocks"} {
			r := feed.NewRemote(serve(t, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
				if !strings.Contains(request.URL.Path, path) {
					a.FeedHandler().ServeHTTP(w, request)
					return
				}
				w.WriteHeader(page.status)
				fmt.Fprint(w, page.text)
			})).URL)
			err := history.NewLog(rootOf(a)).Pull(t.Context(), r)
			switch path {
			case "items":
				_, err = r.Items(t.Context(), 1)
			case "locators":
				_, _, err = r.Locators(t.Context(), blockset.Through(1, 500), item.AllNames)
			case "blocks":
				_, err = r.Blocks(t.Context())
			}
			if r.Close(); err == nil || errors.Is(err, history.ErrInvalid) || errors.Is(err, history.ErrConflict) {
				t.Errorf("%+v in place of %s gives %v", page, path, err)
			}
		}
	}
}

func TestAVoteFollowsARedirect(t *testing.T) {
	c := inFolder(t, 2)
	node := serve(t, open(t, c).FeedHandler())
	for _, status := range []int{301, 302, 303, 307, 308} {
		to := node.URL + "/feed/1/votes"
		for range 2 {
			to = serve(t, http.RedirectHandler(to, status)).URL
		}
		remote := feed.NewRemote(to)
		if proposed, err := remote.Cast(t.Context(), history.Vote{Attester: c.Attesters[0]}); err != nil || proposed != 3 {
			t.Errorf("behind status %d, a vote gives %d, %v", status, proposed, err)
		}
		remote.Close()
	}
}

// Each bit of an outage says whether the proxy answers one request by itself.
func TestOnlyTheNodeCanSayThatItHasNoIndex(t *testing.T) {
	for _, kept := range []bool{false, true} {
		c := small(1)
		c.Index, c.IndexFS = kept, disktest.NewMem()
		handler := open(t, c).FeedHandler()
		for outage := range 8 {
			var requests atomic.Int32
			remote := feed.NewRemote(serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if outage>>(requests.Add(1)-1)&1 == 1 {
					http.NotFound(w, r)
				} else {
					handler.ServeHTTP(w, r)
				}
			})).URL)
			_, ofSize := remote.IndexSize(t.Context())
			requests.Store(0)
			_, ofItem := remote.IndexItem(t.Context(), index.Tile(0).Key())
			for _, err := range []error{ofSize, ofItem} {
				if none := errors.Is(err, index.ErrNone); none && kept || !none && !kept && outage == 0 {
					t.Errorf("an index is kept: %v; with the outage %03b, the error is %v", kept, outage, err)
				}
			}
		}
	}
}

func withDoor(t *testing.T, test func(*testing.T, *Archive, []ed25519.PrivateKey)) {
	synctest.Test(t, func(t *testing.T) {
		keys := randomKeys()
		a := must(Open(t.Context(), Config{BlockScale: 0.01, StateScale: 0.01, Blocks: 1, Attesters: publicKeys(keys), Index: true, IndexFS: disktest.NewMem()}))
		defer a.Close()
		test(t, a, keys)
	})
}

func knock(t *testing.T, handler http.Handler, pass, method, path string, body any) {
	r, w := httptest.NewRequestWithContext(t.Context(), method, "/feed/1/"+path, strings.NewReader(string(must(json.Marshal(body))))), httptest.NewRecorder()
	r.Header.Set("Tracewell-Attester", pass)
	handler.ServeHTTP(w, r)
}

func TestVotesWithNoKeyHoldFewConnections(t *testing.T) {
	withDoor(t, func(t *testing.T, a *Archive, keys []ed25519.PrivateKey) {
		var f history.Frontier
		for _, hash := range a.headerHashes(0, 2) {
			f, _ = f.Extend(larchain.DefaultChainID, hash)
		}
		vote, handler := f.Sign(larchain.DefaultChainID, keys[0]), a.FeedHandler()
		var calls sync.WaitGroup
		defer calls.Wait()
		waiting := func(n int, pass, path string, vote any) int64 {
			var answered atomic.Int64
			for range n {
				calls.Go(func() {
					knock(t, handler, pass, http.MethodPost, path, vote)
					answered.Add(1)
				})
			}
			synctest.Wait()
			return int64(n) - answered.Load()
		}
		if n := waiting(600, "", "index/votes", indexer.Vote{To: 1e9}) + waiting(600, feed.Pass(randomKeys()[0]), "votes", vote); n > 100 {
			t.Errorf("%d strangers' votes are held", n)
		}
		if waiting(1, feed.Pass(keys[0]), "votes", vote) != 1 {
			t.Error("the attester's own vote is not held")
		}
	})
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestSlicesOfLocatorsAddUpToTheBlocks(t *testing.T) {
	a := open(t, small(700))
	r := feed.NewRemote(serve(t, a.FeedHandler()).URL)
	defer r.Close()
	if blocks, err := r.Blocks(t.Context()); blocks != feed.Whole || err != nil {
		t.Errorf("a whole node has the blocks %v, %v", blocks, err)
	}
	checkLocators(t, r, blockset.Through(0, 700), func(block uint64) []item.Item { return must(a.Items(t.Context(), block))[1:] })
	if _, next, err := r.Locators(t.Context(), blockset.Through(690, 900), item.AllNames); next != 701 || err != nil {
		t.Errorf("an answer that reaches past the final block ends before %d, %v", next, err)
	}
	if _, _, err := r.Locators(t.Context(), blockset.One(701), item.AllNames); !errors.Is(err, history.ErrBehind) {
		t.Errorf("the locators of a block that is not final: %v", err)
	}
}

// checkLocators reads some blocks' locators in three slices, and wants each exactly once.
func checkLocators(t *testing.T, node feed.Node, blocks blockset.Range, want func(block uint64) []item.Item) {
	t.Helper()
	got := map[item.Key]item.Item{}
	for _, names := range []item.Prefixes{{First: 0, Last: 1 << 20}, {First: 1<<20 + 1, Last: 3 << 30}, {First: 3<<30 + 1, Last: math.MaxUint32}} {
		for rest := blocks; rest.Len() > 0; {
			locators, next, err := node.Locators(t.Context(), rest, names)
			check(t, err)
			for _, it := range locators {
				if _, twice := got[it.Key]; twice {
					t.Fatalf("%v came twice", it.Key)
				}
				got[it.Key] = it
			}
			rest.From = next
		}
	}
	for block := range blockset.Of(blocks).Values() {
		for _, it := range want(block) {
			if g := got[it.Key]; g.Block != block || len(g.Parts) != 1 || !bytes.Equal(g.Parts[0].Data, it.Parts[0].Data) {
				t.Fatalf("%v of block %d came as %+v", it.Key, block, g)
			}
			delete(got, it.Key)
		}
	}
	if len(got) > 0 {
		t.Errorf("%d locators are of no block", len(got))
	}
}
