package gateway

import (
	"context"
	"crypto/sha256"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/jsonrpc"
	"github.com/larchain/tracewell/internal/chain"
)

// changesSize bounds one answer of eth_getFilterChanges, below the 10 MiB that viem reads. The next call has the rest.
const changesSize = 10<<20 - 1<<10

// errNoFilter is go-ethereum's, on which viem makes a new filter.
var errNoFilter = jsonrpc.Errorf(jsonrpc.CodeServer, "filter not found")

func (e *events) newFilter(ctx context.Context, p jsonrpc.Params) (any, error) {
	var asked logFilter
	if err := p.Read(1, &asked); err != nil {
		return nil, err
	}
	w, err := e.watchLogs(ctx, asked)
	if err != nil {
		return nil, err
	}
	return w.newID(), nil
}

func (e *events) newBlockFilter(ctx context.Context, p jsonrpc.Params) (any, error) {
	if err := p.Read(0); err != nil {
		return nil, err
	}
	w, err := e.watchBlocks(ctx, hashEvents)
	if err != nil {
		return nil, err
	}
	return w.newID(), nil
}

// filterIn reads the one argument of a filter's method.
func (e *events) filterIn(p jsonrpc.Params) (watch, filterKey, error) {
	var text string
	if err := p.Read(1, &text); err != nil {
		return watch{}, filterKey{}, err
	}
	var id chain.Bytes
	unread := id.UnmarshalText([]byte(text))
	sum := sha256.Sum256(id)
	w, ok := watchIn(id)
	if key := filterKey(sum[:]); unread == nil && ok && !w.network.Differs(e.network) && !e.cursors.removed(key) {
		return w, key, nil
	}
	return watch{}, filterKey{}, errNoFilter
}

func (e *events) filterChanges(ctx context.Context, p jsonrpc.Params) (any, error) {
	w, key, err := e.filterIn(p)
	if err != nil {
		return nil, err
	}
	newest, err := e.newestFinal(ctx)
	if err != nil {
		return nil, err
	}
	jsonrpc.OnAnswer(ctx, nil) // an earlier run of this call may have the cursor
	host := jsonrpc.Host(ctx)
	at, free := e.cursors.take(key, host, w.first)
	if !free {
		return []any{}, nil // another call is delivering the changes
	}
	read := page{cursor: at}
	defer func() {
		after := read.cursor // so that the events are not kept
		jsonrpc.OnAnswer(ctx, func(sent bool) {
			if !sent {
				after = after.rewound(at.position)
			}
			e.cursors.put(key, after)
		})
	}()
	if read, err = e.read(ctx, host, []watch{w}, at, newest, changesSize); jsonrpc.Overdue(ctx) {
		return nil, query.Refuse(query.Unavailable, "this server has stalled, and the changes are kept for the next call")
	}
	return list(mapped(read.events, func(e event) any { return e.value })), err
}

func (e *events) filterLogs(ctx context.Context, p jsonrpc.Params) (any, error) {
	w, key, err := e.filterIn(p)
	if err == nil && w.kind != logEvents {
		err = errNoFilter
	}
	if err != nil {
		return nil, err
	}
	host := jsonrpc.Host(ctx)
	jsonrpc.OnAnswer(ctx, func(sent bool) {
		if sent && w.first < w.firstNew {
			e.cursors.skip(key, host, w.firstNew)
		}
	})
	return onOneChain(e.backend, func(ctx context.Context, _ jsonrpc.Params) (any, error) { return e.logsOf(ctx, w.whole()) })(ctx, nil)
}

func (e *events) uninstallFilter(ctx context.Context, p jsonrpc.Params) (any, error) {
	if err := p.Read(1, new(string)); err != nil {
		return nil, err
	}
	_, key, unknown := e.filterIn(p)
	host := jsonrpc.Host(ctx)
	jsonrpc.OnAnswer(ctx, func(sent bool) {
		if sent && unknown == nil {
			e.cursors.remove(key, host)
		}
	})
	return unknown == nil, nil
}
