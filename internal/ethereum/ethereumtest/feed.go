package ethereumtest

import (
	"context"

	"github.com/larchain/tracewell/internal/ethereum/bundle"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A Feed is the source of a bridge, or of a test's peers.
type Feed struct {
	*history.Builder
	node *Node
}

// Feed returns one in which four attesters have signed the blocks that the node has now.
func (n *Node) Feed() Feed {
	f := Feed{history.NewBuilder(n.Rules.ChainID(), historytest.Attesters(4)), n}
	for _, b := range n.Blocks {
		f.Append(b.Leaf)
	}
	return f
}

// Root returns a root file that pins all of the feed, and has the chain's rules.
func (f Feed) Root(shardBits uint8) *history.Root {
	root := f.Builder.Root(shardBits)
	root.Ethereum = f.node.Rules.ForRoot()
	return root
}

// Items returns a block's bundle, and then its locators.
func (f Feed) Items(_ context.Context, block uint64) ([]item.Item, error) {
	holder, stored := bundle.ForHolder(f.node.Rules), f.node.Blocks[block].Bundle
	check, err := holder.Open(stored.Key, f.node.Proven(block), stored.Parts[0])
	if err != nil {
		return nil, err
	}
	return append([]item.Item{stored}, holder.Locators(check)...), nil
}
