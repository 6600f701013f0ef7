package main

import (
	"errors"

	_ "github.com/larchain/tracewell/ethereum" // every command reads an Ethereum chain's root file
	"github.com/larchain/tracewell/internal/ethereum"
	"github.com/larchain/tracewell/internal/ethereum/execution"
	"github.com/larchain/tracewell/internal/ethereum/remote"
	"github.com/larchain/tracewell/internal/node/attester"
	"github.com/larchain/tracewell/internal/node/feed"
)

// ethereumFlags name an Ethereum chain, and a node of it. Without them the chain is a Larchain.
type ethereumFlags struct {
	Genesis string  `group:"For an Ethereum chain" type:"path" placeholder:"FILE" help:"The chain's genesis file, as \"geth dumpgenesis\" prints it."`
	Node    string  `group:"For an Ethereum chain" placeholder:"URL" help:"The JSON-RPC of your own node, which says what blocks are final."`
	Depth   *uint64 `group:"For an Ethereum chain" placeholder:"N" help:"Take a block as final once N follow it, and not when the node calls it finalized."`
}

func (f ethereumFlags) check() error {
	if (f.Genesis == "") != (f.Node == "") || f.Depth != nil && f.Node == "" {
		return errors.New("an Ethereum chain needs both --genesis and --node")
	}
	return nil
}

// open returns nil for a Larchain. It asks the node nothing.
func (f ethereumFlags) open() (*ethereum.Rules, *remote.Node, error) {
	if f.Genesis == "" {
		return nil, nil, nil
	}
	_, rules, err := ethereum.LoadGenesis(f.Genesis)
	if err != nil {
		return nil, nil, err
	}
	node, err := remote.New(f.Node, rules, f.Depth)
	return rules, node, err
}

// forAttester returns nil for a Larchain.
func (f ethereumFlags) forAttester(follower *feed.Remote) (*attester.Ethereum, error) {
	rules, node, err := f.open()
	if rules == nil || err != nil {
		return nil, err
	}
	follower.AllowLongParts(node.MostRead)
	return &attester.Ethereum{Chain: execution.ForAttester(rules), Parts: follower.Parts, FinalHash: node.FinalHash}, nil
}
