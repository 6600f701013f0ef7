package attester

import (
	"context"
	"fmt"
	"iter"

	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/larchain/execution"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/node/feed"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A judge is what an attester knows of its chain by itself.
type judge interface {
	chainID(context.Context) (uint64, error)
	// genesis returns block 0's leaf.
	genesis() (chain.Hash, error)
	// genesisAdvice says what to do about a source that has another.
	genesisAdvice() string
	// attest checks all of a later block, but for which leaf it follows.
	attest(context.Context, history.Proven) (chain.Block, error)
}

// Ethereum is what an attester needs for an Ethereum chain. It trusts the follower for nothing.
type Ethereum struct {
	Chain chain.Chain
	// Genesis is block 0's leaf.
	Genesis chain.Hash
	// Parts reads from the follower.
	Parts feed.Parts
	// FinalHash asks the attester's own node. It fails for a block that is not final there.
	FinalHash func(ctx context.Context, block uint64) (chain.Hash, error)
}

func (e *Ethereum) chainID(context.Context) (uint64, error) { return e.Chain.ID(), nil }

func (e *Ethereum) genesis() (chain.Hash, error) { return e.Genesis, nil }

func (*Ethereum) genesisAdvice() string { return "give both the same --genesis" }

func (e *Ethereum) attest(ctx context.Context, leaf history.Proven) (chain.Block, error) {
	own, err := e.FinalHash(ctx, leaf.Number())
	if err != nil {
		return chain.Block{}, err
	}
	block, err := e.Chain.Attest(ctx, leaf, e.Parts(ctx, leaf.Number()))
	if err == nil && block.Header.Hash != own {
		err = fmt.Errorf("%w: the follower's block %d is %v, and this attester's node has %v", history.ErrConflict, leaf.Number(), block.Header.Hash, own)
	}
	return block, err
}

// larchainJudge trusts the source for which valid blocks there are.
type larchainJudge struct{ *Config }

func (l larchainJudge) chainID(ctx context.Context) (uint64, error) { return l.Source.AskChainID(ctx) }

func (l larchainJudge) genesis() (chain.Hash, error) {
	first, err := ledger.New(l.Ledger)
	if err != nil {
		return chain.Hash{}, err
	}
	return ledger.Genesis(first.State()).Header.Hash(), nil
}

func (larchainJudge) genesisAdvice() string {
	return "give both the same --seed and --state-scale, or for an Ethereum chain, give --genesis and --node"
}

func (l larchainJudge) attest(ctx context.Context, leaf history.Proven) (chain.Block, error) {
	n := leaf.Number()
	items, err := l.Source.Items(ctx, n)
	if err != nil {
		return chain.Block{}, err
	} else if len(items) == 0 {
		return chain.Block{}, fmt.Errorf("%w: block %d came with no bundle", item.ErrInvalid, n)
	}
	block, err := execution.New(&history.Root{ChainID: leaf.ChainID()}).Attest(ctx, leaf, each(items[0].Parts))
	if err == nil && block.Header.Time != ledger.Time(n) {
		err = fmt.Errorf("%w: block %d has the wrong time", item.ErrInvalid, n)
	}
	return block, err
}

func each(parts []item.Part) iter.Seq2[item.Part, error] {
	return func(yield func(item.Part, error) bool) {
		for _, p := range parts {
			if !yield(p, nil) {
				return
			}
		}
	}
}
