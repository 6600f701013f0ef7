package feed

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/larchain/tracewell/internal/proof/item"
)

// A coded node's block has one part, with some blobs.
type coded struct {
	madeUp
	blobs [][]item.Blob
}

func (n coded) Items(_ context.Context, block uint64) ([]item.Item, error) {
	return []item.Item{{Key: item.BundleKey(block), Block: block, Parts: []item.Part{{Blobs: n.blobs[block]}}}}, nil
}

// twins returns two blobs whose hashes begin alike.
func twins() (a, b item.Blob) {
	seen := map[uint32]item.Blob{}
	for i := 0; ; i++ {
		b = item.NewBlob(fmt.Append(nil, i))
		if a, ok := seen[prefixOf(b.Hash())]; ok {
			return a, b
		}
		seen[prefixOf(b.Hash())] = b
	}
}

func TestCodeTravelsOnceAndIsNeverMistaken(t *testing.T) {
	popular := item.NewBlob(bytes.Repeat([]byte{1}, item.MaxBlobSize))
	a, b := twins()
	node := coded{blobs: [][]item.Blob{{popular, a}, {a, popular, item.NewBlob(nil)}, {popular, b}}}
	var requests, sent atomic.Int64
	handler, code := NewServer(Config{Node: node}).Handler(), NewCode()
	url := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer := httptest.NewRecorder()
		handler.ServeHTTP(answer, r)
		requests.Add(1)
		sent.Add(int64(answer.Body.Len()))
		_, _ = w.Write(answer.Body.Bytes())
	})).URL
	for block, want := range []struct {
		requests int64
		whole    bool
	}{{1, true}, {1, false}, {2, true}} {
		r := NewRemote(url) // each source gains from what the others gave
		r.ShareCode(code)
		got := must(r.Items(t.Context(), uint64(block)))[0].Parts[0].Blobs
		r.Close()
		if !slices.EqualFunc(got, node.blobs[block], func(a, b item.Blob) bool { return bytes.Equal(a.Bytes(), b.Bytes()) }) {
			t.Errorf("block %d came with other code", block)
		}
		if n, size := requests.Swap(0), sent.Swap(0); n != want.requests || size > item.MaxBlobSize != want.whole {
			t.Errorf("block %d took %d requests and %d bytes", block, n, size)
		}
	}
}
