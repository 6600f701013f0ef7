package archive

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/ledger"
)

// A miner is what it takes to extend a chain.
type miner struct {
	ledger *ledger.Ledger
	// pending is the ledger's transactions for the next block, once they are drawn.
	pending []*larchain.Transaction
	// journal is nil without a folder.
	journal *journal
	// unsaved is set while the newest change is not durable. The chain takes no other until it is.
	unsaved, closed bool
	retry           *time.Timer
}

// Mine adds n blocks of the ledger.
func (a *Archive) Mine(n int) error {
	return a.change(func() (event, error) {
		for range n {
			if err := a.mine(); err != nil {
				return event{}, err
			}
		}
		return event{}, nil
	})
}

// Send adds a block at once, with the ledger's transactions and then txs. If
// the chain refuses one of txs, or the block has no room for it, nothing is added.
func (a *Archive) Send(txs ...*larchain.Transaction) error {
	return a.change(func() (event, error) { return a.send(txs) })
}

func (a *Archive) send(txs []*larchain.Transaction) (e event, err error) {
	if err := a.mayDiverge(0); err != nil {
		return e, err
	}
	for _, tx := range txs {
		if !slices.Contains(a.funded, tx.From) {
			return e, fmt.Errorf("unknown account %v: eth_accounts lists those that can send", tx.From)
		}
		e.Sent = tx.Append(e.Sent)
	}
	return e, a.mine(txs...)
}

// Reorg replaces the newest blocks, fewer than [Depth]. Each new block has all of the
// old one's transactions, so nobody's is lost. If there is room, one that the old block
// lacked goes before them, which changes every hash, state root and position.
func (a *Archive) Reorg(depth int) error {
	return a.change(func() (event, error) {
		if err := a.mayDiverge(Depth - 1); err != nil {
			return event{}, err
		}
		return event{Reorg: depth, Keep: true}, a.reorg(depth, true)
	})
}

// mayDiverge refuses a block that is not the ledger's own, while the attesters may have signed another at its height.
// It would replace up to so many of the newest blocks.
func (a *Archive) mayDiverge(replaced uint64) error {
	a.roll.awaitHearing()
	if a.journal != nil && !a.isSigned() || !a.roll.isConfirmed() {
		return errors.New("the node takes no transaction or reorg until a quorum of attesters has signed since its start; if they are ahead of it, let the chain grow")
	}
	if checked := a.roll.furthest(); checked > a.Tip()+1-replaced {
		return fmt.Errorf("the node takes no transaction or reorg yet, since an attester has already checked block %d; let the chain grow until that is final", checked-1)
	}
	return nil
}

// change runs f while no other change can, and then settles what it did.
func (a *Archive) change(f func() (event, error)) error {
	a.mining.Lock()
	defer a.mining.Unlock()
	if a.closed {
		return errClosed
	}
	if a.stray.Load() && !a.isSigned() {
		return errStray
	}
	if a.unsaved {
		// After a failed write, nothing is known of what the old file has on the disk.
		if err := a.journal.rewrite(); err != nil {
			a.retrySave()
			return fmt.Errorf("the chain takes no change until it can be saved: %w", err)
		}
		if err := a.settle(event{}); err != nil {
			return err
		}
	}
	e, err := f()
	if err != nil {
		return err
	}
	return a.settle(e)
}

// settle makes a change durable, and only then signs for the blocks that it
// made final. Otherwise a restart could put other blocks in their place.
func (a *Archive) settle(e event) error {
	if a.journal != nil {
		e.Tip, e.Hash = a.head.Header.Number, a.head.Header.Hash()
		err := a.journal.append(e)
		if a.unsaved = err != nil; a.unsaved {
			a.retrySave()
			return fmt.Errorf("block %d is not saved yet, and a restart may undo it: %w", e.Tip, err)
		}
	}
	a.attest()
	return nil
}

// retrySave sees to it that an unsaved change is settled, even if no other follows it.
func (a *Archive) retrySave() {
	if a.retry != nil {
		a.retry.Stop()
	}
	a.retry = time.AfterFunc(time.Second, func() { _ = a.Mine(0) }) // a failure calls this again
}

// mine adds the ledger's next block, with the sent transactions at its end.
func (a *Archive) mine(sent ...*larchain.Transaction) error {
	if a.pending == nil {
		a.pending = a.ledger.Next()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	// One of the ledger's own transactions is refused only if users have drained its sender.
	b, refused := a.execute(slices.Concat(a.pending, sent))
	for i, tx := range sent {
		if err := refused[tx]; err != nil && len(sent) > 1 {
			return fmt.Errorf("transaction %d: %w", i, err)
		} else if err != nil {
			return err
		}
	}
	a.seal(b)
	a.pending = nil
	return nil
}

func (a *Archive) reorg(depth int, keep bool) error {
	if depth < 1 || depth >= Depth {
		return fmt.Errorf("a reorg replaces 1 to %d blocks, not %d", Depth-1, depth)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, old := range a.rewind(depth) {
		hash := old.header.Hash()
		rival := larchain.Address(hash[:]) // gas is free, so an account that never existed can send
		marker := &larchain.Transaction{From: rival, To: &rival, Gas: 21_000}
		txs := old.block().Transactions
		b, refused := a.execute(append([]*larchain.Transaction{marker}, txs...))
		if keep && len(refused) > 0 {
			b, _ = a.execute(txs) // markers touch only their own accounts, so these run as they did
		}
		a.seal(b)
	}
	return nil
}

// execute runs transactions on top of the head. The caller holds the lock.
func (c *chain) execute(txs []*larchain.Transaction) (*ledger.Block, map[*larchain.Transaction]error) {
	tip := c.head.Header.Number
	return ledger.Execute(c.id, tip+1, c.state.after(tip), txs)
}

// seal makes an executed block the head. The caller holds the lock.
func (c *chain) seal(b *ledger.Block) {
	c.head = c.head.Seal(b)
	c.add(b)
}

// catchUp takes a chain at block 0 through the events of an earlier run, and
// then to at least block tip. As far as the chain is the ledger's alone, its
// blocks are executed side by side.
func (a *Archive) catchUp(ctx context.Context, genesis *ledger.State, past []event, tip uint64) error {
	untouched := tip
	if len(past) > 0 {
		untouched = past[0].start()
	}
	if len(past) == 1 && past[0].isGrowth() {
		untouched = max(untouched, tip)
	}
	if err := a.run(ctx, a.ledger, genesis, untouched); err != nil {
		return err
	}
	for _, e := range past {
		if err := a.mineTo(ctx, e.start()); err != nil {
			return err
		}
		if err := a.redo(e); err != nil {
			return fmt.Errorf("the saved chain cannot be rebuilt at block %d; restore its folder from a backup: %w", e.Tip, err)
		}
	}
	return a.mineTo(ctx, tip)
}

func (a *Archive) mineTo(ctx context.Context, tip uint64) error {
	for ctx.Err() == nil && a.Tip() < tip {
		if err := a.mine(); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (a *Archive) redo(e event) (err error) {
	if e.Reorg != 0 {
		err = a.reorg(e.Reorg, e.Keep)
	} else if e.Sent != nil {
		r := codec.NewReader(e.Sent)
		var txs []*larchain.Transaction
		for r.Err() == nil && r.Len() > 0 {
			txs = append(txs, larchain.ReadTransaction(r))
		}
		if err = r.Finish(); err == nil {
			err = a.mine(txs...)
		}
	}
	if err != nil {
		return err
	}
	if hash := a.headerHash(e.Tip); hash != e.Hash {
		return fmt.Errorf("its hash is now %v, and was %v", hash, e.Hash)
	}
	return nil
}

// SetInterval makes the chain grow by a block every d, or with 0 stops it.
// When it returns, no block is under way at the old pace.
func (a *Archive) SetInterval(d time.Duration) {
	a.growing.Lock()
	defer a.growing.Unlock()
	a.stopGrowth()
	if d <= 0 {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	wg.Go(func() { a.grow(ctx, d) })
	a.stopGrowth = func() {
		cancel()
		wg.Wait()
	}
}

func (a *Archive) grow(ctx context.Context, d time.Duration) {
	ticker := time.NewTicker(d)
	defer ticker.Stop()
	for failing := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			err := a.Mine(1)
			if err != nil && !failing {
				slog.Error("the chain cannot grow", "error", err)
			} else if err == nil && failing {
				slog.Info("the chain grows again")
			}
			failing = err != nil
		}
	}
}
