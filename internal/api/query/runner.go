package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

const (
	// MaxCallKeys bounds the accounts and slots that a call may read, unless all are at hand.
	MaxCallKeys = 1024
	// maxFetching bounds those that are on their way at once, and so what one wrong guess can waste.
	maxFetching = 48
	// keyBytes is taken from a request's budget while a key is fetched. Of that, a call keeps proofBytes and the size of the code.
	keyBytes, proofBytes = 32 << 10, 4 << 10
)

// A runner finds the keys that a call reads by dry runs. It runs the call on guesses, fetches all unproved keys
// side by side, and runs it again whenever more is known. Only a run that has read nothing but proved values counts.
type runner struct {
	ctx     context.Context
	stop    context.CancelFunc
	q       Question
	backend Backend

	state State
	// header and earlier are the block's, and what its transactions before the call have touched. Both are nil without a TxIndex.
	header  *chain.Header
	earlier map[larchain.Key][]byte
	logs    int // of those transactions
	// codes has all that the call may ask for by hash, and overriding the hash of each account's override.
	codes      map[larchain.Hash]*vm.Code
	overriding map[larchain.Address]larchain.Hash

	// proved and unproved are the keys that the present run has read from the state.
	proved, unproved []larchain.Key
	// certain counts the keys in proved that came before any guess. The sender is there twice.
	certain int
	// lookingAhead is set for a run that takes no guess, and goes on to the limit.
	lookingAhead bool
	// limitCheck is how many keys must be certain before the call is next checked against the limit ahead of its fetches.
	limitCheck int

	fetches  panics.Group
	pace     *pace
	fetching map[larchain.Key]context.CancelFunc
	asked    map[larchain.Key]error // nil unless the fetch has failed
	fetched  chan fetchedKey
	guessed  chan struct{}
}

type fetchedKey struct {
	key   larchain.Key
	began time.Time
	err   error
}

// errGuessedEnough ends a dry run that has found as many keys as can be fetched at once.
var errGuessedEnough = errors.New("the dry run has guessed enough")

// newRunner returns a runner, which the caller must close.
func newRunner(ctx context.Context, b Backend, q Question) (r *runner, err error) {
	r = &runner{
		backend: b, q: q, codes: map[larchain.Hash]*vm.Code{}, overriding: map[larchain.Address]larchain.Hash{},
		fetching: map[larchain.Key]context.CancelFunc{},
		asked:    map[larchain.Key]error{}, fetched: make(chan fetchedKey, maxFetching), guessed: make(chan struct{}, 1),
	}
	for address, o := range q.Call.StateOverrides {
		if o.State != nil && o.StateDiff != nil {
			return nil, fmt.Errorf("%w: account %v has both 'state' and 'stateDiff'", vm.ErrInvalidTransaction, address)
		} else if o.Code != nil && len(*o.Code) > 0 {
			hash := larchain.CodeHash(*o.Code)
			r.overriding[address], r.codes[hash] = hash, vm.NewCode(hash, *o.Code)
		}
	}
	if err = budget.From(ctx).Enter(); err == nil && q.Call.TxIndex != nil {
		err = r.replayEarlier(ctx, b, int(min(*q.Call.TxIndex, AllTransactions)))
	}
	if err != nil {
		return nil, err
	}
	if r.state, err = b.State(ctx, q); err != nil {
		return nil, err
	}
	shared := new(lead)
	if c, ok := b.(*cache); ok {
		shared = &c.calls
	}
	r.pace = shared.join(Deadline(ctx))
	r.ctx, r.stop = context.WithCancel(ctx)
	return r, nil
}

// replayEarlier notes what the block's first transactions leave.
func (r *runner) replayEarlier(ctx context.Context, b Backend, count int) error {
	if r.q.Block == 0 {
		return ErrGenesis
	}
	block, err := b.Replay(ctx, uint64(r.q.Block), count)
	if err == nil && block.Complete != nil {
		block, err = block.Complete(ctx)
	}
	if err != nil {
		return err
	} else if count >= max(len(block.TxHashes), 1) {
		return Refuse(NotFound, "block %d has %d transactions, so none has index %d", r.q.Block, len(block.TxHashes), *r.q.Call.TxIndex)
	}
	r.header, r.earlier = &block.Header, map[larchain.Key][]byte{}
	for _, x := range block.Executions[:count] {
		r.logs += len(x.Receipt.Logs)
		for _, a := range vm.Of(x).Accounts {
			r.earlier[larchain.AccountKey(a.Address)], r.codes[a.After.CodeHash] = a.After.Value(), a.CodeAfter
		}
		for _, s := range x.Slots {
			r.earlier[larchain.SlotKey(s.Address, s.Slot)] = larchain.SlotValue(s.After)
		}
	}
	return nil
}

func (r *runner) close() {
	r.stop()
	r.fetches.Wait()
}

// run returns the outcome of a transaction on the proved state.
func (r *runner) run(tx *larchain.Transaction) (*vm.Execution, error) {
	defer r.pace.leave()
	task := budget.From(r.ctx)
	for {
		own, sure := r.state.Header()
		header := chain.Header{Time: own.Time}
		if header.Number = uint64(r.q.Block); r.header != nil {
			header, sure = *r.header, true
		}
		env := r.q.Call.BlockOverrides.env(r.backend.Chain().ID(), header)
		if facts, ok := r.state.(interface{ UnsignedID() bool }); ok { // a node's own state has no root file
			env.UnsignedID = facts.UnsignedID()
		}
		x, err := r.try(env, tx, nil)
		switch {
		case task.Err() != nil:
			return nil, task.Err()
		case len(r.unproved)+len(r.asked) > 0 && r.certain-1+min(len(r.unproved), 1) > MaxCallKeys, r.surelyPassesLimit(env, tx):
			return nil, Refuse(TooLarge, "%v reads over %d accounts and slots, which is the most that are fetched for one call", r.q, MaxCallKeys)
		case len(r.unproved) > 0:
			if tx.To != nil {
				_, _ = r.stored(larchain.AccountKey(*tx.To)) // a wrong guess at the sender's balance hides the recipient
			}
			if err := r.fetch(sync.OnceValue(func() int { return r.lookAhead(env, tx, nil) })); err != nil {
				return nil, err
			}
		case errors.Is(err, context.DeadlineExceeded):
			return nil, r.late()
		case errors.Is(err, vm.ErrUnsignedID):
			return nil, Refuse(Unsupported, "%v: %v", r.q, err)
		case sure: // or else the header has come during the run
			return x, err
		}
	}
}

// lookAhead returns how many keys a transaction would still lack, were they all absent.
func (r *runner) lookAhead(env vm.Env, tx *larchain.Transaction, step func(*vm.Step) error) int {
	next := slices.Clone(r.unproved)
	defer func() { r.lookingAhead, r.unproved = false, next }()
	r.lookingAhead = true
	_, _ = r.try(env, tx, step) // only its reads matter
	return len(r.unproved)
}

// surelyPassesLimit reports whether a wide call reads too many keys whatever the unproved ones hold, so that none need be fetched.
func (r *runner) surelyPassesLimit(env vm.Env, tx *larchain.Transaction) (passes bool) {
	if len(r.unproved) < maxFetching || r.certain < r.limitCheck {
		return false
	}
	r.limitCheck = 2 * r.certain
	guessed, begun := map[larchain.Key]bool{}, false
	taint := vm.Taint{Guessed: func(key larchain.Key) bool {
		if key.IsSlot || guessed[key] {
			return guessed[key]
		}
		_, _, proved := r.state.Peek(key, true)
		return !proved
	}}
	r.lookAhead(env, tx, func(s *vm.Step) error {
		for _, key := range r.unproved[len(guessed):] {
			guessed[key] = true
		}
		// The sender and the recipient matter as a whole, a write's gas depends on what it replaces, and a creation reads its account later.
		if len(guessed) > 0 && (!begun || s.Op == vm.SSTORE) || s.Op.Creates() || taint.Shows(s) {
			return errGuessedEnough
		}
		if begun, passes = true, len(guessed) > 0 && len(r.proved)-1+len(guessed) > MaxCallKeys; passes {
			return errGuessedEnough
		}
		return nil
	})
	return passes
}

// try runs a transaction once, on what is known so far.
func (r *runner) try(env vm.Env, tx *larchain.Transaction, step func(*vm.Step) error) (x *vm.Execution, err error) {
	task, block := budget.From(r.ctx), vm.NewBlock(env, r)
	defer block.Release()
	r.proved, r.unproved, r.certain = r.proved[:0], r.unproved[:0], 0
	r.peek(larchain.AccountKey(tx.From)) // even if the run does not, since an answer needs its block's header
	block.Tick, block.Step = r.tick, step
	err = task.Run(0, func() (err error) {
		x, err = block.Apply(tx)
		return err
	})
	return x, err
}

func (r *runner) tick(work, bytes int) error {
	return cmp.Or(budget.From(r.ctx).Tick(work, bytes), r.ctx.Err())
}

func (r *runner) late() error { return Refuse(Unavailable, "%v: time ran out", r.q) }

// fetch starts on the keys that the last run lacked, and waits until more is known. Lacks guesses how many are left in all.
func (r *runner) fetch(lacks func() int) error {
	// All that came before the first unproved key was proved, so the call is sure to need that one.
	if err := r.asked[r.unproved[0]]; err != nil {
		return err
	}
	var due <-chan time.Time
	if len(r.unproved) >= maxFetching {
		if leader := r.pace.check(lacks); leader != nil {
			return r.giveWay(leader)
		}
		due = time.After(r.pace.interval())
	} else {
		due = r.pace.linger()
	}
	for i, key := range r.unproved {
		if _, asked := r.asked[key]; !asked && len(r.fetching) < maxFetching && (i == 0 || len(r.asked) < 2*MaxCallKeys) {
			if err := r.start(key); err != nil {
				return err
			}
		}
	}
	for waiting := len(r.fetching) > 0; waiting; waiting = len(r.fetched) > 0 {
		select {
		case <-due:
		case <-r.guessed:
		case f := <-r.fetched:
			r.land(f)
		}
	}
	return nil
}

// giveWay drops the fetches that the call may not need next, and waits until another call no longer leads.
func (r *runner) giveWay(leader <-chan struct{}) error {
	for key, cancel := range r.fetching {
		if key != r.unproved[0] {
			cancel()
		}
	}
	for {
		select {
		case <-leader:
			return nil
		case f := <-r.fetched:
			r.land(f)
		case <-r.ctx.Done():
			if errors.Is(r.ctx.Err(), context.Canceled) {
				return context.Canceled
			}
			return Refuse(Unavailable, "%v: time ran out behind other calls that read many accounts and slots", r.q)
		}
	}
}

func (r *runner) start(key larchain.Key) error {
	if err := budget.From(r.ctx).Take(keyBytes); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(r.ctx)
	r.asked[key], r.fetching[key] = nil, cancel
	r.fetches.Go(func() {
		defer cancel()
		r.fetched <- fetchedKey{key, time.Now(), panics.Catch(func() error { return r.state.Prove(ctx, key, !key.IsSlot, r.wake) })}
	})
	return nil
}

// land takes the end of a fetch. One that was dropped may be started again.
func (r *runner) land(f fetchedKey) {
	if bug, ok := errors.AsType[*panics.Error](f.err); ok {
		panic(bug)
	}
	delete(r.fetching, f.key)
	if errors.Is(f.err, context.Canceled) && !errors.Is(r.ctx.Err(), context.Canceled) {
		delete(r.asked, f.key)
		budget.From(r.ctx).Give(keyBytes)
		return
	}
	r.asked[f.key] = f.err
	r.pace.note(time.Since(f.began))
	_, code, _ := r.state.Peek(f.key, !f.key.IsSlot)
	budget.From(r.ctx).Give(max(keyBytes-proofBytes-len(code.Bytes()), 0))
}

func (r *runner) wake() {
	select {
	case r.guessed <- struct{}{}:
	default:
	}
}

// Value implements [vm.Reader], with the call's overrides.
func (r *runner) Value(key larchain.Key) ([]byte, error) {
	o, overridden := r.q.Call.StateOverrides[key.Address]
	switch word, set := o.StateDiff[key.Slot]; {
	case key.IsSlot && o.State != nil:
		return larchain.SlotValue(o.State[key.Slot]), nil
	case key.IsSlot && set:
		return larchain.SlotValue(word), nil
	case key.IsSlot || !overridden:
		return r.stored(key)
	}
	value, err := r.stored(key)
	if err != nil {
		return nil, err
	}
	account, err := larchain.ParseAccount(value)
	if o.Nonce != nil {
		account.Nonce = uint64(*o.Nonce)
	}
	if o.Balance != nil {
		account.Balance = uint256.Int(*o.Balance)
	}
	if o.Code != nil {
		account.CodeHash = r.overriding[key.Address]
	}
	return account.Value(), err
}

// stored returns a key's value before any override, or a guess at it.
func (r *runner) stored(key larchain.Key) ([]byte, error) {
	if value, ok := r.earlier[key]; ok {
		return value, nil
	} else if len(r.unproved) >= maxFetching && !r.lookingAhead || len(r.unproved) > MaxCallKeys {
		return nil, errGuessedEnough
	}
	return r.peek(key), nil
}

func (r *runner) peek(key larchain.Key) []byte {
	value, code, proved := r.state.Peek(key, !key.IsSlot)
	if !proved && r.lookingAhead {
		value = nil
	} else if code != nil {
		r.codes[code.Hash()] = code
	}
	if !proved {
		r.unproved = append(r.unproved, key)
	} else if r.proved = append(r.proved, key); len(r.unproved) == 0 {
		r.certain = len(r.proved)
	}
	return value
}

// Code implements [vm.Reader]. It fails only in a dry run, whose guess at an account may come without its code.
func (r *runner) Code(hash larchain.Hash) (*vm.Code, error) {
	if code := r.codes[hash]; code != nil {
		return code, nil
	}
	return nil, errGuessedEnough
}
