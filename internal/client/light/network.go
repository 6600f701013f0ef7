package light

import (
	"context"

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
type network struct{ fetcher *fetch.Fetcher }

func (n network) Ask(ctx context.Context, q chainindex.Question, attempt lookup.Attempt) (lookup.Reply, error) {
	question := fetch.Question{Key: q.Key(), Text: q.Append(nil), Attempt: attempt.Number}
	if piece, ok := q.(chainindex.PieceQuestion); ok {
		question.Proved, question.Blobs = piece.Whole(), piece.Code
	}
	for _, holder := range attempt.Answered {
		question.Answered = append(question.Answered, holder.(*fetch.Sender))
	}
	answer, err := n.fetcher.Ask(ctx, question)
	return lookup.Reply{Part: answer.Part, From: answer.From, Header: answer.Header}, err
}

func (n network) Blame(liar lookup.Holder, why error) { n.fetcher.Blame(liar.(*fetch.Sender), why) }

func (n network) Block(ctx context.Context, block uint64, transactions int) (bundle.Block, history.Proven, error) {
	ctx, task := budget.Fork(ctx) // reads go side by side
	defer task.End()
	result, err := n.fetcher.Get(ctx, fetch.Want{
		Key: item.BundleKey(block), Parts: 1 + transactions, Guess: UsualPartSize, Verifier: bundle.Verifier{Task: task}, Room: task.Reserve,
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
