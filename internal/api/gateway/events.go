package gateway

import (
	"context"
	"errors"

	"golang.org/x/sync/semaphore"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/jsonrpc"
	"github.com/larchain/tracewell/internal/proof/history"
)

// events serves filters and subscriptions. Both move a cursor over the final blocks, once its events have been sent.
// So nothing is queued for a caller, and one that is slow or away only falls behind. journal/events.md has the other designs.
type events struct {
	api
	server  *jsonrpc.Server
	network history.Mark
	known   func() uint64 // may be nil
	cursors cursors
	tip     tip
	replays longReplays
	// catchingUp is held by the sessions that are reading more than the cache has.
	catchingUp *semaphore.Weighted
	// local is the one session of a server that has no sockets, or nil. Such a server has one user.
	local *session
}

func newEvents(a api, server *jsonrpc.Server, c Config) *events {
	e := &events{
		api: a, server: server, network: c.Network, known: c.Known, cursors: cursors{file: cursorFile(c.Cursors)},
		tip: tip{turn: semaphore.NewWeighted(1)}, replays: longReplays{budget: c.Budget}, catchingUp: semaphore.NewWeighted(maxCatchingUp),
	}
	server.Spared = [][]byte{[]byte("eth_newFilter"), []byte("eth_newBlockFilter"), []byte("eth_subscribe")}
	if c.Subscriber != nil {
		e.local = e.newSession(context.Background(), "", semaphore.NewWeighted(1), c.Subscriber)
	}
	return e
}

func (e *events) methods() jsonrpc.Methods {
	return jsonrpc.Methods{
		"eth_newFilter":        e.newFilter,
		"eth_newBlockFilter":   e.newBlockFilter,
		"eth_getFilterChanges": e.filterChanges,
		"eth_getFilterLogs":    e.filterLogs,
		"eth_uninstallFilter":  e.uninstallFilter,
		"eth_subscribe":        e.subscribe,
		"eth_unsubscribe":      e.unsubscribe,
		"eth_getLogs":          e.besideSubscriptions(e.server.Methods["eth_getLogs"]),

		"eth_newPendingTransactionFilter": func(context.Context, jsonrpc.Params) (any, error) { return nil, errPending },
	}
}

var errPending = query.Refuse(query.Unsupported, "pending transactions need a full node; only final blocks can be verified here")

func (e *events) newestFinal(ctx context.Context) (uint64, error) {
	return BlockTag{final: true}.Resolve(ctx, e.backend)
}

// leavingTime returns a context that ends early enough for the request to use what has been had by then.
func leavingTime(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithDeadline(ctx, query.Deadline(ctx).Add(-query.SoftTimeout(ctx)))
}

// lastOld returns the block after which a watch's events are new. Libraries ask for a watch only once, so while
// no peer answers it is the newest that is known, as at a node that has fallen behind.
func (e *events) lastOld(ctx context.Context) (uint64, error) {
	ctx, cancel := leavingTime(ctx)
	defer cancel()
	newest, err := e.newestFinal(ctx)
	if e.known != nil && (errors.Is(err, query.Unavailable) || errors.Is(err, query.InvalidProof)) {
		return e.known(), nil
	}
	return newest, err
}

func (e *events) watchLogs(ctx context.Context, asked logFilter) (watch, error) {
	if err := asked.check(); err != nil {
		return watch{}, err
	}
	if asked.BlockHash != nil {
		number, err := BlockTag{hash: asked.BlockHash}.Resolve(ctx, e.backend)
		if err != nil {
			return watch{}, err
		}
		asked.BlockHash, asked.From, asked.To = nil, &BlockTag{number: &number}, &BlockTag{number: &number}
	}
	w, err := watchOf(asked)
	if err != nil {
		return w, err
	}
	return e.fromNow(ctx, w)
}

func (e *events) watchBlocks(ctx context.Context, kind eventKind) (watch, error) {
	return e.fromNow(ctx, watch{kind: kind, last: open, from: open})
}

func (e *events) fromNow(ctx context.Context, w watch) (watch, error) {
	old, err := e.lastOld(ctx)
	w.network, w.firstNew, w.first = e.network, old+1, old+1
	if w.from != open && w.from > 0 { // go-ethereum's client sends 0 when its user has named no block
		w.first = w.from
	}
	return w, err
}
