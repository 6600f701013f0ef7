package jsonrpc

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/base/pipeline"
	"github.com/larchain/tracewell/internal/lab/longtest"
)

func testServer() *Server {
	return &Server{Budget: budget.New(2, 256<<20), Timeout: 8 * time.Second, Window: 4, Methods: Methods{
		"add": func(_ context.Context, p Params) (any, error) {
			a, b := 0, 10
			err := p.Read(1, &a, &b)
			return a + b, err
		},
		"wait": func(ctx context.Context, _ Params) (any, error) {
			<-ctx.Done()
			return nil, &Error{Code: CodeUnavailable, Message: "late", Data: 7}
		},
		// stream writes a string of some kilobytes, and then fails if asked to.
		"stream": func(_ context.Context, p Params) (any, error) {
			var kilobytes int
			var fail bool
			err := p.Read(1, &kilobytes, &fail)
			return Stream(func(_ context.Context, w io.Writer) error {
				_, err := io.WriteString(w, `"`)
				for i := 0; i < min(kilobytes, 10_000) && err == nil; i++ {
					_, err = w.Write(bytes.Repeat([]byte("x"), 1000))
				}
				if fail || err != nil {
					return errors.New("broke")
				}
				_, err = io.WriteString(w, `"`)
				return err
			}), err
		},
	}}
}

func post(body string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	testServer().ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body)))
	return w
}

func request(method, params string) string {
	return `{"jsonrpc":"2.0","id":1,"method":"` + method + `","params":` + params + `}`
}

func batchOf(n int, request string) string {
	return "[" + strings.Repeat(request+",", n-1) + request + "]"
}

var exchanges = []struct{ name, request, want string }{
	{"call", request("add", "[1,2]"), `{"id":1,"result":3}`},
	{"optional argument", request("add", "[1,null]"), `{"id":1,"result":11}`},
	{"byte order mark", "\ufeff" + request("add", "[1]") + "\r\n", `{"id":1,"result":11}`},
	{"text as id", `{"jsonrpc":"2.0","id":"a<","method":"add","params":[1]}`, `{"id":"a<","result":11}`},
	{"null as id", `{"jsonrpc":"2.0","id":null,"method":"add","params":[1]}`, `{"id":null,"result":11}`},
	{"notification", `{"jsonrpc":"2.0","method":"add","params":[1]}`, ``},
	{"batch of notifications", `[{"jsonrpc":"2.0","method":"nothing"}]`, ``},
	{
		"mixed batch", `[` + request("add", "[1]") + `,{"jsonrpc":"2.0","method":"add"},5,` + request("stream", "[0]") + `]`,
		`[{"id":1,"result":11},{"id":null,"error":{"code":-32600,"message":"invalid request"}},{"id":1,"result":""}]`,
	},
	{"empty body", ``, `{"id":null,"error":{"code":-32700,"message":"parse error"}}`},
	{"cut JSON", `{"jsonrpc":`, `{"id":null,"error":{"code":-32700,"message":"parse error"}}`},
	{"no version", `{"id":4,"method":"add"}`, `{"id":4,"error":{"code":-32600,"message":"invalid request"}}`},
	{"object as id", `{"jsonrpc":"2.0","id":{},"method":"add"}`, `{"id":null,"error":{"code":-32600,"message":"invalid request"}}`},
	{"empty batch", `[]`, `{"id":null,"error":{"code":-32600,"message":"empty batch"}}`},
	{"long batch", batchOf(maxBatch+1, "1"), `{"id":null,"error":{"code":-32600,"message":"batch too large"}}`},
	{"unknown method", request("sub", "[]"), `{"id":1,"error":{"code":-32601,"message":"the method sub does not exist/is not available"}}`},
	{"named arguments", request("add", "{}"), `{"id":1,"error":{"code":-32602,"message":"non-array args"}}`},
	{"missing argument", request("add", "null"), `{"id":1,"error":{"code":-32602,"message":"missing value for required argument 0"}}`},
	{"extra argument", request("add", "[1,2,3]"), `{"id":1,"error":{"code":-32602,"message":"too many arguments, want at most 2"}}`},
	{"stream that fails early", request("stream", "[500,true]"), `{"id":1,"error":{"code":-32000,"message":"broke"}}`},
}

func TestExchanges(t *testing.T) {
	for _, e := range exchanges {
		if got := strings.TrimSpace(strings.ReplaceAll(post(e.request).Body.String(), `"jsonrpc":"2.0",`, "")); got != e.want {
			t.Errorf("%s:\n got %.200s\nwant %s", e.name, got, e.want)
		}
	}
}

func TestWholeBatchSharesOneDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		body := post(batchOf(100, request("wait", "[]"))).Body.String()
		if took, refusals := time.Since(start), strings.Count(body, `"code":-32002,"message":"late","data":7`); took != 8*time.Second || refusals != 100 {
			t.Errorf("%d refusals after %v, want 100 after 8s", refusals, took)
		}
	})
}

func TestBatchResponseIsBounded(t *testing.T) {
	var answers []struct {
		Result string
		Error  *Error
	}
	if err := json.Unmarshal(post(batchOf(5, request("stream", "[9000]"))).Body.Bytes(), &answers); err != nil || len(answers) != 5 {
		t.Fatalf("got %d answers, %v", len(answers), err)
	}
	for i, a := range answers {
		if whole := len(a.Result) == 9_000_000; whole != (i < 3) || !whole && a.Error.Code != CodeResponseTooLarge {
			t.Errorf("answer %d has %d bytes and error %v", i, len(a.Result), a.Error)
		}
	}
}

func TestRequestIsBounded(t *testing.T) {
	if w := post(strings.Repeat(" ", maxBodySize+1)); w.Code != http.StatusRequestEntityTooLarge {
		t.Errorf("status %d", w.Code)
	}
}

func TestLongParamsCostLittleMemory(t *testing.T) {
	body := request("add", "["+strings.Repeat("0,", maxBodySize/2-100)+"0]")
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	got := post(body).Body.String()
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > 4*maxBodySize || !strings.Contains(got, "too many arguments") {
		t.Errorf("allocated %d bytes for %s", allocated, got)
	}
}

func TestLongAnswersAreCompressedIfTheCallerAllows(t *testing.T) {
	for _, c := range []struct {
		accept, body string
		compressed   bool
	}{
		{"gzip", request("stream", "[2]"), true},
		{"br, GZIP;q=0.5", request("stream", "[3000]"), true},
		{"gzip", batchOf(100, request("stream", "[1]")), true},
		{"gzip", request("stream", "[1]"), false},
		{"gzip; q=0.0", request("stream", "[2]"), false},
		{"deflate", request("stream", "[2]"), false},
	} {
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", strings.NewReader(c.body))
		r.Header.Set("Accept-Encoding", c.accept)
		testServer().ServeHTTP(w, r)
		var body io.Reader = w.Body
		if (w.Header().Get("Content-Encoding") == "gzip") != c.compressed {
			t.Fatalf("%s: the header is %v", c.accept, w.Header())
		} else if c.compressed {
			body, _ = gzip.NewReader(body)
		}
		if got, err := io.ReadAll(body); err != nil || string(got) != post(c.body).Body.String() {
			t.Errorf("%s: %d other bytes, and %v", c.accept, len(got), err)
		}
	}
}

func TestStreamThatFailsLateBreaksTheConnection(t *testing.T) {
	server := httptest.NewServer(testServer())
	defer server.Close()
	response, err := server.Client().Post(server.URL, "application/json", strings.NewReader(request("stream", "[3000,true]")))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if n, err := io.Copy(io.Discard, response.Body); n == 0 || !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("read %d bytes and then %v; want some, and then a broken body", n, err)
	}
}

func FuzzServer(f *testing.F) {
	for _, e := range exchanges {
		f.Add(e.request)
	}
	f.Fuzz(func(t *testing.T, body string) {
		server := testServer()
		delete(server.Methods, "wait")
		delete(server.Methods, "stream")
		w := httptest.NewRecorder()
		server.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body)))
		if w.Body.Len() > 0 && w.Code == http.StatusOK && !json.Valid(w.Body.Bytes()) {
			t.Errorf("the answer is not JSON: %s", w.Body)
		}
	})
}

func TestPanicFailsOnlyItsOwnCall(t *testing.T) {
	s := testServer()
	s.Methods["panic"] = func(context.Context, Params) (any, error) { panic("in a method") }
	s.Methods["later"] = func(context.Context, Params) (any, error) {
		return Stream(func(context.Context, io.Writer) error { panic("in a stream") }), nil
	}
	s.Methods["beside"] = func(ctx context.Context, _ Params) (any, error) {
		return slices.Collect(pipeline.Map(ctx, slices.Values([]int{1, 0, 1}), 2, func(_ context.Context, n int) int { return 1 / n })), nil
	}
	const crashed = `{"jsonrpc":"2.0","id":1,"error":{"code":-32000,"message":"method handler crashed"}}`
	for _, method := range []string{"panic", "later", "beside"} {
		for body, want := range map[string]string{
			request(method, "[]"): crashed,
			"[" + request(method, "[]") + "," + request("add", "[1]") + "]": "[" + crashed + `,{"jsonrpc":"2.0","id":1,"result":11}]`,
		} {
			w := httptest.NewRecorder()
			s.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body)))
			if got := strings.TrimSpace(w.Body.String()); got != want || s.Budget.Load() != (budget.Load{}) {
				t.Errorf("%s gives %s, and leaves %+v", body, got, s.Budget.Load())
			}
		}
	}
}

func TestABatchPaysForItsEntriesHoweverShortTheyAre(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		heap := func() int {
			var stats runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&stats)
			return int(stats.HeapAlloc)
		}
		s, before := testServer(), heap()
		body := "[" + request("wait", "[]") + strings.Repeat(",1", maxBatch-1) + "]"
		var callers sync.WaitGroup
		defer callers.Wait()
		for range 50 {
			callers.Go(func() {
				s.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body)))
			})
		}
		time.Sleep(time.Second)
		if taken, paid := heap()-before, s.Budget.Load().Held; taken > paid {
			t.Errorf("the batches take %d bytes, and have paid for %d", taken, paid)
		}
	})
}

func TestABurstOfOrdinaryBatchesIsAnswered(t *testing.T) {
	longtest.Skip(t)
	const batches, entries = 150, 250
	synctest.Test(t, func(t *testing.T) {
		s := testServer()
		s.Budget, s.Window = budget.New(2, 208<<20), 16
		s.Methods["fetch"] = func(ctx context.Context, _ Params) (any, error) {
			time.Sleep(time.Millisecond) // so that every batch has arrived
			return 1, budget.From(ctx).Take(64 << 10)
		}
		body := batchOf(entries, request("fetch", `["`+strings.Repeat("0", 66)+`"]`))
		var callers sync.WaitGroup
		var whole atomic.Int64
		for range batches {
			callers.Go(func() {
				w := httptest.NewRecorder()
				s.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body)))
				if strings.Count(w.Body.String(), `"result"`) == entries {
					whole.Add(1)
				}
			})
			synctest.Wait()
		}
		if callers.Wait(); whole.Load() < batches {
			t.Errorf("%d of %d batches were answered in whole", whole.Load(), batches)
		}
	})
}
