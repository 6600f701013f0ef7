// Package remote reads final blocks from an Ethereum node, of any client, by JSON-RPC.
package remote

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/ethereum"
	"github.com/larchain/tracewell/internal/proof/history"
)

// A Node is an Ethereum node at a URL. It is safe for concurrent use.
// Its error is [history.ErrConflict] if the node has another chain, or other rules, than the genesis file.
type Node struct {
	url    string
	client *rpc.Client
	rules  *ethereum.Rules
	depth  *uint64
	// final is the last answer of FinalToSign.
	final atomic.Uint64
	// met is set while every question about finality has been answered since block 0 was compared.
	met atomic.Bool
}

// New returns a node whose blocks are final once it calls them finalized or, unless depth is nil, once so many follow. It sends nothing yet.
func New(address string, rules *ethereum.Rules, depth *uint64) (*Node, error) {
	if address = strings.TrimSpace(address); !strings.Contains(address, "://") {
		address = "http://" + address
	}
	if u, err := url.Parse(address); err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" {
		return nil, errors.New("--node: write a URL such as http://127.0.0.1:8545") // its text may hold a key
	}
	client, err := rpc.DialHTTP(address)
	return &Node{url: address, client: client, rules: rules, depth: depth}, err
}

// URL returns the node's, with its scheme. It may hold a key.
func (n *Node) URL() string { return n.url }

// A summary is the little that is needed of a block, in any fork.
type summary struct {
	Number, Timestamp, GasLimit hexutil.Uint64
	Hash                        common.Hash
}

// summary takes a number in hex, or a tag. A node that has dropped a block may still have its header, but not every client has that method.
func (n *Node) summary(ctx context.Context, block string) (s summary, err error) {
	err = n.read(ctx, &s, "eth_getBlockByNumber", block, false)
	if declined(err) && n.read(ctx, &s, "eth_getHeaderByNumber", block) == nil {
		err = nil
	}
	if number, notNumber := hexutil.DecodeUint64(block); err == nil && (s.Hash == common.Hash{} || notNumber == nil && number != uint64(s.Number)) {
		err = errors.New("the answer has no hash, or is for another block")
	}
	return s, err
}

// Final returns the number of the newest final block, after it has checked that the node has this chain.
func (n *Node) Final(ctx context.Context) (uint64, error) { return n.newestFinal(ctx, false) }

// FinalToSign is [Node.Final] for an attester, whose mistake would be for good. So it also fails if the node could hide a fork.
func (n *Node) FinalToSign(ctx context.Context) (uint64, error) {
	final, err := n.newestFinal(ctx, true)
	n.final.Store(final)
	return final, err
}

func (n *Node) newestFinal(ctx context.Context, toSign bool) (_ uint64, err error) {
	defer func() { n.met.Store(err == nil) }()
	if !n.met.Load() {
		if err := n.checkGenesis(ctx); err != nil {
			return 0, err
		}
	}
	tag, depth := "finalized", uint64(0)
	if n.depth != nil {
		tag, depth = "latest", *n.depth
	}
	newest, err := n.summary(ctx, tag)
	if err != nil && n.depth == nil {
		return 0, fmt.Errorf("%w. If its chain has no finality, give --depth", failed("block "+tag, err))
	} else if err != nil {
		return 0, failed("block "+tag, err)
	}
	if err := n.checkRules(ctx, newest, toSign); err != nil {
		return 0, err
	}
	return uint64(newest.Number) - min(depth, uint64(newest.Number)), nil
}

// checkGenesis only names a cause, since every block's hash depends on block 0's. So a node that has dropped that block passes.
func (n *Node) checkGenesis(ctx context.Context) error {
	switch genesis, err := n.summary(ctx, "0x0"); {
	case declined(err):
	case err != nil:
		return failed("block 0", err)
	case genesis.Hash != n.rules.Genesis().Hash():
		return fmt.Errorf(`%.0wthe node's block 0 is %v, and the genesis file's is %v. Use the file that the node was started from, or "geth dumpgenesis". `+
			"anvil and Hardhat cannot be followed", history.ErrConflict, genesis.Hash, n.rules.Genesis().Hash())
	}
	return nil
}

// FinalHash returns the hash of a block, or an error if it is not final.
func (n *Node) FinalHash(ctx context.Context, block uint64) (chain.Hash, error) {
	if block > n.final.Load() {
		if final, err := n.FinalToSign(ctx); err != nil {
			return chain.Hash{}, err
		} else if block > final {
			return chain.Hash{}, fmt.Errorf("block %d is not final on the Ethereum node, whose newest final block is %d", block, final)
		}
	}
	return n.Hash(ctx, block)
}

// Hash returns that of the node's block, final or not.
func (n *Node) Hash(ctx context.Context, block uint64) (chain.Hash, error) {
	s, err := n.summary(ctx, hexutil.EncodeUint64(block))
	if err != nil {
		return chain.Hash{}, failed(fmt.Sprint("block ", block), err)
	}
	return chain.Hash(s.Hash), nil
}

// MostRead returns a bound on the bytes of code and trie nodes that the gas of the node's block can pay to read.
func (n *Node) MostRead(ctx context.Context, block uint64) (uint64, error) {
	s, err := n.summary(ctx, hexutil.EncodeUint64(block))
	if err != nil {
		return 0, failed(fmt.Sprint("block ", block), err)
	}
	return n.rules.MostRead(block, uint64(s.Timestamp), uint64(s.GasLimit)), nil
}
