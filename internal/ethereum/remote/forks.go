package remote

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/forkid"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/params/forks"

	"github.com/larchain/tracewell/internal/proof/history"
)

// lastBlock is after every fork that begins at a block, and not at a time.
var lastBlock = big.NewInt(math.MaxInt64)

// A fork is a node's present one, as EIP-7910 has it.
type fork struct {
	ActivationTime uint64
	ChainID        *hexutil.Big
	ForkID         hexutil.Bytes
	BlobSchedule   *params.BlobConfig
	Precompiles    map[string]common.Address
}

// checkRules compares the node's present fork with the genesis file's. Some forks change no header and few results, so
// blocks could be signed under the old rules for good. The node has reached the given block.
// The forks from London to Prague each change the header, so there a node that cannot tell passes. Elsewhere it does unless blocks are to be signed.
func (n *Node) checkRules(ctx context.Context, reached summary, toSign bool) error {
	var answer struct{ Current *fork }
	number, time := new(big.Int).SetUint64(uint64(reached.Number)), uint64(reached.Timestamp)
	switch err := n.read(ctx, &answer, "eth_config"); {
	case err != nil && !errors.Is(err, errNone) && !refusalOf(err).ofMethod():
		return failed("its config", err)
	case answer.Current != nil:
		if !n.sameFork(answer.Current, time) {
			return otherForks(max(answer.Current.ActivationTime, time))
		}
	case n.rules.Config.IsPrague(number, time) && toSign:
		return couldHideAFork("eth_config")
	case !n.rules.Config.IsLondon(number):
		ran, err := n.probe(ctx, reached)
		if !ran && err == nil && toSign {
			return couldHideAFork("eth_call")
		}
		return err
	}
	return nil
}

func couldHideAFork(method string) error {
	return fmt.Errorf("the Ethereum node does not answer %s, without which an attester could miss a fork. Upgrade the node, or allow that method", method)
}

func otherForks(at uint64) error {
	return fmt.Errorf("%.0wat time %d, the node has another chain ID or other forks than the genesis file. "+
		"Start again with the node's present file, and with a release that knows its forks", history.ErrConflict, at)
}

// sameFork allows for two kinds of node. One names each blob fork when it begins. geth goes on naming Amsterdam through
// the blob forks after it, and gives the last of their schedules all that time.
func (n *Node) sameFork(theirs *fork, reached uint64) bool {
	config, named := n.rules.Config, theirs.ActivationTime
	if ours := config.Timestamp(config.LatestFork(reached)); ours != nil {
		named = max(named, *ours)
	}
	id := forkid.NewID(config, types.NewBlockWithHeader(n.rules.Genesis()), math.MaxUint64, named).Hash
	precompiles := vm.ActivePrecompiles(config.Rules(lastBlock, true, named))
	same := bytes.Equal(theirs.ForkID, id[:]) && theirs.ChainID != nil && theirs.ChainID.ToInt().Cmp(config.ChainID) == 0 && len(theirs.Precompiles) == len(precompiles)
	for _, address := range theirs.Precompiles {
		same = same && slices.Contains(precompiles, address)
	}
	isTheirs := func(f forks.Fork) bool {
		blobs := config.BlobConfig(f)
		return theirs.BlobSchedule == nil || blobs == nil || *theirs.BlobSchedule == *blobs
	}
	withoutAmsterdam := *config
	withoutAmsterdam.AmsterdamTime = nil
	return same && (isTheirs(config.LatestFork(named)) || isTheirs(withoutAmsterdam.LatestFork(max(named, reached))))
}
