package gateway

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/lab/longtest"
)

func postOf(header, body string) string {
	return fmt.Sprintf("POST / HTTP/1.1\r\nHost: localhost\r\n%sContent-Length: %d\r\n\r\n%s", header, len(body), body)
}

func TestRepeatedRefusalsAreLikeTheFirstAndEndWithTheOverload(t *testing.T) {
	longtest.Skip(t)
	synctest.Test(t, func(t *testing.T) {
		s := &site{dialed: make(chan net.Conn), closed: make(chan struct{})}
		h := New(Config{Backend: query.Cached(slowPeers{turn: make(chan struct{}, 1)}), Budget: budget.New(1, 1<<30), Origins: []string{"http://page"}})
		var handled atomic.Int64
		ctx, stop := context.WithCancel(t.Context())
		var serving sync.WaitGroup
		serving.Go(func() {
			_ = serve(ctx, s, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Header.Get("Origin") != "" {
					handled.Add(1)
				}
				h.ServeHTTP(w, r)
			}), func() (int, int) { return int(s.dialing.Load()), 128 })
		})
		var over atomic.Bool
		for id := range maxConnections + 200 { // a flood begins the overload, and a part of it goes on
			s.callers.Go(func() {
				for again := true; again; again = id < 1000 && !over.Load() {
					s.call(receiptCall(id))
					time.Sleep(20 * time.Millisecond)
				}
			})
		}
		time.Sleep(2 * time.Second)

		near, far := net.Pipe()
		s.dialed <- far
		replies := bufio.NewReader(near)
		ask := func(origin string, id int) (int, http.Header, string) {
			synctest.Wait() // on a pipe, net/http would still be watching for a hang-up
			_, _ = io.WriteString(near, postOf("Origin: "+origin+"\r\n", receiptCall(id)))
			response, err := http.ReadResponse(replies, nil)
			if err != nil {
				t.Fatal(err)
			}
			defer response.Body.Close()
			body, _ := io.ReadAll(response.Body)
			if _, err := http.ParseTime(response.Header.Get("Date")); err != nil {
				t.Error(err)
			}
			response.Header.Del("Date")
			return response.StatusCode, response.Header, strings.Replace(string(body), fmt.Sprintf(`"id":%d,`, id), "its ID", 1)
		}
		var last string // that was turned away before it had started
		for id, repeats := 100, 0; repeats < 3; id++ {
			before := handled.Load()
			status, header, body := ask("http://page", id)
			switch reply := fmt.Sprint(status, header, body); {
			case !strings.Contains(body, "its ID") || id == 200:
				t.Fatalf("request %d, after %d repeats, got %s", id, repeats, reply)
			case handled.Load() > before && !slices.Contains(header["Vary"], "Accept-Encoding"):
				last = reply
			case handled.Load() == before && reply != last:
				t.Fatalf("a repeat is %s, not %s", reply, last)
			case handled.Load() == before:
				repeats++
			}
		}
		if status, _, _ := ask("http://evil", 998); status != http.StatusForbidden {
			t.Errorf("another origin got %d", status)
		}
		over.Store(true)
		s.callers.Wait()
		if _, _, got := ask("http://page", 999); !strings.Contains(got, "no peer answers") {
			t.Errorf("after the overload: %s", got)
		}
		near.Close()
		stop()
		serving.Wait()
	})
}

// A script is a connection that gives its pieces one read at a time.
type script struct {
	net.Conn
	pieces [][]byte
}

func (s *script) Read(p []byte) (int, error) {
	if len(s.pieces) == 0 {
		return 0, io.EOF
	}
	n := copy(p, s.pieces[0])
	if s.pieces[0] = s.pieces[0][n:]; len(s.pieces[0]) == 0 {
		s.pieces = s.pieces[1:]
	}
	return n, nil
}

// However bytes are cut into reads, which "|" marks, the repeater and net/http together see the requests that net/http alone would.
func FuzzTheRepeaterKeepsRequestsApart(f *testing.F) {
	a, b := postOf("", "a"), postOf("", "b")
	for _, reads := range [][]string{
		{a, b, a}, {a + b, a}, {a, b + a[:9], a[9:], b}, {a, strings.TrimSuffix(postOf("", b), b), b}, {a, "GET / HTTP/1.1\nHost: x\n\n" + b[:len(b)-1], b},
		{a, "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n" + fmt.Sprintf("%x\r\n", len(b)), b, "\r\n0\r\n\r\n", a},
		{a, "GET / HTTP/1.1\nHost: x\n\n" + strings.TrimSuffix(postOf("", b), b), b},
	} {
		f.Add([]byte(strings.Join(reads, "|")))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		bodies := func(repeats bool) (seen []string) {
			c := &conn{Conn: &script{pieces: bytes.Split(slices.Clone(text), []byte("|"))}, sendRefusal: func([]byte) error { return nil }}
			for in := bufio.NewReader(c); ; {
				r, err := http.ReadRequest(in)
				if err != nil {
					return seen
				}
				body, err := io.ReadAll(r.Body)
				if err != nil {
					return seen
				}
				if seen = append(seen, string(body)); repeats {
					c.answered(r, http.Header{}, func(body []byte) []byte {
						seen = append(seen, string(body))
						return []byte("no")
					})
				}
			}
		}
		if got, want := bodies(true), bodies(false); !slices.Equal(got, want) {
			t.Errorf("the bodies are %q, not %q", got, want)
		}
	})
}
