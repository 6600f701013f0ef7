package attester

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/larchain/tracewell/internal/proof/history"
)

// rejoin replaces the history by the node's checkpoint, if the root file's attesters have signed that and it is no shorter.
//
// That loses nothing that a quorum has signed or will. Any such quorum shares a sound attester with
// the checkpoint's, and histories never shrink, so that one too would have needed a checkpoint to change sides.
func (a *Attester) rejoin(ctx context.Context) error {
	if a.RootFile == "" {
		return errors.New("with --root, this attester leaves a history that a quorum has overtaken")
	}
	root, err := history.LoadRoot(a.RootFile)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(root.Attesters(), a.hasKey) {
		return fmt.Errorf("%s does not list this attester", a.RootFile)
	}
	log := history.NewLog(root)
	if err := log.Pull(ctx, a.Source); err != nil {
		return fmt.Errorf("no quorum's checkpoint overtakes this attester's history: %w", err)
	}
	if log.Size() < a.History.Size() {
		return fmt.Errorf("a quorum has signed %d blocks, and this attester joins it at %d", log.Size(), a.History.Size())
	}
	newest, err := log.Header(log.Size() - 1)
	if err != nil {
		return err
	}
	if newest.Hash() == a.Newest && root.ChainID == a.chainID() {
		return errors.New("a quorum has signed this attester's history")
	}
	left, next := a.History.Size(), a.folder
	next.History, next.Newest, next.LastVote = log.Anchor().Frontier(), newest.Hash(), nil
	next.setChainID(root.ChainID)
	next.rejoined++
	if err := a.keep(next); err != nil {
		return err
	}
	a.Logger.Warn("left a history that no quorum signed, for the quorum's", "had", left, "blocks", log.Size())
	return nil
}
