package feed

import (
	"context"
	"errors"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
)

// A trickle answers every request with ten bytes, each after a pause.
type trickle struct{ pause time.Duration }

func (s trickle) RoundTrip(r *http.Request) (*http.Response, error) {
	body, w := io.Pipe()
	go func() {
		for range 10 {
			if beat.Sleep(r.Context(), s.pause) != nil {
				break
			}
			_, _ = w.Write([]byte{0})
		}
		w.CloseWithError(context.Cause(r.Context()))
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
}

func TestARemoteGivesUpOnSilenceAndNeverOnProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for pause, want := range map[time.Duration]error{50 * time.Second: nil, 70 * time.Second: errSilent} {
			r := NewRemote("127.0.0.1:1")
			r.client.Transport = trickle{pause}
			if _, err := r.get(t.Context(), "checkpoint"); !errors.Is(err, want) {
				t.Errorf("with pauses of %v: %v", pause, err)
			}
		}
	})
}
