package jsonrpc

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/lab/longtest"
)

const largeHeld = 60 << 20

// A largeServer has a method that holds much memory, and streams digits.
type largeServer struct {
	*Server
	seed   atomic.Uint64
	runs   atomic.Int32
	result atomic.Pointer[weak.Pointer[byte]]
}

func newLargeServer(length int) *largeServer {
	s := &largeServer{Server: testServer()}
	s.Budget = budget.New(2, 208<<20)
	s.Methods["large"] = func(ctx context.Context, p Params) (any, error) {
		s.runs.Add(1)
		text, random := make([]byte, length), rand.NewPCG(s.seed.Load(), 0)
		for i := range text {
			text[i] = byte('1' + random.Uint64()%9)
		}
		s.result.Store(new(weak.Make(&text[0])))
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if len(p) > 0 {
			return nil, cmp.Or[error](budget.From(ctx).Take(largeHeld), &Error{Code: 3, Data: json.RawMessage(text)})
		}
		return Stream(func(_ context.Context, w io.Writer) error {
			_, err := io.CopyBuffer(w, struct{ io.Reader }{bytes.NewReader(text)}, make([]byte, 50_000))
			return err
		}), budget.From(ctx).Take(largeHeld)
	}
	return s
}

// A pausingCaller calls pause before each write.
type pausingCaller struct {
	*httptest.ResponseRecorder
	pause func()
}

func (c pausingCaller) Write(p []byte) (int, error) {
	c.pause()
	return c.ResponseRecorder.Write(p)
}

func (s *largeServer) read(body, encoding string, pause func()) (answer string, aborted bool) {
	defer func() { aborted = recover() != nil }()
	w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body))
	r.Header.Set("Accept-Encoding", encoding)
	s.ServeHTTP(pausingCaller{w, pause}, r)
	if z, err := gzip.NewReader(bytes.NewReader(w.Body.Bytes())); err == nil {
		text, _ := io.ReadAll(z)
		return string(text), false
	}
	return w.Body.String(), false
}

// crowd has other requests take the memory that an answer holds, for some time.
func (s *largeServer) crowd(t *testing.T, lasts time.Duration) {
	for range 2 {
		_, other := s.Budget.Start(t.Context(), "other", time.Now().Add(5*time.Second))
		if time.AfterFunc(lasts, other.End); other.Take(largeHeld) != nil {
			t.Error("a paused caller has kept another request out")
		}
	}
}

func TestACallerThatPausesGetsItsWholeAnswerAndHoldsNoMemory(t *testing.T) {
	longtest.Skip(t)
	for seed := range uint64(16) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			s, body := newLargeServer(300_000+random.IntN(3_000_000)), request("large", []string{"[]", `["revert"]`}[seed/4%2])
			if seed%2 == 1 {
				body = fmt.Sprintf("[%s,%s,%[1]s]", request("none", "[]"), body)
			}
			want, _ := s.read(body, "", func() {})
			pauses, runs, start := 0, s.runs.Load(), time.Now()
			got, aborted := s.read(body, []string{"", "gzip"}[seed/2%2], func() {
				if pauses == 0 || random.IntN(20) == 0 && time.Since(start) > 0 && s.Budget.Load().Held < 2*largeHeld && s.result.Load().Value() != nil {
					pauses++
					s.crowd(t, time.Duration(4+random.IntN(15))*time.Second)
					synctest.Wait()
					if runtime.GC(); s.result.Load().Value() != nil {
						t.Error("the result is still in memory")
					}
				}
			})
			if got != want || aborted || int(s.runs.Load()-runs) > 2+pauses+int(time.Since(start)/remakeEvery) {
				t.Errorf("seed %d: %d pauses and %d runs gave %d bytes of %d, or other ones", seed, pauses, s.runs.Load()-runs, len(got), len(want))
			}
			time.Sleep(time.Minute)
		})
	}
}

func TestAnAnswerThatChangesInAPauseIsNotSpliced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newLargeServer(2 << 20)
		_, aborted := s.read(request("large", "[]"), "", func() {
			if s.seed.Swap(1) == 0 {
				s.crowd(t, 4*time.Second)
			}
		})
		if !aborted || s.runs.Load() != 2 {
			t.Errorf("after %d runs, aborted is %v", s.runs.Load(), aborted)
		}
		time.Sleep(time.Minute)
	})
}

func TestASlowEntryFailsNoLargeResultBehindIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newLargeServer(2 << 20)
		got, _ := s.read(fmt.Sprintf("[%s,%s,%s,%[3]s]", request("wait", "[]"), request("large", `["revert"]`), request("large", "[]")), "", func() {})
		if strings.Count(got, `"result"`) != 2 || len(got) < 4<<20 {
			t.Errorf("got %.400s", got)
		}
	})
}

func TestAnAnswerThatIsRefusedMoreMemoryOnItsWayIsMadeAgain(t *testing.T) {
	for refusals, whole := range map[int32]bool{1: true, 3: true, 1000: false} {
		synctest.Test(t, func(t *testing.T) {
			s := newLargeServer(2 << 20)
			want, _ := s.read(request("large", "[]"), "", func() {})
			large := s.Methods["large"]
			s.runs.Store(0)
			s.Methods["large"] = func(ctx context.Context, p Params) (any, error) {
				result, err := large(ctx, p)
				return Stream(func(ctx context.Context, w io.Writer) error {
					if s.runs.Load() > refusals {
						return result.(Stream)(ctx, w)
					}
					var text bytes.Buffer
					_ = result.(Stream)(ctx, &text)
					_, err := w.Write(text.Bytes()[:3<<19])
					return cmp.Or(err, budget.ErrBusy)
				}), err
			}
			if got, aborted := s.read(request("large", "[]"), "", func() {}); aborted == whole || whole && got != want {
				t.Errorf("refused %d times, it ran %d times, and gave %d bytes of %d", refusals, s.runs.Load(), len(got), len(want))
			}
			time.Sleep(time.Minute)
		})
	}
}
