//go:build open

package remote_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/client/remote"
)

func TestEvidenceVerifiesOfflineUnderANewerPin(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		file := w.gateway(w.Root).evidence(t, "%d", w.Archive.Final())
		_, err := remote.New(remote.Config{Root: w.grow(14)}).Use(t.Context(), file)
		must(t, err)
	})
}

func TestPollsKeepFewCallsOpenToASilentGateway(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		var open atomic.Int32
		paused := &fake{instead: func(ctx context.Context) ([]byte, error) {
			if count := open.Add(1); count > 3 {
				t.Errorf("%d calls are open", count)
			}
			defer open.Add(-1)
			return silent().instead(ctx)
		}}
		p := newProvider(t, w.Root, always(w.Root.Anchor().Marshal(), nil), paused)
		var requests sync.WaitGroup
		defer requests.Wait()
		for range 30 {
			requests.Go(func() { p.want("eth_blockNumber", fmt.Sprintf(`"%#x"`, w.Root.Anchor().Size()-1)) })
			time.Sleep(700 * time.Millisecond)
		}
	})
}
