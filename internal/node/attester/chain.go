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
	// consider is given a way to read the root file, before other calls and never during one.
	consider(root func() (*history.Root, error))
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
	// Chain returns the attester's own rules as the network of a root file signs them, and block 0's leaf. The file is nil while there is none.
	Chain func(*history.Root) (_ chain.Chain, genesis chain.Hash)
	// Parts reads from the follower.
	Parts feed.Parts
	// FinalHash asks the attester's own node. It fails for a block that is not final there.
	FinalHash func(ctx context.Context, block uint64) (chain.Hash, error)
}

type ethereumJudge struct {
	*Ethereum
	chain chain.Chain
	first chain.Hash
}

// consider keeps to the last file that could be read.
func (e *ethereumJudge) consider(read func() (*history.Root, error)) {
	if root, err := read(); err == nil {
		e.chain, e.first = e.Chain(root)
	} else if e.chain == nil {
		e.chain, e.first = e.Chain(nil)
	}
}

func (e *ethereumJudge) chainID(context.Context) (uint64, error) { return e.chain.ID(), nil }

func (e *ethereumJudge) genesis() (chain.Hash, error) { return e.first, nil }

func (*ethereumJudge) genesisAdvice() string { return "give both the same --genesis" }

func (e *ethereumJudge) attest(ctx context.Context, leaf history.Proven) (chain.Block, error) {
	own, err := e.FinalHash(ctx, leaf.Number())
	if err != nil {
		return chain.Block{}, err
	}
	block, err := e.chain.Attest(ctx, leaf, e.Parts(ctx, leaf.Number()))
	if err == nil && block.Header.Hash != own {
		err = fmt.Errorf("%w: the follower's block %d is %v, and this attester's node has %v", history.ErrConflict, leaf.Number(), block.Header.Hash, own)
	}
	return block, err
}

// larchainJudge trusts the source for which valid blocks there are.
type larchainJudge struct{ *Config }

func (larchainJudge) consider(func() (*history.Root, error)) {}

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
