package runner

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// A goal is what one request asks, of a client and later of the archive: its index query if it has one, and else a trace of its target.
type goal struct {
	target     query.Target
	indexQuery indexQuery
}

// An indexQuery is a request that goes through the index.
type indexQuery func(context.Context, query.Backend) (result, error)

// A result is an answer, which is compared with the archive's by what it writes.
type result interface {
	WriteTrace(context.Context, io.Writer, chain.Tracer) error
}

// text is a result that no tracer changes.
type text string

func (t text) WriteTrace(_ context.Context, w io.Writer, _ chain.Tracer) error {
	_, err := io.WriteString(w, string(t))
	return err
}

func (g goal) ask(ctx context.Context, b query.Backend) (result, error) {
	if g.indexQuery != nil {
		return g.indexQuery(ctx, b)
	}
	return query.Find(ctx, b, g.target)
}

// indexQueryOf returns that of a request which starts from one transaction, and notes in req what it has drawn.
func (r *run) indexQueryOf(req *record.Request) indexQuery {
	tx, random := r.archive.Transaction(req.Block, req.Index), r.plan.Random("errand", req.ID)
	switch newest := r.publisher.resolve(-1); req.By {
	case workload.ByState:
		req.After, req.Stored = random.Uint64N(newest+1), true
		return balanceIndexQuery(query.Question{Block: larchain.Quantity(req.After), Address: tx.From})
	case workload.ByCall:
		if req.After = req.Block; newest > req.Block {
			req.After += 1 + random.Uint64N(newest-req.Block)
		}
		req.Selector = fmt.Sprintf("%.4x", tx.Input)
		return callIndexQuery(query.Question{Block: larchain.Quantity(req.After), Call: query.CallOf(tx)})
	case workload.ByHistory:
		req.After, req.Stored = newest, true
		return historyIndexQuery(query.HistoryOf(tx.From, 0, newest))
	}
	return nil
}

// A listing is a history.
type listing []listed

type listed struct {
	Block larchain.Hash
	query.Match
}

func (l listing) WriteTrace(_ context.Context, w io.Writer, _ chain.Tracer) error {
	for _, e := range l {
		if _, err := fmt.Fprintln(w, e.Block, e.Index, e.Hash, e.Tx.Hash(), e.Receipt.Hash()); err != nil {
			return err
		}
	}
	return nil
}

func historyIndexQuery(s query.Search) indexQuery {
	return func(ctx context.Context, b query.Backend) (result, error) {
		var list listing
		for found, err := range b.Search(ctx, s) {
			if err != nil {
				return nil, err
			}
			for _, m := range found.Matches {
				list = append(list, listed{found.Header.Hash, m})
			}
		}
		return list, nil
	}
}

func balanceIndexQuery(q query.Question) indexQuery {
	return func(ctx context.Context, b query.Backend) (result, error) {
		answer, err := query.Ask(ctx, b, q)
		if err != nil {
			return nil, err
		}
		return text(answer.Account.Balance.Hex()), nil
	}
}

func callIndexQuery(q query.Question) indexQuery {
	return func(ctx context.Context, b query.Backend) (result, error) {
		answer, err := query.Ask(ctx, b, q)
		if errors.Is(err, vm.ErrInvalidTransaction) { // that the sender lacks the funds by then is an answer too
			return text(err.Error()), nil
		}
		return answer, err
	}
}
