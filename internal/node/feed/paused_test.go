package feed

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
)

// A reader takes each write after a delay, unless a deadline cuts it short.
type reader struct {
	*httptest.ResponseRecorder
	delay time.Duration
	cut   chan struct{}
	ended bool
}

func (r *reader) Write(p []byte) (int, error) {
	select {
	case <-time.After(r.delay):
		return r.ResponseRecorder.Write(p)
	case <-r.cut:
		return 0, os.ErrDeadlineExceeded
	}
}

func (r *reader) SetWriteDeadline(time.Time) error { close(r.cut); return nil }

// large has bundles of four parts, each of a chunk.
type large struct{ madeUp }

func (large) Items(context.Context, uint64) ([]item.Item, error) {
	part := item.Part{Data: bytes.Repeat([]byte{7}, chunk)}
	return []item.Item{{Key: item.BundleKey(1), Parts: []item.Part{part, part, part, part}}}, nil
}

func (l large) Parts(ctx context.Context, block uint64) iter.Seq2[item.Part, error] {
	return func(yield func(item.Part, error) bool) {
		for _, part := range must(l.Items(ctx, block))[0].Parts {
			if !yield(part, nil) {
				return
			}
		}
	}
}

// readers returns a server, and what begins a request of it. The test ends once all requests have.
func readers(t *testing.T) (*Server, func(path string, delay time.Duration) *reader) {
	s, all := NewServer(Config{Node: large{}, Parts: large{}.Parts}), new(sync.WaitGroup)
	t.Cleanup(all.Wait)
	return s, func(path string, delay time.Duration) *reader {
		r := &reader{ResponseRecorder: httptest.NewRecorder(), delay: delay, cut: make(chan struct{})}
		all.Go(func() {
			s.Handler().ServeHTTP(r, httptest.NewRequestWithContext(t.Context(), http.MethodGet, feedPath+path, nil))
			r.ended = true
		})
		synctest.Wait()
		return r
	}
}

func TestPausedReadersCostOnlyThemselves(t *testing.T) {
	paths := []string{"parts/1", "items/1", "locators/1/64/00000000-ffffffff"}
	for _, paused := range paths {
		synctest.Test(t, func(t *testing.T) {
			_, ask := readers(t)
			for range runtime.GOMAXPROCS(0) {
				ask(paused, time.Hour)
			}
			for _, path := range paths {
				if r := ask(path, 0); !r.ended || r.Code != http.StatusOK || r.Body.Len() < 2*chunk {
					t.Errorf("beside paused readers of %s, %s has status %d and %d bytes", paused, path, r.Code, r.Body.Len())
				}
			}
		})
	}
}

func TestAnswersThatWaitForTheirReadersAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, ask := readers(t)
		s.gate.strangers.out.room = 9 * chunk
		slow, paused := ask("items/1", stalledAfter*2/3), ask("items/1", time.Hour)
		refused := ask("items/1", time.Millisecond)
		time.Sleep(stalledAfter)
		late := ask("items/1", 0)
		time.Sleep(10 * stalledAfter)
		synctest.Wait()
		if refused.Code != http.StatusServiceUnavailable || !paused.ended || paused.Body.Len() > 0 {
			t.Errorf("with no room, the status is %d. The paused reader has %d bytes, and has been cut off: %v", refused.Code, paused.Body.Len(), paused.ended)
		}
		for _, r := range []*reader{slow, late} {
			if _, err := decodeItems(1, r.Body.Bytes(), nil); err != nil || r.Body.Len() < 4*chunk {
				t.Errorf("a reader that takes %v has %d bytes: %v", r.delay, r.Body.Len(), err)
			}
		}
		if out := s.gate.strangers.out; out.bytes != 0 || errors.Is(out.send(httptest.NewRecorder(), make([]byte, 10*chunk)), errBusy) {
			t.Errorf("%d bytes are left, or an answer that is larger than the room is refused", out.bytes)
		}
	})
}
