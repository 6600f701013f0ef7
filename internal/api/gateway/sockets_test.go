package gateway_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"

	"github.com/larchain/tracewell/internal/api/gateway"
	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/budget"
)

// pipes is a listener whose connections buffer nothing.
type pipes struct {
	dialed chan net.Conn
	closed chan struct{}
	stop   func()
}

func (p *pipes) Addr() net.Addr { return &net.TCPAddr{} }

func (p *pipes) Close() error {
	close(p.closed)
	return nil
}

func (p *pipes) Accept() (net.Conn, error) {
	select {
	case c := <-p.dialed:
		return c, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

type pipeFrom struct {
	net.Conn
	host byte
}

func (p pipeFrom) RemoteAddr() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(127, 0, 0, p.host), Port: 1}
}

// listen serves h until stop is called, which the test must do.
func listen(t *testing.T, h http.Handler) *pipes {
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	p := &pipes{make(chan net.Conn), make(chan struct{}), func() {
		cancel()
		must(t, <-ended)
		time.Sleep(time.Minute) // for what lingers over a connection
	}}
	go func() { ended <- gateway.Serve(ctx, p, h) }()
	return p
}

func (p *pipes) client(host byte) *http.Client {
	return &http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		p.dialed <- pipeFrom{far, host}
		return near, nil
	}}}
}

// A socket keeps the events that it has read, by subscription.
type socket struct {
	*websocket.Conn
	t      *testing.T
	events map[string][]string
}

// dial returns nil and the status if the socket is refused.
func (p *pipes) dial(t *testing.T, host byte, url, origin string) (*socket, int) {
	options := &websocket.DialOptions{HTTPClient: p.client(host), HTTPHeader: http.Header{}}
	if origin != "" {
		options.HTTPHeader.Set("Origin", origin)
	}
	c, response, err := websocket.Dial(t.Context(), url, options) //nolint:bodyclose // the library does
	if err != nil {
		return nil, response.StatusCode
	}
	c.SetReadLimit(-1)
	t.Cleanup(func() { _ = c.CloseNow() })
	return &socket{c, t, map[string][]string{}}, response.StatusCode
}

func (p *pipes) open(t *testing.T, host byte) *socket {
	t.Helper()
	s, status := p.dial(t, host, "ws://localhost/", "")
	if s == nil {
		t.Fatalf("a socket was refused with %d", status)
	}
	return s
}

func (s *socket) send(text string) {
	must(s.t, s.Write(s.t.Context(), websocket.MessageText, []byte(text)))
}

// next reads a message, and returns it unless it is an event.
func (s *socket) next() []byte {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), 10*time.Minute)
	defer cancel()
	_, text, err := s.Read(ctx)
	must(s.t, err)
	var event struct {
		Method string
		Params struct{ Subscription, Result json.RawMessage }
	}
	if json.Unmarshal(text, &event) != nil || event.Method != "eth_subscription" {
		return text
	}
	id := string(event.Params.Subscription)
	if _, known := s.events[id]; !known {
		s.t.Errorf("an event came before its subscription's ID")
	}
	s.events[id] = append(s.events[id], string(event.Params.Result))
	return nil
}

func (s *socket) ask(call string) (a answer) {
	s.t.Helper()
	body, _ := io.ReadAll(request(s.t.Context(), call).Body)
	s.send(string(body))
	for {
		if text := s.next(); text != nil {
			must(s.t, json.Unmarshal(text, &a))
			if strings.HasPrefix(call, "eth_subscribe") {
				s.events[a.String()] = nil
			}
			return a
		}
	}
}

// await reads until each subscription has so many events, and then as long as more could take.
func (s *socket) await(want map[string][]string) {
	s.t.Helper()
	for id := range want {
		for len(s.events[id]) < len(want[id]) {
			s.next()
		}
	}
	for range 4 {
		time.Sleep(time.Second)
		s.ask("eth_chainId")
	}
	for id := range want {
		wantEvents(s.t, id, s.events[id], want[id])
	}
}

func TestASubscriptionGivesEachEventOnce(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		site := listen(t, p.light)
		defer site.stop()
		s := site.open(t, 1)
		heads, logs, all := s.ask(`eth_subscribe "newHeads"`).String(), s.ask(`eth_subscribe "logs",{`+transfers+`}`).String(), s.ask(`eth_subscribe "logs"`).String()
		want := func(last uint64) map[string][]string {
			_, headers := p.headsIn(t, 21, last)
			return map[string][]string{heads: headers, logs: p.logsIn(t, transfers, 21, last), all: p.logsIn(t, `"address":[]`, 21, last)}
		}
		_, last := p.grow(t, 2)
		s.await(want(last))
		_, last = p.grow(t, 200)
		final := want(last)
		s.await(final)

		if got := s.ask("eth_unsubscribe "+heads).String() + s.ask("eth_unsubscribe "+heads).String(); got != "true-32000 subscription not found" {
			t.Errorf("unsubscribing twice gave %s", got)
		}
		_, last = p.grow(t, 2)
		resumed := s.ask(`eth_subscribe "logs",{"fromBlock":"0xc8",` + transfers + `}`).String()
		s.await(map[string][]string{heads: final[heads], logs: want(last)[logs], resumed: p.logsIn(t, transfers, 200, last)})
	})
}

// go-ethereum's client sends block 0 when its caller has named none.
func TestASubscriptionFromBlock0GivesOnlyNewLogs(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		site := listen(t, p.light)
		defer site.stop()
		s := site.open(t, 1)
		from := func(block string) string {
			return s.ask(`eth_subscribe "logs",{"fromBlock":"` + block + `","toBlock":"latest",` + transfers + `}`).String()
		}
		zero, earliest, one := from("0x0"), from("earliest"), from("0x1")
		first, last := p.grow(t, 2)
		news := p.logsIn(t, transfers, first, last)
		s.await(map[string][]string{zero: news, earliest: news, one: p.logsIn(t, transfers, 1, last)})
	})
}

func TestAStrangersSearchesOfThePastLeaveATurn(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		_, last := p.grow(t, 40)
		backend := &gappy{Backend: p.Archive}
		backend.gap.Store(1)
		site := listen(t, gateway.New(gateway.Config{Backend: backend}))
		defer site.stop()
		for range 100 {
			site.open(t, 2).ask(`eth_subscribe "logs",{"fromBlock":"0x1"}`)
		}
		user, began := site.open(t, 1), time.Now()
		user.await(map[string][]string{user.ask(`eth_subscribe "logs",{"fromBlock":"0x2",` + transfers + `}`).String(): p.logsIn(t, transfers, 2, last)})
		if took := time.Since(began); took > gateway.DefaultTimeout {
			t.Errorf("catching up took %v", took)
		}
	})
}

// An oversized backend refuses block 30 for good.
type oversized struct{ gappy }

func (b *oversized) Replay(ctx context.Context, block uint64, txs int) (*query.Block, error) {
	if block == 30 {
		return nil, query.RefuseUnstored(block, 1, 2, false)
	}
	return b.gappy.Replay(ctx, block, txs)
}

func (b *oversized) Search(ctx context.Context, s query.Search) iter.Seq2[query.Found, error] {
	return query.Scan(ctx, b, s, func(uint64) bool { return true })
}

func TestASubscriptionThatCanNeverGoOnClosesItsSocketAndSaysWhere(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		_, last := p.grow(t, 60)
		site := listen(t, gateway.New(gateway.Config{Backend: &oversized{gappy{Backend: p.Archive}}}))
		defer site.stop()
		s, before := site.open(t, 1), p.logsIn(t, transfers, 1, 29)
		id := s.ask(`eth_subscribe "logs",{"fromBlock":"0x1",` + transfers + `}`).String()
		for range before {
			s.next()
		}
		wantEvents(t, "up to the block", s.events[id], before)
		ctx, cancel := context.WithTimeout(t.Context(), gateway.DefaultTimeout)
		defer cancel()
		if _, _, err := s.Read(ctx); err == nil || !strings.Contains(err.Error(), "too_large: the events of block 30 ") {
			t.Errorf("at the block: %v", err)
		}
		s = site.open(t, 1)
		s.await(map[string][]string{s.ask(`eth_subscribe "logs",{"fromBlock":"0x1f",` + transfers + `}`).String(): p.logsIn(t, transfers, 31, last)})
	})
}

// An interrupted backend calls hangUp, if it is set, in the middle of the next poll.
type interrupted struct {
	gappy
	hangUp atomic.Pointer[func()]
}

func (b *interrupted) Newest(ctx context.Context) (uint64, error) {
	if f := b.hangUp.Swap(nil); f != nil {
		(*f)()
	}
	if err := beat.Sleep(ctx, 100*time.Millisecond); err != nil {
		return 0, err
	}
	return b.gappy.Newest(ctx)
}

func TestASocketThatClosesDuringThePollCostsOthersNoPoll(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		backend := &interrupted{gappy: gappy{Backend: p.Archive}}
		site := listen(t, gateway.New(gateway.Config{Backend: backend}))
		defer site.stop()
		stranger := site.open(t, 2)
		stranger.ask(`eth_subscribe "newHeads"`)
		time.Sleep(time.Second)
		polling := make(chan struct{})
		backend.hangUp.Store(new(func() { _ = stranger.CloseNow(); close(polling) }))
		p.grow(t, 1)
		<-polling
		user, began := site.open(t, 1), time.Now()
		user.ask(`eth_subscribe "logs",{"fromBlock":"0x15"}`)
		if user.next(); time.Since(began) > time.Second {
			t.Errorf("the first event took %v", time.Since(began))
		}
	})
}

func TestASocketAnswersAsHTTPDoes(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		site := listen(t, p.light)
		defer site.stop()
		s := site.open(t, 1)
		for _, call := range []string{
			`debug_traceBlockByNumber "0x4",{"enableMemory":true}`, `eth_getTransactionReceipt TX`, `eth_getBlockByNumber "0xfff",false`, `nothing`,
			`eth_getTransactionReceipt ` + strings.Repeat(" ", 100_000) + `TX`,
		} {
			if got, want := s.ask(p.fill(call)).String(), ask(t, p.light, p.fill(call)).String(); got != want {
				t.Errorf("%.50s: got %.100s, want %.100s", call, got, want)
			}
		}
		const call = `{"jsonrpc":"2.0","id":1,"method":"eth_syncing"}`
		s.send(`{"jsonrpc":"2.0","method":"eth_syncing"}`)
		for _, c := range [][2]string{{"[" + call + "," + call + "]", `false},{"jsonrpc"`}, {"{", "parse error"}, {"", "parse error"}} {
			if s.send(c[0]); !strings.Contains(string(s.next()), c[1]) {
				t.Errorf("the answer to %q lacks %q", c[0], c[1])
			}
		}
		for range 100 {
			if s.ask(`eth_subscribe "logs",{"address":[`+addresses(100)+`]}`).Error != nil {
				break
			}
		}
		if n := len(s.events); n < 10 || n > 40 {
			t.Errorf("a socket took %d subscriptions of 2 KB", n)
		}
		go func() { _ = s.Write(t.Context(), websocket.MessageText, make([]byte, 6<<20)) }()
		if _, _, err := s.Read(t.Context()); err == nil {
			t.Error("a message of 6 MiB was answered")
		}
	})
}

func addresses(n int) string {
	var list []string
	for i := range n {
		list = append(list, fmt.Sprintf(`"0x%040x"`, i))
	}
	return strings.Join(list, ",")
}

func TestSocketsAreGuardedAndSharedFairly(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		site := listen(t, gateway.New(gateway.Config{Backend: p.Archive, Hosts: []string{"mine.test"}, Origins: []string{"http://app.test"}}))
		defer site.stop()
		for _, c := range []struct {
			url, origin string
			status      int
		}{
			{"ws://localhost/", "http://localhost", 101}, {"ws://mine.test/path", "http://app.test", 101},
			{"ws://localhost/", "http://other.test", 403}, {"ws://localhost/", "null", 403}, {"ws://other.test/", "http://other.test", 403},
		} {
			s, status := site.dial(t, 1, c.url, c.origin)
			if status != c.status {
				t.Errorf("%+v: got %d", c, status)
			} else if s != nil {
				_ = s.CloseNow()
			}
		}
		for range 1100 { // more than there are connections, so each must give its own back
			_ = site.open(t, 1).CloseNow()
			synctest.Wait()
		}
		user, taken := site.open(t, 1), 0
		for range 300 {
			if s, _ := site.dial(t, 2, "ws://localhost/", ""); s != nil {
				taken++
			}
		}
		response, err := site.client(3).Get("http://localhost/health")
		must(t, err)
		must(t, response.Body.Close())
		if late := site.open(t, 3); taken != 255 || late.ask("eth_syncing").String() != "false" || user.ask("eth_syncing").String() != "false" {
			t.Errorf("a stranger took %d sockets", taken)
		}
	})
}

func TestSocketsThatAreNotReadHoldUpNobody(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		_, last := p.grow(t, 100)
		shared := budget.New(2, 24<<20)
		site := listen(t, gateway.New(gateway.Config{Backend: &gappy{Backend: p.Archive}, Budget: shared}))
		defer site.stop()
		const everything = `eth_subscribe "logs",{"fromBlock":"0x1"}`
		var stalled []*socket
		for range 40 {
			stalled = append(stalled, site.open(t, 2))
			stalled[len(stalled)-1].ask(everything)
		}
		user := site.open(t, 1)
		for range 10 {
			time.Sleep(500 * time.Millisecond)
			began := time.Now()
			if a := user.ask(p.fill(`debug_traceTransaction TX,{"tracer":"callTracer"}`)); a.Error != nil || time.Since(began) > time.Second {
				t.Errorf("a trace took %v: %v", time.Since(began), a.Error)
			}
		}
		user.await(map[string][]string{user.ask(everything).String(): p.logsIn(t, `"address":[]`, 1, last)})
		_ = user.CloseNow()
		time.Sleep(5 * time.Minute)
		if held := shared.Load().Held; held != 0 {
			t.Errorf("%d bytes are still held", held)
		}
	})
}
