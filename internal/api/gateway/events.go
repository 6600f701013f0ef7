package gateway

import (
	"context"
	"errors"
	"iter"

	"golang.org/x/sync/semaphore"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/base/jsonrpc"
	"github.com/larchain/tracewell/internal/base/pipeline"
	"github.com/larchain/tracewell/internal/larchain/lookup"
)

// events serves filters and subscriptions. Both move a cursor over the final blocks, once its events have been sent.
// So nothing is queued for a caller, and one that is slow or away only falls behind. journal/events.md has the other designs.
type events struct {
	api
	server  *jsonrpc.Server
	cursors cursors
	tip     tip
	// catchingUp is held by the sessions that are reading more than the cache has.
	catchingUp *semaphore.Weighted
	// local is the one session of a server that has no sockets, or nil. Such a server has one user.
	local *session
}

func newEvents(a api, server *jsonrpc.Server, notify Notify) *events {
	e := &events{api: a, server: server, tip: tip{turn: semaphore.NewWeighted(1)}, catchingUp: semaphore.NewWeighted(maxCatchingUp)}
	if notify != nil {
		e.local = e.newSession(context.Background(), "", semaphore.NewWeighted(1), notify)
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

		"eth_newPendingTransactionFilter": func(context.Context, jsonrpc.Params) (any, error) { return nil, errPending },
	}
}

var errPending = query.Refuse(query.Unsupported, "pending transactions need a full node; only final blocks can be verified here")

func (e *events) newestFinal(ctx context.Context) (uint64, error) {
	return BlockTag{final: true}.Resolve(ctx, e.backend)
}

// A cursor is how far a watch has been reported.
type cursor struct {
	// next is the first block that has not been.
	next uint64
	// span is how many blocks to search at once. A search from evidence gives all or nothing, so it must fit in time and in a file.
	span uint64
}

const (
	// nearBlocks is the longest range that is read from the cache of whole blocks, so that all who keep up share one fetch.
	nearBlocks = 16
	// spanStep is the factor by which a span grows or shrinks.
	spanStep = 4
	// eventSize is about the memory of an event, without a log's data.
	eventSize = 640
)

func (w watch) start() cursor { return cursor{w.first, nearBlocks} }

// A page is the events of whole blocks, in order, and the cursor after them.
type page struct {
	events []any
	size   int
	cursor
}

// read returns a watch's events from a cursor on, up to the newest block, or as many as fit in about limit bytes and in the context's time.
// It fails only if it could not read a single block. The page's cursor holds either way, and ctx's task pays for the page.
func (e *events) read(ctx context.Context, w watch, at cursor, newest uint64, limit int) (p page, err error) {
	ctx, cancel := context.WithDeadline(ctx, query.Deadline(ctx).Add(-query.SoftTimeout(ctx)))
	defer cancel()
	p.cursor = at
	for last := min(newest, w.last); p.next <= last && p.size < limit && ctx.Err() == nil; {
		from, before := p.next, p.size
		span := min(p.span, last-from+1)
		if len(w.filter(0, 0).Clauses()) == 0 {
			span = min(span, lookup.MaxScan)
		}
		err = e.readSpan(ctx, w, &p, from+span-1, limit)
		if p.next < from+span {
			if p.span = max(p.next-from, span/spanStep, 1); err != nil && (span == 1 || !errors.Is(err, query.TooLarge)) {
				break
			}
		} else if p.size-before < limit/spanStep {
			p.span = max(p.span, min(span, open/spanStep)*spanStep)
		}
	}
	if p.next > at.next || at.next > min(newest, w.last) {
		return p, nil
	} else if err == nil || errors.Is(err, context.DeadlineExceeded) {
		err = query.Refuse(query.Unavailable, "the events of block %d: time ran out", at.next)
	}
	return p, err
}

// readSpan adds the blocks up to last to a page, until that is full. It runs as a fork, so that the page survives its refusal.
func (e *events) readSpan(ctx context.Context, w watch, p *page, last uint64, limit int) error {
	payer := budget.From(ctx)
	ctx, task := budget.Fork(ctx)
	defer task.End()
	source := e.heads
	if w.kind == logEvents {
		source = e.newLogs
	}
	for block, err := range source(ctx, w, p.next, last) {
		switch {
		case err != nil:
		case p.size == 0:
			err = payer.Take(block.size)
		case !payer.TryTake(block.size):
			err = budget.ErrBusy
		}
		if err != nil {
			return err
		}
		if p.events, p.size, p.next = append(p.events, block.events...), p.size+block.size, block.next; p.size >= limit {
			return nil
		}
	}
	p.next = last + 1
	return nil
}

// newLogs yields a page for each block that may have a watch's logs.
func (e *events) newLogs(ctx context.Context, w watch, first, last uint64) iter.Seq2[page, error] {
	s := query.Search{Filter: w.filter(first, last)}
	search := e.backend.Search(ctx, s)
	if e.local == nil && last-first < nearBlocks {
		search = query.Scan(ctx, e.backend, s, func(uint64) bool { return true })
	}
	return func(yield func(page, error) bool) {
		for found, err := range search {
			h := found.Header
			block, blockHash := page{cursor: cursor{next: h.Number + 1}}, h.Hash
			for _, m := range found.Matches {
				for _, l := range m.Logs {
					block.events = append(block.events, e.inOwnOrder(logOf(where{blockHash, quantity(h.Number), quantity(m.Index)}, m.Hash, h.Time, l)))
					block.size += eventSize + len(l.Data)
				}
			}
			if !yield(block, err) {
				return
			}
		}
	}
}

// heads yields a page for each block, with its hash or its header.
func (e *events) heads(ctx context.Context, w watch, first, last uint64) iter.Seq2[page, error] {
	type head struct {
		event any
		err   error
	}
	read := func(ctx context.Context, number uint64) head {
		ctx, task := budget.Fork(ctx)
		defer task.End()
		if first < last {
			task.Demote()
		}
		txs := 0
		if w.kind == headEvents {
			txs = e.shapeNeeds(query.AllTransactions) // for the bloom
		}
		b, err := e.backend.Replay(ctx, number, txs)
		switch {
		case err != nil:
			return head{nil, err}
		case w.kind == hashEvents:
			return head{b.Header.Hash, nil}
		case b.Shapes != nil:
			return head{b.Shapes.HeaderOnly(), nil}
		}
		shape, err := blockOf(task, b)
		return head{shape, err}
	}
	numbers := func(yield func(uint64) bool) {
		for n := first; n <= last; n++ {
			if !yield(n) {
				return
			}
		}
	}
	return func(yield func(page, error) bool) {
		if err := budget.From(ctx).Spread(int(min(last-first+1, batchWindow))); err != nil {
			yield(page{}, err)
			return
		}
		next := first
		for h := range pipeline.Map(ctx, numbers, batchWindow, read) {
			if next++; !yield(page{[]any{h.event}, eventSize, cursor{next: next}}, h.err) {
				return
			}
		}
		if next <= last {
			yield(page{}, context.DeadlineExceeded)
		}
	}
}
