package gateway

import (
	"cmp"
	"context"
	"crypto/sha256"
	"maps"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/base/jsonrpc"
	"github.com/larchain/tracewell/internal/chain"
)

// changesSize bounds one answer of eth_getFilterChanges at about the results of eth_getLogs. The next call has the rest.
const changesSize = maxResults * eventSize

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

func (e *events) watchLogs(ctx context.Context, asked logFilter) (watch, error) {
	if w, err := watchOf(asked, 0); err != nil { // before the peers are asked
		return w, err
	}
	newest, err := e.newestFinal(ctx)
	if err != nil {
		return watch{}, err
	}
	return watchOf(asked, newest)
}

func (e *events) watchBlocks(ctx context.Context, kind eventKind) (watch, error) {
	newest, err := e.newestFinal(ctx)
	return watch{kind: kind, first: newest + 1, last: open, from: open}, err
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
	if key := filterKey(sum[:]); unread == nil && ok && !e.cursors.removed(key) {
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
	at, free := e.cursors.take(key, jsonrpc.Host(ctx), w.start())
	if !free {
		return []any{}, nil // another call is delivering the changes
	}
	read := page{cursor: at}
	defer func() {
		after := read.cursor // so that the events are not kept
		jsonrpc.OnAnswer(ctx, func(sent bool) {
			if !sent {
				after.next = at.next
			}
			e.cursors.put(key, after)
		})
	}()
	read, err = e.read(ctx, w, at, newest, changesSize)
	return list(slices.Values(read.events)), err
}

func (e *events) filterLogs(ctx context.Context, p jsonrpc.Params) (any, error) {
	w, _, err := e.filterIn(p)
	if err == nil && w.kind != logEvents {
		err = errNoFilter
	}
	if err != nil {
		return nil, err
	}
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

// maxCursors take about 5 MB.
const maxCursors = 1 << 15

type filterKey [16]byte

// cursors remembers how far filters have been reported. One that is forgotten starts again, so it loses no event. The zero value has none.
type cursors struct {
	mu      sync.Mutex
	entries map[filterKey]*filterState
	uses    uint64
}

type filterState struct {
	cursor
	host           string // that used it last
	used           uint64
	taken, removed bool
}

// take returns a filter's cursor, unless another call has it. The caller must put it back.
func (c *cursors) take(key filterKey, host string, start cursor) (at cursor, free bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.use(key, host, start)
	free, s.taken = !s.taken, true
	return s.cursor, free
}

func (c *cursors) put(key filterKey, at cursor) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.entries[key]
	s.cursor, s.taken = at, false
}

func (c *cursors) remove(key filterKey, host string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.use(key, host, cursor{}).removed = true
}

func (c *cursors) removed(key filterKey) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.entries[key] != nil && c.entries[key].removed
}

func (c *cursors) use(key filterKey, host string, start cursor) *filterState {
	s := c.entries[key]
	if s == nil {
		if c.entries == nil || len(c.entries) >= maxCursors {
			c.thin()
		}
		s = &filterState{cursor: start}
		c.entries[key] = s
	}
	c.uses++
	s.host, s.used = host, c.uses
	return s
}

// thin forgets a quarter of the cursors: the least recent of the hosts that have the most. So a stranger's flood costs only its own.
func (c *cursors) thin() {
	keys := slices.SortedFunc(maps.Keys(c.entries), func(a, b filterKey) int { return cmp.Compare(c.entries[b].used, c.entries[a].used) })
	type ranked struct {
		key  filterKey
		rank int
	}
	all, counts := make([]ranked, len(keys)), map[string]int{}
	for i, key := range keys {
		counts[c.entries[key].host]++
		all[i] = ranked{key, counts[c.entries[key].host]}
	}
	slices.SortStableFunc(all, func(a, b ranked) int { return a.rank - b.rank })
	kept := map[filterKey]*filterState{}
	for i, r := range all {
		if s := c.entries[r.key]; i < maxCursors*3/4 || s.taken {
			kept[r.key] = s
		}
	}
	c.entries = kept
}
