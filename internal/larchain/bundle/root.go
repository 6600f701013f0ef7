package bundle

import (
	"errors"
	"fmt"

	"github.com/larchain/tracewell/internal/proof/history"
)

// LoadRoot is [history.LoadRoot] for root files that Larchain's blocks can be replayed under.
func LoadRoot(path string) (*history.Root, error) {
	root, err := history.LoadRoot(path)
	if err != nil {
		return nil, err
	}
	if err := checkChain(root); err != nil {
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
	if err := checkChain(root); err != nil {
		return nil, err
	}
	return root, nil
}

func checkChain(root *history.Root) error {
	if root.Ethereum != nil {
		return errors.New("the root file is of an Ethereum chain, and this works only on a Larchain")
	} else if root.ChainID == 0 {
		return errors.New(`not a usable root file: its "chain_id" is missing or 0`)
	}
	return nil
}
