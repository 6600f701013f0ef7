package jsonrpc

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestNoCallIsMadeOnceItsBatchIsFull(t *testing.T) {
	s, w, made := testServer(), httptest.NewRecorder(), 0
	s.Window = 1
	s.Methods["act"] = func(context.Context, Params) (any, error) {
		made++
		return strings.Repeat("x", maxBatchResponse/2), nil
	}
	s.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/", strings.NewReader(batchOf(4, request("act", "[]")))))
	if answered := strings.Count(w.Body.String(), `"result"`); answered != made || strings.Count(w.Body.String(), "-32003") != 2 {
		t.Errorf("%d calls were made, and %d answered", made, answered)
	}
}

func TestACallThatHadItsEffectIsNotRefusedAsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, w := testServer(), httptest.NewRecorder()
		s.Window = 1
		s.Methods["act"] = func(context.Context, Params) (any, error) {
			for fits := true; fits; { // small requests take all the memory meanwhile
				_, other := s.Budget.Start(t.Context(), "", time.Now().Add(time.Hour))
				t.Cleanup(other.End)
				fits = other.TryTake(requestSize)
			}
			return strings.Repeat("x", 270_000), nil
		}
		s.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/", strings.NewReader(request("act", "[]"))))
		if w.Body.Len() < 270_000 {
			t.Errorf("got %.200s", w.Body)
		}
	})
}
