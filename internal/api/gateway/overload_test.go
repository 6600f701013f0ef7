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
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/execution"
)

// silentPeers is a backend whose searches last until their deadlines.
type silentPeers struct{ query.Backend }

func (silentPeers) Chain() chain.Chain { return execution.WithID(1) }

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
				answer := s.call(receiptCall(id))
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

// slowPeers is a backend that ends 500 searches a second.
type slowPeers struct {
	silentPeers
	turn chan struct{}
}

func (p slowPeers) Locate(context.Context, larchain.Hash) (query.Position, error) {
	p.turn <- struct{}{}
	time.Sleep(2 * time.Millisecond)
	<-p.turn
	return query.Position{}, query.Refuse(query.Unavailable, "no peer answers")
}

// A flood begins an overload, and callers that are a round trip of 20 ms away keep it up.
func TestCallersThatAskAgainAtOnceAreRefusedSlowly(t *testing.T) {
	longtest.Skip(t)
	synctest.Test(t, func(t *testing.T) {
		const callers, seconds = 1000, 2
		s := &site{dialed: make(chan net.Conn), closed: make(chan struct{})}
		ctx, stop := context.WithCancel(t.Context())
		var serving sync.WaitGroup
		serving.Go(func() {
			h := New(Config{Backend: query.Cached(slowPeers{turn: make(chan struct{}, 1)}), Budget: budget.New(1, 1<<30)})
			_ = serve(ctx, s, h, func() (int, int) { return int(s.dialing.Load()), 128 })
		})
		var refusals atomic.Int64
		from := time.Now().Add(respite + 2*time.Second)
		for i := range callers + 200 {
			s.callers.Go(func() {
				for again := true; again; again = i < callers && time.Since(from) < seconds*time.Second {
					if strings.Contains(s.call(receiptCall(i)), "busy") && time.Now().After(from) {
						refusals.Add(1)
					}
					time.Sleep(20 * time.Millisecond)
				}
			})
		}
		if s.callers.Wait(); refusals.Load() == 0 || refusals.Load() > callers*seconds {
			t.Errorf("%d refusals in %d s", refusals.Load(), seconds)
		}
		stop()
		serving.Wait()
	})
}

func TestRefusalsAreHeldUnlessTheyShortenTheBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := throttle{released: make(chan struct{})}
		for i, step := range []struct {
			backlog          int
			overrun, release bool
		}{{1000, false, true}, {990, false, false}, {2000, false, false}, {2100, true, true}, {1500, false, true}, {1400, false, false}, {0, false, false}, {1, false, true}} {
			began := time.Now()
			time.AfterFunc(longestHold/2, func() { b.ease(step.backlog, step.overrun) })
			if b.hold(began, nil); (time.Since(began) < longestHold) != step.release {
				t.Errorf("step %d: held for %v", i, time.Since(began))
			}
			time.Sleep(respite)
		}
		b.ease(0, false)
		began := time.Now()
		if b.hold(began, nil); time.Since(began) > 0 {
			t.Error("a refusal was held just after others had emptied the backlog")
		}
	})
}

func receiptCall(id int) string {
	return fmt.Sprintf(`{"jsonrpc":"2.0","id":%d,"method":"eth_getTransactionReceipt","params":["%v"]}`, id, larchain.Hash{})
}

// call returns the answer to a request on a new connection, or nothing.
func (s *site) call(body string) string {
	near, far := net.Pipe()
	defer near.Close()
	s.dialing.Add(1)
	s.dialed <- far
	s.dialing.Add(-1)
	_, _ = fmt.Fprintf(near, "POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	response, err := http.ReadResponse(bufio.NewReader(near), nil)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	answer, _ := io.ReadAll(response.Body)
	return string(answer)
}
