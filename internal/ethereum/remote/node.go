// Package remote reads final blocks from an Ethereum node, by the standard JSON-RPC methods that every client has.
package remote

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/big"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/forkid"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/ethereum"
	"github.com/larchain/tracewell/internal/proof/history"
)

// callTimeout is twice the time after which geth itself gives up on a request.
const callTimeout = time.Minute

// noSuchMethod has the codes of JSON-RPC's "not found", EIP-1474's "not supported", and Besu's "not enabled".
var noSuchMethod = []int{-32601, -32004, -32604}

// lastBlock is after every fork that begins at a block, and not at a time.
var lastBlock = big.NewInt(math.MaxInt64)

// A Node is an Ethereum node at a URL. It is safe for concurrent use.
// Its error is [history.ErrConflict] if the node has another chain, or other rules, than the genesis file.
type Node struct {
	url    string
	client *rpc.Client
	rules  *ethereum.Rules
	depth  *uint64
	// final is the last answer of FinalToSign.
	final atomic.Uint64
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

// failed words an error without the URL, which may hold a key, and with no more of the node's text than a line.
func failed(what string, err error) error {
	if call, ok := errors.AsType[*url.Error](err); ok {
		err = call.Err
	}
	return fmt.Errorf("asking the Ethereum node for %s: %.300q", what, err.Error())
}

// A summary is the little that is needed of a block, in any fork.
type summary struct {
	Number, Timestamp hexutil.Uint64
	Hash              common.Hash
}

// summary takes a number in hex, or a tag.
func (n *Node) summary(ctx context.Context, block string) (s *summary, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if err = n.client.CallContext(ctx, &s, "eth_getBlockByNumber", block, false); err == nil && s == nil {
		err = errors.New("it has none")
	}
	if err != nil {
		return nil, failed("block "+block, err)
	}
	return s, nil
}

// Final returns the number of the newest final block, after it has checked that the node has this chain.
func (n *Node) Final(ctx context.Context) (uint64, error) { return n.newestFinal(ctx, false) }

// FinalToSign is [Node.Final] for an attester, whose mistake would be for good. So it also fails if the node could hide a fork.
func (n *Node) FinalToSign(ctx context.Context) (uint64, error) {
	final, err := n.newestFinal(ctx, true)
	n.final.Store(final)
	return final, err
}

func (n *Node) newestFinal(ctx context.Context, toSign bool) (uint64, error) {
	genesis, err := n.summary(ctx, "0x0")
	if err != nil {
		return 0, err
	} else if own := n.rules.Genesis().Hash(); genesis.Hash != own {
		return 0, fmt.Errorf(`%.0wthe node's block 0 is %v, and the genesis file's is %v. Use the file that the node was started from, or "geth dumpgenesis". `+
			"anvil and Hardhat cannot be followed", history.ErrConflict, genesis.Hash, own)
	}
	tag, depth := "finalized", uint64(0)
	if n.depth != nil {
		tag, depth = "latest", *n.depth
	}
	newest, err := n.summary(ctx, tag)
	if err != nil && n.depth == nil {
		return 0, fmt.Errorf("%w. If its chain has no finality, give --depth", err)
	} else if err != nil {
		return 0, err
	}
	if err := n.checkRules(ctx, uint64(newest.Timestamp), toSign); err != nil {
		return 0, err
	}
	return uint64(newest.Number) - min(depth, uint64(newest.Number)), nil
}

// checkRules compares the node's present fork with the genesis file's, by EIP-7910. Some forks change no header and few results, so
// blocks could be signed under the old rules for good. The node has reached the given time.
// One that lacks the method passes, unless blocks are to be signed after Prague: the forks from London to there each change the header.
func (n *Node) checkRules(ctx context.Context, reached uint64, toSign bool) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var answer struct {
		Current *struct {
			ActivationTime uint64
			ChainID        *hexutil.Big
			ForkID         hexutil.Bytes
			BlobSchedule   *params.BlobConfig
			Precompiles    map[string]common.Address
		}
	}
	err := n.client.CallContext(ctx, &answer, "eth_config")
	if refusal, ok := errors.AsType[rpc.Error](err); ok && slices.Contains(noSuchMethod, refusal.ErrorCode()) || err == nil && answer.Current == nil {
		if toSign && n.rules.Config.IsPrague(lastBlock, reached) {
			return errors.New("the Ethereum node does not answer eth_config, without which an attester could miss a fork. Upgrade the node, or allow that method")
		}
		return nil
	} else if err != nil {
		return failed("its config", err)
	}
	theirs, config := answer.Current, n.rules.Config
	at := max(theirs.ActivationTime, reached)
	fork := forkid.NewID(config, types.NewBlockWithHeader(n.rules.Genesis()), math.MaxUint64, at).Hash
	blobs, precompiles := config.BlobConfig(config.LatestFork(at)), vm.ActivePrecompiles(config.Rules(lastBlock, true, at))
	same := bytes.Equal(theirs.ForkID, fork[:]) && theirs.ChainID != nil && theirs.ChainID.ToInt().Cmp(config.ChainID) == 0 &&
		(theirs.BlobSchedule == nil || blobs == nil || *theirs.BlobSchedule == *blobs) && len(theirs.Precompiles) == len(precompiles)
	for _, address := range theirs.Precompiles {
		same = same && slices.Contains(precompiles, address)
	}
	if !same {
		return fmt.Errorf("%.0wat time %d, the node has another chain ID or other forks than the genesis file. Start again with the node's present file",
			history.ErrConflict, at)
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
	s, err := n.summary(ctx, hexutil.EncodeUint64(block))
	if err != nil {
		return chain.Hash{}, err
	}
	return chain.Hash(s.Hash), nil
}

// Block returns a whole block. Nothing has checked it.
func (n *Node) Block(ctx context.Context, number uint64) (*types.Block, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	block, err := ethclient.NewClient(n.client).BlockByNumber(ctx, new(big.Int).SetUint64(number))
	if err != nil {
		return nil, fmt.Errorf("%w. A node that has dropped old blocks needs --import", failed(fmt.Sprint("block ", number), err))
	}
	return block, nil
}
