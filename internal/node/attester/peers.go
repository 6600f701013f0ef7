package attester

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/proof/history"
)

// No disk can show that it has been rolled back, so an attester never relies on its own for what a quorum has signed.
// It asks the peers. A checkpoint proves itself, so one peer that remembers is enough.

// Peers is the overlay, as an attester needs it.
type Peers interface {
	// Newest returns the longest checkpoint that some peers show under a root file, which is the pin if none shows a longer one.
	// Its error says that too few have answered, and the checkpoint is sound even then.
	Newest(context.Context, *history.Root) (history.Anchor, error)
}

var errUnasked = errors.New("it signs no longer history until it has asked the peers for their checkpoint")

// consult is the last step before an attester keeps a longer history. checked has its folder after each of the new blocks, and may be empty.
// It reports whether a quorum's checkpoint has taken the place of that history. If not, and if there is no error, the last of checked may be signed.
func (a *Attester) consult(ctx context.Context, checked []folder) (adopted bool, err error) {
	root, err := a.Root()
	if errors.Is(err, fs.ErrNotExist) {
		return false, a.checkNetworkIsNew(ctx, err)
	} else if err == nil && !slices.ContainsFunc(root.Attesters(), a.hasKey) {
		err = errors.New("the root file does not list this attester")
	}
	if err != nil {
		return false, fmt.Errorf("%w: %w", errUnasked, err)
	}
	newest, unheard := a.Peers.Newest(ctx, root)
	if shown, err := a.Source.Checkpoint(ctx); err == nil {
		if signed, err := root.Anchor().Other(shown); err == nil && signed.Size() > newest.Size() {
			newest = signed
		}
	}
	within := func(f folder) bool { return f.chainID() == root.ChainID && f.History.Equal(newest.Frontier()) }
	if newest.Size() >= a.History.Size() && !within(a.folder) && !slices.ContainsFunc(checked, within) {
		return true, a.adopt(root.ChainID, newest)
	}
	if a.chainID() != root.ChainID {
		return false, fmt.Errorf("%w: the root file is of chain %d, and this attester's history of chain %d", errUnasked, root.ChainID, a.chainID())
	}
	// What a quorum has signed already needs nobody's answer.
	if unheard != nil && (len(checked) == 0 || !within(checked[len(checked)-1])) {
		return false, fmt.Errorf("%w: %w", errUnasked, unheard)
	}
	return false, nil
}

// checkNetworkIsNew lets an attester sign without a root file only until the first checkpoint, which that file
// pins. No peer can run before it, so there is nobody to ask.
func (a *Attester) checkNetworkIsNew(ctx context.Context, missing error) (err error) {
	published := a.Published != nil
	if !published {
		published, err = a.Source.IsPublished(ctx)
	}
	if published {
		return fmt.Errorf("%w, and for that it needs the network's root file: %w", errUnasked, missing)
	}
	return err
}

// adopt replaces the history by a quorum's that is no shorter.
//
// That loses nothing that a quorum has signed or will. Any such quorum shares a sound attester with
// the checkpoint's, and histories never shrink, so that one too would have needed a checkpoint to change sides.
func (a *Attester) adopt(chainID uint64, signed history.Anchor) error {
	had, next := a.History.Size(), a.folder
	next.History, next.Newest, next.LastVote, next.Published = signed.Frontier(), larchain.Hash{}, nil, signed.Marshal()
	next.setChainID(chainID)
	next.adopted++
	if err := a.keep(next); err != nil {
		return err
	}
	a.Logger.Info("took a quorum's checkpoint as its history", "had", had, "blocks", signed.Size())
	a.report(Checking, nil)
	return nil
}

// learnNewest has the node prove the last header of a history that was adopted, since the next block must follow that one.
func (a *Attester) learnNewest(ctx context.Context) (err error) {
	next := a.folder
	if next.Newest != (larchain.Hash{}) {
		return nil
	}
	if next.Newest, err = a.History.LastHeader(ctx, a.Source); errors.Is(err, history.ErrInvalid) {
		return fmt.Errorf("%w: a quorum has signed %d blocks, and the node has others; restore a newer backup of the node", history.ErrConflict, a.History.Size())
	} else if err != nil {
		return err
	}
	return a.keep(next)
}
