package archive

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// Each bit of an outage says whether the proxy answers one request by itself.
func TestOnlyTheNodeCanSayThatItHasNoIndex(t *testing.T) {
	for _, kept := range []bool{false, true} {
		c := small(1)
		c.Index, c.IndexFS = kept, disktest.NewMem()
		feed := open(t, c).FeedHandler()
		for outage := range 8 {
			var requests atomic.Int32
			remote := NewRemote(serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if outage>>(requests.Add(1)-1)&1 == 1 {
					http.NotFound(w, r)
				} else {
					feed.ServeHTTP(w, r)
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
