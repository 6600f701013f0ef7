// Package execution makes an Ethereum chain a [chain.Chain], with go-ethereum's tracers and the JSON of its nodes.
package execution

import (
	"context"
	"encoding/json"
	"iter"

	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/ethereum"
	"github.com/larchain/tracewell/internal/ethereum/bundle"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// New returns the chain that follows some rules.
func New(rules *ethereum.Rules) chain.Chain { return network{rules} }

// OfRoot returns the chain of a root file, which must be of an Ethereum chain.
func OfRoot(root *history.Root) (chain.Chain, error) {
	rules, err := ethereum.RulesOf(root)
	if err != nil {
		return nil, err
	}
	return New(rules), nil
}

// ForAttester returns what gives the chain of a genesis file's rules in the network of a root file, which may be nil, and block 0's leaf.
func ForAttester(own *ethereum.Rules) func(*history.Root) (chain.Chain, chain.Hash) {
	return func(root *history.Root) (chain.Chain, chain.Hash) {
		rules := own.In(root)
		return New(rules), bundle.GenesisSeal(rules).Leaf(rules.Genesis().Hash())
	}
}

type network struct{ rules *ethereum.Rules }

func (network) Kind() chain.Kind { return chain.Ethereum }

func (n network) ID() uint64 { return n.rules.ChainID() }

func (n network) Holder() item.LocatorMaker { return bundle.ForHolder(n.rules) }

func (n network) Reader(o chain.Options) item.Verifier {
	v := bundle.Verifier{Rules: n.rules, Options: o}
	if o.Passed != nil {
		v.Passed = func(leaf history.Proven, b bundle.Block) {
			o.Passed(leaf, chain.Progress{
				Ran: len(b.Executions()), Of: len(b.Head().Block.Transactions()), Stored: b.Stored(), Unlisted: b.Head().Seal.Kept == 0,
				Block: func() chain.Block { return n.blockOf(b) },
			})
		}
	}
	return v
}

func (network) Located(check item.Check) (chain.Position, error) { return bundle.Located(check) }

func (n network) Replayed(check item.Check) (chain.Block, bool) {
	b, ok := bundle.Replayed(check)
	if !ok {
		return chain.Block{}, false
	}
	return n.blockOf(b), true
}

func (n network) Attest(ctx context.Context, leaf history.Proven, parts iter.Seq2[item.Part, error]) (chain.Block, error) {
	b, err := bundle.Attest(ctx, n.rules, leaf, parts)
	if err != nil {
		return chain.Block{}, err
	}
	return n.blockOf(b), nil
}

func (n network) Tracer(options json.RawMessage) (chain.Tracer, error) {
	return newTracer(n.rules.Config, options)
}

// UsualPartSize is for a block of 200 transactions on a small state. The first part has the top of the state's trie.
// It is near the least that parts take: too high a guess has a second holder send the tail as well. See journal/ethereum-clients.md.
func (network) UsualPartSize(index int) int {
	if index == 0 {
		return 40_000
	}
	return 300 + 8000/(index+4)
}
