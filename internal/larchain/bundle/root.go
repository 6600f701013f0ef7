package bundle

import (
	"fmt"

	"github.com/larchain/tracewell/internal/history"
	"github.com/larchain/tracewell/internal/larchain"
)

// checkRoot refuses the root file of any chain but Larchain. A header does not
// name its chain, and the VM's CHAINID is fixed, so a [Verifier] cannot tell.
func checkRoot(root *history.Root) error {
	if root.ChainID != larchain.ChainID {
		return fmt.Errorf(`its "chain_id" is %d, and this program knows only Larchain, %d`, root.ChainID, larchain.ChainID)
	}
	return nil
}

// LoadRoot is [history.LoadRoot] and then checkRoot.
func LoadRoot(path string) (*history.Root, error) {
	root, err := history.LoadRoot(path)
	if err != nil {
		return nil, err
	}
	if err := checkRoot(root); err != nil {
		return nil, fmt.Errorf("%s: not a usable root file: %w", path, err)
	}
	return root, nil
}
