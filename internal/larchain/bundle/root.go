package bundle

import (
	"fmt"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/proof/history"
)

// LoadRoot is [history.LoadRoot] for Larchain's root files only. A header does not
// name its chain, and the VM's CHAINID is fixed, so a [Verifier] could not tell.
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
	if root.ChainID != larchain.ChainID {
		return fmt.Errorf(`not a usable root file: its "chain_id" is %d, and this program knows only Larchain, %d`, root.ChainID, larchain.ChainID)
	}
	return nil
}
