package archive

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/node/feed"
	"github.com/larchain/tracewell/internal/proof/history"
)

// AwaitQuorum returns nil once the attesters have signed a checkpoint, the chain is confirmed, and the folder says so.
func (a *Archive) AwaitQuorum(ctx context.Context) error {
	tally, ok := a.attested.(*history.Tally)
	if !ok {
		return nil
	}
	err := tally.AwaitQuorum(ctx)
	for err == nil && !a.roll.isConfirmed() {
		err = beat.Sleep(ctx, hearing/20)
	}
	if err != nil || !a.unsigned.Swap(false) {
		return err
	}
	a.mining.Lock()
	defer a.mining.Unlock()
	if a.closed {
		return errClosed
	}
	return a.journal.saveProposals(nil)
}

// Cast passes on an attester's vote, as [history.Tally.Cast] says. A new chain
// turns away an attester that has signed what it never proposed, since it would take the place of that one's.
// Any other gives [history.ErrBehind] in place of a longer history than the attester has, until its [rollbackCheck] has confirmed it.
func (a *Archive) Cast(ctx context.Context, v history.Vote) (proposed uint64, err error) {
	tally, ok := a.attested.(*history.Tally)
	if !ok {
		return 0, errors.New("this node signs with keys of its own; start it with --attesters")
	}
	standing, err := tally.Judge(v)
	if err != nil {
		return 0, err
	}
	if a.unsigned.Load() && !a.isSigned() && v.Size > 0 && !slices.Contains(a.proposals, v.Size) {
		if !a.stray.Swap(true) {
			slog.Error(errStray.Error())
		}
		return 0, errStray
	}
	if a.roll != nil {
		a.roll.hear(standing, v.Checkpoint)
		a.growBack(a.roll.vouched())
	}
	if proposed, err = tally.Cast(ctx, v); !a.roll.isConfirmed() && proposed > v.Size {
		return 0, feed.ErrUnconfirmed
	}
	return proposed, err
}

// growBack mines some of the ledger's blocks toward a number of final ones, unless another call is doing so.
func (a *Archive) growBack(size uint64) {
	if !a.regrowing.TryLock() {
		return
	}
	defer a.regrowing.Unlock()
	if final := a.attested.Size(); final < size {
		_ = a.Mine(int(min(size-final, maxMined))) // the next vote tries again
	}
}

var errStray = errors.New("this chain is new, and an attester has already signed another. Is --data right, and its disk mounted? " +
	"If that chain is lost, put its root file at --root-out, and start again. If it never had one, make new attesters")

// IsPublished reports whether the node started with a root file for its attesters, or has had their quorum since.
func (a *Archive) IsPublished(context.Context) (bool, error) {
	return a.roll != nil && a.roll.published || a.isSigned(), nil
}

// isSigned reports whether a quorum has signed since the start.
func (a *Archive) isSigned() bool {
	_, err := a.Checkpoint(context.Background())
	return err == nil
}
