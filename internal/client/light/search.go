package light

import (
	"cmp"
	"context"
	"errors"
	"iter"

	"github.com/larchain/tracewell/internal/api/evidence"
	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/larchain/lookup"
	"github.com/larchain/tracewell/internal/proof/history"
)

// Search implements [query.Backend]. Either the context or the search must have a time limit.
func (c *Client) Search(ctx context.Context, s query.Search) iter.Seq2[query.Found, error] {
	return func(yield func(query.Found, error) bool) {
		defer c.serve(ctx)()
		if err := c.admit(ctx, s); err != nil {
			yield(query.Found{}, err)
			return
		}
		for found, err := range c.search(ctx, s) {
			if own, ok := errors.AsType[*query.Refusal](err); ok {
				err = own
			} else if own := lookup.OverBudget(err); own != nil {
				err = own
			} else if err != nil {
				err = refusal(err, "%v", s.Filter)
			}
			if !yield(found, err) {
				return
			}
		}
	}
}

// hasIndex reports whether the chain is of a kind that attesters index.
func (c *Client) hasIndex() bool { return c.chain.Kind() == chain.Larchain }

// errNoSearchEvidence is the refusal of a search's evidence on a chain that has no index.
var errNoSearchEvidence = query.Refuse(query.Unsupported, "an Ethereum chain has no index, so a search has no evidence; each transaction and block has its own")

func (c *Client) search(ctx context.Context, s query.Search) iter.Seq2[query.Found, error] {
	if c.hasIndex() {
		return c.states.index.SearchUnder(ctx, s, c.fetcher.Anchor(), c.root.Anchor().Size())
	}
	return query.Scan(ctx, query.ShowingCleared(ctx, meteredReplays{c}, s), s, func(uint64) bool { return true })
}

// meteredReplays is a client whose replays wait for their request's budget, as those of [query.Cached] do.
type meteredReplays struct{ *Client }

func (m meteredReplays) Replay(ctx context.Context, number uint64, txs int) (*query.Block, error) {
	task := budget.From(ctx)
	if err := cmp.Or(task.Enter(), task.Take(blockBytes)); err != nil {
		return nil, err
	}
	return m.Client.Replay(ctx, number, txs)
}

// admit returns why a search cannot begin, or nil.
func (c *Client) admit(ctx context.Context, s query.Search) error {
	if err := s.Check(); err != nil {
		return err
	} else if s.Proofs != nil && !c.hasIndex() {
		return errNoSearchEvidence
	}
	if s.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, s.Timeout)
		defer cancel()
	}
	return c.cover(ctx, uint64(s.To))
}

// cover returns nil once the client's checkpoint covers a block.
func (c *Client) cover(ctx context.Context, block uint64) error {
	if block < c.fetcher.Anchor().Size() {
		return nil
	}
	newest, err := c.Newest(ctx)
	if err == nil && block > newest {
		err = query.Refuse(query.TooRecent, "the newest checkpoint ends at block %d; block %d can be read %s", newest, block, c.whenCovered())
	}
	return err
}

// VerifySearch is [Verify] for the evidence of a history, of logs, or of a hash's place or absence.
func VerifySearch(root *history.Root, file []byte, link evidence.Linker) (*evidence.SearchClaim, error) {
	if root.Ethereum != nil {
		return nil, errNoSearchEvidence
	}
	claim, err := evidence.VerifySearch(context.Background(), root, file, link)
	if err != nil {
		return nil, evidenceRefusal(err)
	}
	return &claim, nil
}
