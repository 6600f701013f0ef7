package ethereum_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/larchain/tracewell"
	_ "github.com/larchain/tracewell/ethereum"
	"github.com/larchain/tracewell/internal/api/gateway"
	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/client/light"
	"github.com/larchain/tracewell/internal/client/light/lighttest"
	. "github.com/larchain/tracewell/internal/ethereum/ethereumtest" //nolint:revive // its words are these tests'
)

// A network has peers that hold a node's blocks, and a client and a gateway that read them.
type network struct {
	*Node
	*lighttest.Network
	feed    Feed
	t       testing.TB
	config  tracewell.Config
	client  *tracewell.Client
	gateway http.Handler
}

// serve closes the node when the test ends.
func serve(t testing.TB, node *Node) *network {
	feed := node.Feed()
	n := &network{Node: node, feed: feed, t: t, Network: Must(lighttest.Serve(feed, feed.Root(lighttest.ShardBits), Must(lighttest.Loopback(6))))}
	t.Cleanup(func() {
		node.Close()
		n.Network.Close()
	})
	n.connect()
	return n
}

// connect gives the network a new client and gateway, for its root file as that now is.
func (n *network) connect() {
	n.config = tracewell.Config{RootJSON: n.Root.Marshal(), State: n.t.TempDir()}
	client, backend := Must(tracewell.Open(n.config)), light.New(light.Config{Root: n.Root, Conn: Must(lighttest.Loopback(1))[0]})
	n.client, n.gateway = client, gateway.New(gateway.Config{Backend: query.Cached(backend), Root: "the root"})
	n.t.Cleanup(func() {
		client.Close()
		backend.Close()
	})
}

type answer struct {
	Result json.RawMessage
	Error  struct {
		Code    int
		Message string
		Data    struct{ Reason string }
	}
}

// call asks the gateway. A parameter that begins with { is JSON already.
func (n *network) call(method string, params ...any) (a answer) {
	for i, p := range params {
		if text, ok := p.(string); ok && strings.HasPrefix(text, "{") {
			params[i] = json.RawMessage(text)
		}
	}
	body := Must(json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": method, "params": params}))
	request, response := httptest.NewRequestWithContext(n.t.Context(), http.MethodPost, "http://localhost/", bytes.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Content-Type", "application/json")
	n.gateway.ServeHTTP(response, request)
	Must(0, json.Unmarshal(response.Body.Bytes(), &a))
	return a
}

func (n *network) result(into any, method string, params ...any) {
	n.t.Helper()
	if a := n.call(method, params...); a.Result == nil {
		n.t.Fatalf("%s %v: %+v", method, params, a.Error)
	} else if err := json.Unmarshal(a.Result, into); err != nil {
		n.t.Fatalf("%s %v: %v", method, params, err)
	}
}

func (n *network) wantRefusal(reason tracewell.Reason, words, method string, params ...any) {
	n.t.Helper()
	if a := n.call(method, params...); a.Error.Data.Reason != string(reason) || !strings.Contains(a.Error.Message, words) {
		n.t.Errorf("%s %.200s gives %.200s, %+v; want %s, with %q", method, fmt.Sprint(params...), a.Result, a.Error, string(reason), words)
	}
}

func hex[T int | uint64](n T) string { return fmt.Sprintf("%#x", n) }
