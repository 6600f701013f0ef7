package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/base/pipeline"
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/lookup"
)

// A position is a block, and the index of a log in it.
type position struct {
	block uint64
	log   int
}

func (p position) before(q position) bool {
	return cmp.Or(cmp.Compare(p.block, q.block), cmp.Compare(p.log, q.log)) < 0
}

// A cursor is the first event that has not been reported, and what has been learnt of how to read it.
// Logs can be had in two ways, by a search or from whole blocks, and each is tried where the other has failed.
type cursor struct {
	position
	// span is how many blocks to search at once. A search from evidence gives all or nothing, so it must fit in time and in a file.
	span uint64
	// The blocks below wholeUntil are to be read whole. The block detour could not be had whole, and the index may show that it is not needed.
	wholeUntil, detour uint64
}

const (
	// nearBlocks is about how many whole blocks cost as much as one search. Those come from the cache, so all who keep up share one fetch.
	nearBlocks = 16
	// spanStep is the factor by which a span grows or shrinks.
	spanStep = 4
	// These bound the JSON of a log without its numbers, topics and data, of a topic, and of a header. An event's memory is less.
	logSize, topicSize, headSize = 346, 69, 2 << 10
)

func cursorAt(p position) cursor { return cursor{position: p, span: nearBlocks} }

// rewound returns the cursor for a page that was not sent.
func (c cursor) rewound(to position) cursor {
	if c.position != to {
		c.position, c.wholeUntil = to, 0
	}
	return c
}

// An event is a log, a header or a block's hash, and the indexes of the watches that report it.
type event struct {
	value   any
	watches []int
}

// A page is some events in order, and the cursor after them.
type page struct {
	events []event
	size   int
	cursor
}

// A stop is the failure of a stream at a block.
type stop struct {
	block uint64
	err   error
}

func (s *stop) Error() string { return s.err.Error() }
func (s *stop) Unwrap() error { return s.err }

// lasting returns the reason for an error that no later try would mend, or "".
func lasting(err error) query.Reason {
	for _, reason := range []query.Reason{query.TooLarge, query.Unsupported, query.ConflictingCheckpoints} {
		if errors.Is(err, reason) || reason == query.TooLarge && errors.Is(err, budget.ErrTooLarge) {
			return reason
		}
	}
	return ""
}

// A reader fills one page, for watches that have one kind, one cursor and one last block.
type reader struct {
	e *events
	page
	host    string
	kind    eventKind
	watches []watch
	picks   []func(larchain.Log) bool
	payer   *budget.Task
	limit   int
	full    bool
}

// searches reports whether so many watches that share a cursor should each ask the index, and not read whole blocks together.
func (e *events) searches(kind eventKind, watches int, at cursor, last uint64) bool {
	return kind == logEvents && at.log == 0 && at.block >= at.wholeUntil &&
		(e.local != nil || at.block == at.detour || last-at.block >= nearBlocks*uint64(watches))
}

// read returns some watches' events from a cursor on, up to the newest block, or as many as fit in limit bytes and in the context's time.
// It fails, with a [*stop], only if the cursor has not moved. The page's cursor holds either way, and ctx's task pays for the page.
func (e *events) read(ctx context.Context, host string, watches []watch, at cursor, newest uint64, limit int) (page, error) {
	ctx, cancel := leavingTime(ctx)
	defer cancel()
	r := &reader{e: e, page: page{cursor: at}, host: host, kind: watches[0].kind, watches: watches, payer: budget.From(ctx), limit: limit}
	last := min(newest, watches[0].last)
	if at.block > last {
		return r.page, nil
	}
	for _, w := range watches {
		r.picks = append(r.picks, w.filter(0, 0).LogPicker())
	}
	var err error
	for r.block <= last && !r.full && ctx.Err() == nil && err == nil {
		if !e.searches(r.kind, len(watches), r.cursor, last) {
			err = r.scan(ctx, last)
			continue
		} else if len(watches) > 1 {
			break // each must search for itself
		}
		r.search(ctx, last)
	}
	switch {
	case at.before(r.position):
		return r.page, nil
	case err == nil || errors.Is(err, context.DeadlineExceeded):
		err = query.Refuse(query.Unavailable, "time ran out")
	}
	return r.page, &stop{at.block, err}
}

// search adds the logs of one span. Its failure only tells the cursor what to try instead: fewer blocks, or whole ones.
func (r *reader) search(ctx context.Context, last uint64) {
	ctx, task := budget.Fork(ctx) // so that the page survives its refusal
	defer task.End()
	from, size := r.block, r.size
	s := query.Search{Filter: r.watches[0].filter(from, from+min(r.span-1, last-from))}
	if len(s.Clauses()) == 0 {
		s.To = min(s.To, s.From+lookup.MaxScan-1)
	} else if s.From == s.To && from != r.wholeUntil {
		s.From-- // a search of one block reads it without asking the index
	}
	to := uint64(s.To)
	var (
		failed uint64
		err    error
	)
	for found, failure := range r.e.backend.Search(ctx, s) {
		if err = failure; err == nil {
			err = r.addLogs(task, found.Header, matchedLogs(found))
		}
		if err != nil || r.full {
			failed = found.Header.Number
			break
		}
	}
	span := to - from + 1
	switch {
	case err == nil && !r.full:
		if r.position = (position{block: to + 1}); r.size-size < r.limit/spanStep {
			r.span = max(r.span, min(span, open/spanStep)*spanStep)
		}
		return
	case err != nil && failed >= r.block:
		r.block, r.wholeUntil = failed, failed+1
	case err != nil && span <= spanStep:
		r.wholeUntil = to + 1
	}
	r.span = max(r.block-from, span/spanStep, 1)
}

// A blockRead is what a kind of watch needs of one block: its event, or for logs the block itself.
type blockRead struct {
	event any
	block *query.Block
}

// readBlock returns memory that ctx's task pays for.
func (a api) readBlock(ctx context.Context, kind eventKind, number uint64) (blockRead, error) {
	txs := 0
	switch kind {
	case logEvents:
		txs = query.AllTransactions
	case headEvents:
		txs = a.shapeNeeds(query.AllTransactions) // for the bloom
	case hashEvents:
	}
	b, err := a.backend.Replay(ctx, number, txs)
	switch {
	case err != nil:
		return blockRead{}, err
	case kind == logEvents:
		return blockRead{block: b}, nil
	case kind == hashEvents:
		return blockRead{event: b.Header.Hash}, nil
	case b.Shapes != nil:
		return blockRead{event: b.Shapes.HeaderOnly()}, nil
	}
	shape, err := blockOf(budget.From(ctx), b)
	return blockRead{event: shape}, err
}

// scan adds the events of whole blocks. One that has come, but has not fitted in the request's time or memory, is replayed apart from it.
func (r *reader) scan(ctx context.Context, last uint64) error {
	if r.log > 0 {
		last = r.block
		r.replayApart(r.block)
	} else if r.block < r.wholeUntil {
		last = min(last, r.wholeUntil-1)
	}
	came, err := r.scanWithin(ctx, last)
	_, apart := errors.AsType[replayFailure](err)
	switch {
	case err == nil || lasting(err) != "" && (apart || !errors.Is(err, budget.ErrTooLarge)):
	case errors.Is(err, errReplaying):
		r.wholeUntil = r.block + 1
	case apart || !came && budget.Refusal(err) == nil:
		r.wholeUntil, r.detour = 0, r.block
	case r.replayApart(r.block):
		if ctx.Err() != nil {
			return errReplaying
		}
		_, err = r.scanWithin(ctx, r.block)
	default: // others' replays have every place
		err = budget.ErrBusy
	}
	return err
}

func (r *reader) replayApart(block uint64) bool {
	r.wholeUntil = block + 1
	a, kind := r.e.api, r.kind
	return r.e.replays.start(r.host, kind, block, func(ctx context.Context) (blockRead, error) { return a.readBlock(ctx, kind, block) })
}

// scanWithin reports, with an error, whether some of the block that failed had come.
func (r *reader) scanWithin(ctx context.Context, last uint64) (came bool, err error) {
	ctx, whole := budget.Fork(ctx) // so that the page survives its refusal
	defer whole.End()
	first := r.block
	if err := whole.Spread(int(min(last-first+1, batchWindow))); err != nil {
		return false, err
	}
	type outcome struct {
		blockRead
		task *budget.Task
		came bool
		err  error
	}
	read := func(ctx context.Context, number uint64) outcome {
		ctx, task := budget.Fork(ctx)
		if first < last {
			task.Demote()
		}
		var came atomic.Bool
		got, err := r.fetch(query.OnArriving(ctx, func() { came.Store(true) }), number)
		if got.block == nil {
			task.End()
		}
		return outcome{got, task, came.Load(), err}
	}
	numbers := func(yield func(uint64) bool) {
		for n := first; n <= last && yield(n); {
			n++
		}
	}
	for o := range pipeline.Map(ctx, numbers, batchWindow, read) {
		next := position{block: r.block + 1}
		switch {
		case o.err != nil:
			return o.came, o.err
		case o.block != nil:
			err = r.addLogs(o.task, o.block.Header, allLogs(o.block))
		case o.event != nil:
			err = r.add([]event{{o.event, r.all()}}, headSize, next)
		default:
			r.position = next
		}
		if o.task.End(); err != nil || r.full {
			return true, err
		}
	}
	return false, nil
}

// fetch gives nothing for a block whose bloom rules out all the watches' logs. Any goroutine may call it.
func (r *reader) fetch(ctx context.Context, number uint64) (blockRead, error) {
	if r.kind == logEvents && r.e.onEthereum() {
		head, err := r.e.backend.Replay(ctx, number, 0)
		if err != nil || !slices.ContainsFunc(r.watches, func(w watch) bool { return query.MayHaveLogs(head.Shapes, w.filter(0, 0)) }) {
			return blockRead{}, err
		}
	}
	if replay := r.e.replays.find(r.kind, number); replay != nil {
		return r.e.replays.await(ctx, replay)
	}
	return r.e.readBlock(ctx, r.kind, number)
}

func (r *reader) all() (indexes []int) {
	for i := range r.watches {
		indexes = append(indexes, i)
	}
	return indexes
}

// add puts one block's events on the page, or else ends it. The first always go on it, so every page moves the cursor.
func (r *reader) add(events []event, size int, next position) error {
	if r.size == 0 {
		if err := r.payer.Take(size); err != nil {
			return err
		}
	} else if r.full = size > 0 && (r.size+size > r.limit || !r.payer.TryTake(size)); r.full {
		return nil
	}
	r.events, r.size, r.position = append(r.events, events...), r.size+size, next
	return nil
}

// A txLog is a log with its transaction.
type txLog struct {
	lookup.Log
	tx     int
	txHash *hash
}

func matchedLogs(found query.Found) iter.Seq[txLog] {
	return func(yield func(txLog) bool) {
		for _, m := range found.Matches {
			for _, l := range m.Logs {
				if !yield(txLog{l, m.Index, &m.Hash}) {
					return
				}
			}
		}
	}
}

func allLogs(b *query.Block) iter.Seq[txLog] {
	return func(yield func(txLog) bool) {
		for tx, x := range b.Executions {
			for i, l := range x.Receipt.Logs {
				if !yield(txLog{lookup.Log{Log: l, Index: x.FirstLog + i}, tx, &b.TxHashes[tx]}) {
					return
				}
			}
		}
	}
}

// addLogs adds those of a block's logs that the watches pick, from the cursor on. Only a block that is more than a page is cut.
func (r *reader) addLogs(task *budget.Task, h chain.Header, logs iter.Seq[txLog]) error {
	if h.Number < r.block {
		return nil
	}
	const pickWork, perTick = 16, 256
	var events []event
	size, seen, next, cut := 0, 0, position{block: h.Number + 1}, false
	if err := task.Run(0, func() error {
		for l := range logs {
			at := position{h.Number, l.Index}
			if at.before(r.position) {
				continue
			} else if seen += len(r.picks); seen >= perTick {
				if err := task.Tick(pickWork*seen, size); err != nil {
					return err
				}
				seen = 0
			}
			var watches []int
			for i, picks := range r.picks {
				if picks(l.Log.Log) {
					watches = append(watches, i)
				}
			}
			if watches == nil {
				continue
			}
			cost := logSize + hexDigits(h.Number, h.Time, uint64(l.tx), uint64(l.Index)) + topicSize*len(l.Topics) + 2*len(l.Data) + 8*(cap(watches)-1)
			if cut = size > 0 && size+cost > r.limit; cut {
				next = at
				break
			}
			l.Data = bytes.Clone(l.Data) // so that it keeps no other log in memory
			shape := logOf(where{h.Hash, quantity(h.Number), quantity(l.tx)}, *l.txHash, h.Time, l.Log)
			events, size = append(events, event{r.e.inOwnOrder(shape), watches}), size+cost
		}
		return nil
	}); err != nil {
		return err
	}
	if h.Number > r.block {
		r.position = position{block: h.Number}
	}
	if cut {
		r.replayApart(h.Number) // for the next pages
		defer func() { r.full = true }()
	}
	return r.add(events, size, next)
}

func hexDigits(numbers ...uint64) (digits int) {
	for _, n := range numbers {
		digits += (bits.Len64(n|1) + 3) / 4
	}
	return digits
}
