package feed

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/base/recent"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

func serve(t *testing.T, h http.Handler) *httptest.Server {
	t.Helper()
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	return server
}

func TestRemoteSaysWhenItIsNoArchive(t *testing.T) {
	r := NewRemote(serve(t, http.NotFoundHandler()).URL)
	defer r.Close()
	if _, err := r.Checkpoint(t.Context()); err == nil || !strings.Contains(err.Error(), "is it a Larchain archive node?") {
		t.Errorf("error = %v", err)
	}
}

func FuzzDecodeItems(f *testing.F) {
	f.Add(encodeItems([]item.Item{{Key: item.BundleKey(1), Parts: []item.Part{{Data: []byte("head")}, {Data: []byte("part"), Blobs: []item.Blob{item.NewBlob([]byte("code"))}}}}}, nil))
	f.Add(encodeItems(madeUp{}.of(1, item.AllNames), nil))
	kept := item.NewBlob([]byte("kept"))
	has := map[item.BlobHash]item.Blob{kept.Hash(): kept}
	f.Add(encodeItems([]item.Item{{Parts: []item.Part{{Blobs: []item.Blob{kept}}}}}, []uint32{prefixOf(kept.Hash())}))
	f.Fuzz(func(t *testing.T, b []byte) {
		if items, err := decodeItems(1, b, nil); err == nil && !bytes.Equal(encodeItems(items, nil), b) {
			t.Error("the items have two encodings")
		}
		if items, err := decodeItems(1, b, has); err == nil {
			whole := encodeItems(items, nil)
			if again, err := decodeItems(1, whole, nil); err != nil || !bytes.Equal(encodeItems(again, nil), whole) {
				t.Error("with their code put back, the items do not decode:", err)
			}
		}
		parseList(string(b))
	})
}

func TestOnlySmallBlocksThatWereBuiltAreCached(t *testing.T) {
	cache := &itemCache{blocks: recent.New[uint64, func() ([]item.Item, error)](cachedBlocks)}
	for block, c := range []struct {
		size, builds int
		err          error
	}{{10, 1, nil}, {maxCachedBytes + 1, 3, nil}, {0, 3, history.ErrBehind}} {
		builds := 0
		for range 3 {
			items, err := cache.get(uint64(block), func() ([]item.Item, error) {
				builds++
				return []item.Item{{Parts: []item.Part{{Data: make([]byte, c.size)}}}}, c.err
			})
			body := items[0].Parts[0].Data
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

func TestABadPathIsRefused(t *testing.T) {
	handler := NewServer(Config{Node: madeUp{}}).Handler()
	for _, path := range []string{"items/-1", "locators/1/0/00000000-ffffffff", "locators/1/5/all", "locators/18446744073709551615/5/00000000-ffffffff"} {
		if got := knock(t, handler, "", http.MethodGet, path, nil); got != http.StatusBadRequest {
			t.Errorf("%s gives status %d", path, got)
		}
	}
}
