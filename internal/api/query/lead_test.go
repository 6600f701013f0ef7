package query

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/execution"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/larchain/vm/vmtest"
)

// Only fullSlot and the account of that number have a value, and no key of stuckBlock ever comes.
const fullSlot, stuckBlock = 0x300, 7

// keyPeers prove so many keys at once, each in some time. Every call has a state of its own.
type keyPeers struct {
	Backend
	places chan struct{}
	perKey time.Duration
}

type keyState struct {
	State
	peers  keyPeers
	stuck  bool
	proved sync.Map
}

func (p keyPeers) State(_ context.Context, q Question) (State, error) {
	return &keyState{peers: p, stuck: q.Block == stuckBlock}, nil
}

func (keyPeers) Chain() chain.Chain { return execution.WithID(larchain.DefaultChainID) }

func (*keyState) Header() (larchain.Header, bool) { return larchain.Header{}, true }

func (s *keyState) Peek(key larchain.Key, _ bool) (value []byte, _ *vm.Code, proved bool) {
	if _, proved = s.proved.Load(key); proved && key.Slot == (larchain.Hash{30: fullSlot >> 8}) {
		value = []byte{1}
	} else if proved && key == larchain.AccountKey(larchain.Address{18: fullSlot >> 8}) {
		value = larchain.Account{Balance: [4]uint64{1}}.Value()
	}
	return value, nil, proved
}

func (s *keyState) Prove(ctx context.Context, key larchain.Key, _ bool, _ func()) error {
	if s.stuck {
		return beat.Sleep(ctx, time.Hour)
	}
	select {
	case s.peers.places <- struct{}{}:
		defer func() { <-s.peers.places }()
	case <-ctx.Done():
		return ctx.Err()
	}
	err := beat.Sleep(ctx, s.peers.perKey)
	if err == nil {
		s.proved.Store(key, true)
	}
	return err
}

func callWithin(t *testing.T, b Backend, block larchain.Quantity, code []byte) error {
	ctx, cancel := context.WithTimeout(t.Context(), requestTime)
	defer cancel()
	_, err := Prove(ctx, b, Question{Block: block, Call: &Call{Input: code}})
	return err
}

func readsSlots(count int) []byte {
	start := vmtest.Asm(count)
	return vmtest.Asm(start, vm.JUMPDEST, vm.DUP1, vm.SLOAD, vm.POP, 1, vm.SWAP1, vm.SUB, vm.DUP1, len(start), vm.JUMPI)
}

func TestOfManyWideCallsSomeAreAnswered(t *testing.T) {
	longtest.Skip(t)
	for name, c := range map[string]struct {
		places, calls, least int
		perKey, gap          time.Duration
	}{
		"a burst at full peers":       {4, 24, 1, 16 * time.Millisecond, 0},
		"a stream at full peers":      {4, 100, 5, 16 * time.Millisecond, 400 * time.Millisecond},
		"far peers with room for all": {10_000, 24, 24, 200 * time.Millisecond, 100 * time.Millisecond},
		"far peers, and little slack": {10_000, 3, 3, 340 * time.Millisecond, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			b := Cached(keyPeers{places: make(chan struct{}, c.places), perKey: c.perKey})
			var callers sync.WaitGroup
			var answered atomic.Int32
			for range c.calls {
				callers.Go(func() {
					if callWithin(t, b, 1, readsSlots(900)) == nil {
						answered.Add(1)
					}
				})
				time.Sleep(c.gap)
			}
			if callers.Wait(); int(answered.Load()) < c.least {
				t.Errorf("%s: %d of %d were answered", name, answered.Load(), c.calls)
			}
		})
	}
}

// Alone, a call takes seven or nine tenths of its time. Each caller asks four times.
func TestOfCallsThatEachNeedMostOfTheirTimeSomeAreAnswered(t *testing.T) {
	longtest.Skip(t)
	for _, perKey := range []time.Duration{24 * time.Millisecond, 30 * time.Millisecond} {
		for _, gap := range []time.Duration{time.Millisecond, 300 * time.Millisecond} {
			synctest.Test(t, func(t *testing.T) {
				b := Cached(keyPeers{places: make(chan struct{}, 4), perKey: perKey})
				var callers sync.WaitGroup
				var answered atomic.Int32
				for range 24 {
					callers.Go(func() {
						for range 4 {
							if callWithin(t, b, 1, readsSlots(900)) == nil {
								answered.Add(1)
							}
						}
					})
					time.Sleep(gap)
				}
				if callers.Wait(); answered.Load() < 2 {
					t.Errorf("with %v for a key and %v between callers, %d were answered", perKey, gap, answered.Load())
				}
			})
		}
	}
}

func TestAHopelessCallDoesNotGetOthersRefused(t *testing.T) {
	for block, slots := range map[larchain.Quantity]int{1: 150, stuckBlock: 400} {
		synctest.Test(t, func(t *testing.T) {
			b := Cached(keyPeers{places: make(chan struct{}, 1000), perKey: 500 * time.Millisecond})
			var hopeless sync.WaitGroup
			defer hopeless.Wait()
			hopeless.Go(func() { _ = callWithin(t, b, block, readsSlots(1000)) })
			time.Sleep(100 * time.Millisecond)
			if err := callWithin(t, b, 1, readsSlots(slots)); err != nil {
				t.Errorf("%d slots, beside a call at block %d: %v", slots, block, err)
			}
		})
	}
}

func TestASearchForAFarSlotIsNotTakenForEndless(t *testing.T) {
	search := vmtest.Asm(1, vm.JUMPDEST, 1, vm.ADD, vm.DUP1, vm.SLOAD, vm.ISZERO, 2, vm.JUMPI)
	if err := callWithin(t, keyPeers{places: make(chan struct{}, maxFetching)}, 1, search); err != nil {
		t.Error(err)
	}
}

// Each call loads 1,500 slots unless one stops it. Only those that no value can stop are refused before their keys are fetched.
func TestACallThatIsSureToPassTheLimitIsRefusedAtOnce(t *testing.T) {
	asm := vmtest.Asm
	stopIf := asm(4, vm.PC, vm.ADD, vm.JUMPI) // to no destination
	for name, c := range map[string]struct {
		use  []byte // takes a slot's word from the stack, above its number
		sure bool
	}{
		"dropped":                {asm(vm.POP), true},
		"added up":               {asm(0, vm.MLOAD, vm.ADD, 0, vm.MSTORE), true},
		"copied":                 {asm(vm.DUP1+1, 32, vm.MUL, vm.MSTORE), true},
		"compared":               {asm(1, vm.EQ, stopIf), false},
		"compared in memory":     {asm(5, vm.MSTORE, 36, vm.MLOAD, stopIf), false},
		"compared by its hash":   {asm(0, vm.MSTORE, 32, 0, vm.KECCAK256, 32, 32, vm.KECCAK256, vm.XOR, stopIf), false},
		"compared after a copy":  {asm(0, vm.MSTORE, 32, 0, 64, vm.MCOPY, 64, vm.MLOAD, stopIf), false},
		"an account compared":    {asm(vm.POP, vm.DUP1, 0xfff0, vm.AND, vm.BALANCE, stopIf), false},
		"compared when reloaded": {asm(vm.POP, vm.DUP1, vm.SLOAD, 0, vm.SWAP1, vm.SUB, stopIf), false},
	} {
		synctest.Test(t, func(t *testing.T) {
			start, began := asm(1500), time.Now()
			code := asm(start, vm.JUMPDEST, vm.DUP1, vm.SLOAD, c.use, 1, vm.SWAP1, vm.SUB, vm.DUP1, len(start), vm.JUMPI)
			err := callWithin(t, keyPeers{places: make(chan struct{}, maxFetching), perKey: 200 * time.Millisecond}, 1, code)
			if c.sure && (!errors.Is(err, TooLarge) || time.Since(began) > time.Second) || !c.sure && err != nil {
				t.Errorf("%s: %v after %v", name, err, time.Since(began))
			}
		})
	}
}

func TestALeadThatGainsNothingIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := Cached(keyPeers{places: make(chan struct{}, 1000), perKey: 400 * time.Millisecond})
		var hopeless sync.WaitGroup
		defer hopeless.Wait()
		for range 4 {
			hopeless.Go(func() { _ = callWithin(t, b, 1, readsSlots(1020)) })
		}
		if err := callWithin(t, b, 1, readsSlots(500)); err != nil {
			t.Error(err)
		}
	})
}
