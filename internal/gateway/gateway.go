// Package gateway serves a [query.Backend] over HTTP: go-ethereum's tracing
// and reading methods as JSON-RPC, and a page that shows traces to people.
package gateway

import (
	"maps"
	"net/http"
	"time"

	"github.com/larchain/tracewell/internal/abi"
	"github.com/larchain/tracewell/internal/jsonrpc"
	"github.com/larchain/tracewell/internal/query"
	"github.com/larchain/tracewell/internal/view"
)

const (
	// Timeout is how long the backend has for one HTTP request. A refusal must
	// arrive within 8 s, since viem gives up at 10.
	Timeout = 7500 * time.Millisecond
	// batchWindow is how many blocks one request fetches at once.
	batchWindow = 16
)

// Config says what a gateway serves, and to whom.
type Config struct {
	Backend query.Backend
	// Root describes what the backend verifies against, for the page's verdict.
	// It is empty for a backend that holds the chain itself.
	Root string
	// Names decode calls on the page. Without an ABI, common ones are used.
	Names view.Names
	// Methods are served too, and replace built-in methods of the same name.
	// They may have effects, so with any of them a batch runs in order.
	Methods jsonrpc.Methods
	// Hosts are the names by which the gateway may be called, besides
	// localhost and IP addresses. "*" allows any.
	Hosts []string
	// Origins are the other sites whose pages may call it. "*" allows any.
	Origins []string
}

// New returns a handler that answers JSON-RPC to POST, and the page to GET.
func New(c Config) http.Handler {
	if c.Names.ABI == nil {
		c.Names.ABI = abi.NewDictionary()
	}
	a := api{c.Backend, c.Root, c.Names}
	methods := jsonrpc.Methods{}
	for _, set := range []jsonrpc.Methods{unprovable(), a.readMethods(), a.traceMethods(), a.pageMethods()} {
		for name, method := range set {
			methods[name] = withRefusals(method)
		}
	}
	window := batchWindow
	if len(c.Methods) > 0 {
		maps.Copy(methods, c.Methods)
		window = 1
	}
	mux := http.NewServeMux()
	mux.Handle("POST /", jsonrpc.NewServer(methods, Timeout, window))
	mux.Handle("GET /", page())
	return guard{mux, c.Hosts, c.Origins}
}

// api holds the built-in methods.
type api struct {
	backend query.Backend
	root    string
	names   view.Names
}
