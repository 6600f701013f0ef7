package light

import (
	"cmp"
	"context"
	"errors"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/larchain/lookup"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A network is a [lookup.Network] of real peers. Its holders are of type [*fetch.Sender].
type network struct {
	fetcher  *fetch.Fetcher
	excerpts *fetch.Spread
}

// A request's budget pays so much for the searches and first flights of a long answer, and of a block.
const answerBytes, blockBytes = 64 << 10, 256 << 10

func (n network) Ask(ctx context.Context, q chainindex.Question, attempt lookup.Attempt) (lookup.Reply, error) {
	question := fetch.Question{Key: q.Key(), Text: q.Append(nil), Attempt: attempt.Number}
	_, question.Proved = chainindex.ProvedBlock(q)
	for _, holder := range attempt.Answered {
		question.Answered = append(question.Answered, holder.(*fetch.Sender))
	}
	ask := n.fetcher.Ask
	switch q := q.(type) {
	case chainindex.PieceQuestion:
		question.Blobs = q.Code
	case chainindex.RowsQuestion:
		ask = meteredAsk(ask)
	case chainindex.ExcerptQuestion:
		// It waits here with nothing of the budget's, so that a backlog of lists keeps no trace from memory or from the door.
		leave, err := n.excerpts.Admit(ctx)
		if err != nil && budget.From(ctx) != nil {
			return lookup.Reply{}, budget.ErrBusy
		} else if err != nil {
			return lookup.Reply{}, err
		}
		defer leave()
		ask = meteredAsk(n.excerpts.Ask)
	}
	answer, err := ask(ctx, question)
	return lookup.Reply{Part: answer.Part, From: answer.From, Header: answer.Header}, err
}

type asker = func(context.Context, fetch.Question) (fetch.Answer, error)

func meteredAsk(ask asker) asker {
	return func(ctx context.Context, q fetch.Question) (fetch.Answer, error) {
		return metered(ctx, answerBytes, func(ctx context.Context, task *budget.Task) (fetch.Answer, error) {
			q.Room = task.Reserve
			return ask(ctx, q)
		})
	}
}

// metered runs one of a request's fetches, which go side by side, once its budget allows. If the budget is why it fails, the error is the budget's.
func metered[T any](ctx context.Context, bytes int, get func(context.Context, *budget.Task) (T, error)) (result T, err error) {
	ctx, task := budget.Fork(ctx)
	defer task.End()
	if err = cmp.Or(task.Enter(), task.Take(bytes)); err != nil {
		return result, err
	}
	if result, err = get(ctx, task); errors.Is(err, fetch.ErrUnavailable) {
		err = cmp.Or(task.Blame(), err)
	}
	return result, err
}

func (n network) Blame(liar lookup.Holder, why error) { n.fetcher.Blame(liar.(*fetch.Sender), why) }

func (n network) Block(ctx context.Context, block uint64, transactions int) (bundle.Block, history.Proven, error) {
	result, err := metered(ctx, blockBytes, func(ctx context.Context, task *budget.Task) (fetch.Result, error) {
		return n.fetcher.Get(ctx, fetch.Want{
			Key: item.BundleKey(block), Parts: 1 + transactions, Guess: UsualPartSize, Verifier: bundle.Verifier{Task: task}, Room: task.Reserve,
		})
	})
	replayed, _ := bundle.Replayed(result.Check)
	return replayed, result.Header, err
}

func (n network) Tile(ctx context.Context, t index.Tile) (*chainindex.Tile, history.Proven, error) {
	result, err := n.fetcher.Get(ctx, fetch.Want{Key: t.Key(), Parts: 1, Verifier: chainindex.Verifier{}})
	tile, _ := chainindex.TileOf(result.Check)
	return tile, result.Header, err
}

// detached returns a context for work that outlasts a request.
func detached(ctx context.Context) context.Context {
	return budget.With(context.WithoutCancel(ctx), nil)
}
