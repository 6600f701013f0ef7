// Package chains picks the [chain.Chain] that a root file is of.
//
// It knows Larchain. Ethereum needs go-ethereum, which is large, so a program links that only if it imports the package tracewell/ethereum.
package chains

import (
	"errors"
	"fmt"

	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/larchain/execution"
	"github.com/larchain/tracewell/internal/proof/history"
)

// ErrNoEthereum marks an Ethereum chain's root file, in a program that does not link go-ethereum.
var ErrNoEthereum = errors.New(`it is of an Ethereum chain, which only the tracewell command reads, and Go programs that import _ "github.com/larchain/tracewell/ethereum"`)

var ethereum = func(*history.Root) (chain.Chain, error) { return nil, ErrNoEthereum }

// LinkEthereum says how to read an Ethereum chain's root file. Only a package's init may call it.
func LinkEthereum(of func(*history.Root) (chain.Chain, error)) { ethereum = of }

// Of returns the chain of a root file. It succeeds for any root from [LoadRoot] or [DecodeRoot].
func Of(root *history.Root) (c chain.Chain, err error) {
	switch {
	case root.ChainID == 0:
		err = errors.New(`its "chain_id" is missing or 0`)
	case root.Ethereum != nil:
		c, err = ethereum(root)
	default:
		c = execution.New(root)
	}
	if err != nil {
		return nil, fmt.Errorf("not a usable root file: %w", err)
	}
	return c, nil
}

// LoadRoot is [history.LoadRoot] for root files whose blocks this program can replay.
func LoadRoot(path string) (*history.Root, error) {
	root, err := history.LoadRoot(path)
	if err != nil {
		return nil, err
	}
	if _, err := Of(root); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return root, nil
}

// DecodeRoot is [LoadRoot] for the bytes of such a file.
func DecodeRoot(file []byte) (*history.Root, error) {
	root, err := history.DecodeRoot(file)
	if err != nil {
		return nil, err
	}
	if _, err := Of(root); err != nil {
		return nil, err
	}
	return root, nil
}
