package archive

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/base/recent"
	"github.com/larchain/tracewell/internal/proof/history"
)

func serve(t *testing.T, h http.Handler) *httptest.Server {
	t.Helper()
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	return server
}

func TestRemote(t *testing.T) {
	a := open(t, small(1100))
	r := NewRemote(strings.TrimPrefix(serve(t, a.Handler()).URL, "http://") + "/")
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
	if _, err := r.get(t.Context(), "items/-1"); err == nil || !strings.Contains(err.Error(), "400") {
		t.Errorf("asking for no number: %v", err)
	}
}

func TestRemoteSaysWhenItIsNoArchive(t *testing.T) {
	r := NewRemote(serve(t, http.NotFoundHandler()).URL)
	defer r.Close()
	if _, err := r.Checkpoint(t.Context()); err == nil || !strings.Contains(err.Error(), "is it a Larchain archive node?") {
		t.Errorf("error = %v", err)
	}
}

// A bridge ends on a source that has another chain, so only the node's own words may say that.
func TestAProxysPageIsOnlyAFailedCall(t *testing.T) {
	a := open(t, small(1100))
	for _, page := range []struct {
		status int
		text   string
	}{{200, "<html>Back soon</html>"}, {200, ""}, {200, strings.Repeat(".", 32)}, {200, strings.Repeat("<p>…</p>", 16)}, {409, "Conflict"}} {
		for _, path := range []string{"checkpoint", "epochs", "headers", "items"} {
			r := NewRemote(serve(t, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
				if !strings.Contains(request.URL.Path, path) {
					a.FeedHandler().ServeHTTP(w, request)
					return
				}
				w.WriteHeader(page.status)
				fmt.Fprint(w, page.text)
			})).URL)
			err := history.NewLog(rootOf(a)).Pull(t.Context(), r)
			if path == "items" {
				_, err = r.Items(t.Context(), 1)
			}
			if r.Close(); err == nil || errors.Is(err, history.ErrInvalid) || errors.Is(err, history.ErrConflict) {
				t.Errorf("%+v in place of %s gives %v", page, path, err)
			}
		}
	}
}

func FuzzDecodeItems(f *testing.F) {
	items, err := open(f, small(1)).Items(f.Context(), 1)
	check(f, err)
	f.Add(encodeItems(items))
	f.Fuzz(func(t *testing.T, b []byte) {
		if items, err := decodeItems(1, b); err == nil && !bytes.Equal(encodeItems(items), b) {
			t.Error("the items have two encodings")
		}
	})
}

func TestAVoteFollowsARedirect(t *testing.T) {
	c := inFolder(t, 2)
	node := serve(t, open(t, c).FeedHandler())
	for _, status := range []int{301, 302, 303, 307, 308} {
		to := node.URL + feedPath + "votes"
		for range 2 {
			to = serve(t, http.RedirectHandler(to, status)).URL
		}
		remote := NewRemote(to)
		if proposed, err := remote.Cast(t.Context(), history.Vote{Attester: c.Attesters[0]}); err != nil || proposed != 3 {
			t.Errorf("behind status %d, a vote gives %d, %v", status, proposed, err)
		}
		remote.Close()
	}
}

func TestOnlySmallBlocksThatWereBuiltAreCached(t *testing.T) {
	cache := &itemCache{blocks: recent.New[uint64, func() ([]byte, error)](cachedBlocks)}
	for block, c := range []struct {
		size, builds int
		err          error
	}{{10, 1, nil}, {maxCachedBytes + 1, 3, nil}, {0, 3, history.ErrBehind}} {
		builds := 0
		for range 3 {
			body, err := cache.get(uint64(block), func() ([]byte, error) {
				builds++
				return make([]byte, c.size), c.err
			})
			if len(body) != c.size || !errors.Is(err, c.err) {
				t.Errorf("%+v gives %d bytes, %v", c, len(body), err)
			}
		}
		if builds != c.builds {
			t.Errorf("%+v was built %d times", c, builds)
		}
	}
}

func TestAKeyInTheURLIsSentAndNeverShown(t *testing.T) {
	echo := func(status int) string {
		return serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if user, _, _ := r.BasicAuth(); r.URL.String() != "/v2/SECRET"+feedPath+"checkpoint?key=SECRET" || user != "SECRET" {
				t.Errorf("%q asked for %v", user, r.URL)
			}
			w.Header().Set("Location", r.URL.String())
			http.Error(w, "Cannot GET "+r.URL.String(), status)
		})).Listener.Addr().String()
	}
	closed := serve(t, nil)
	closed.Close()
	for _, host := range []string{echo(200), echo(307), echo(403), echo(404), echo(500), closed.Listener.Addr().String(), "no host"} {
		remote := NewRemote("http://SECRET@" + host + "/v2/SECRET/?key=SECRET")
		_, err := remote.Checkpoint(t.Context())
		if remote.Close(); err == nil || strings.Contains(err.Error(), "SECRET") {
			t.Errorf("at %s: %v", host, err)
		}
	}
}
