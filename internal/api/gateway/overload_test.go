package gateway

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/larchain"
)

// silentPeers is a backend whose searches last until their deadlines.
type silentPeers struct{ query.Backend }

func (silentPeers) ChainID() uint64 { return 1 }

func (silentPeers) Locate(ctx context.Context, _ larchain.Hash) (query.Position, error) {
	<-ctx.Done()
	return query.Position{}, query.Refuse(query.Unavailable, "no peer answers")
}

// Requests come three times as fast as connections would be freed, if each waited for its deadline.
func TestMoreRequestsThanConnectionsAreAllRefusedInTime(t *testing.T) {
	longtest.Skip(t)
	synctest.Test(t, func(t *testing.T) {
		s := &site{dialed: make(chan net.Conn), closed: make(chan struct{})}
		ctx, stop := context.WithCancel(t.Context())
		var serving sync.WaitGroup
		serving.Go(func() {
			_ = Serve(ctx, s, New(Config{Backend: query.Cached(silentPeers{}), Budget: budget.New(1, requestMemory)}))
		})
		var late, misshapen atomic.Int64
		for id := range 4000 {
			s.callers.Go(func() {
				began := time.Now()
				answer := s.call(fmt.Sprintf(`{"jsonrpc":"2.0","id":%d,"method":"eth_getTransactionReceipt","params":["%v"]}`, id, larchain.Hash{}))
				if time.Since(began) > 8*time.Second {
					late.Add(1)
				}
				if !strings.HasPrefix(answer, fmt.Sprintf(`{"jsonrpc":"2.0","id":%d,"error":{"code":-32002,`, id)) || !strings.HasSuffix(answer, `"data":{"reason":"unavailable"}}}`+"\n") {
					misshapen.Add(1)
				}
			})
			time.Sleep(time.Second / 400)
		}
		if s.callers.Wait(); late.Load()+misshapen.Load() > 0 {
			t.Errorf("%d refusals were late, and %d misshapen", late.Load(), misshapen.Load())
		}
		stop()
		serving.Wait()
	})
}

// call returns the answer to a request on a new connection, or nothing.
func (s *site) call(body string) string {
	near, far := net.Pipe()
	defer near.Close()
	s.dialed <- far
	_, _ = fmt.Fprintf(near, "POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	response, err := http.ReadResponse(bufio.NewReader(near), nil)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	answer, _ := io.ReadAll(response.Body)
	return string(answer)
}
