package lookup_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/lab/indexsim"
	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/larchain/lookup"
)

// sharedLine gives each fetch under way an equal share of a line, which takes so long for a block alone.
func sharedLine(alone func(block uint64) time.Duration) lookup.Replayer {
	const tick = 10 * time.Millisecond
	var sharers atomic.Int64
	return func(ctx context.Context, block uint64, _ int) (lookup.Replayed, error) {
		sharers.Add(1)
		defer sharers.Add(-1)
		for left := alone(block); left > 0; left -= tick / time.Duration(sharers.Load()) {
			if err := beat.Sleep(ctx, tick); err != nil {
				return lookup.Replayed{}, err
			}
		}
		return lookup.Replayed{Header: chain.Header{Number: block}}, nil
	}
}

// scan returns how many of 100 blocks have come, and in what time.
func scan(ctx context.Context, s lookup.Search, replay lookup.Replayer) (blocks int, took time.Duration, err error) {
	s.From, s.To = 1, 100
	began := time.Now()
	for _, err = range lookup.Scan(ctx, s, replay, func(uint64) bool { return true }) {
		if err == nil {
			blocks++
		}
	}
	return blocks, time.Since(began), err
}

func TestASearchFillsASlowLineAndDoesNotTimeOut(t *testing.T) {
	for _, block := range []time.Duration{100 * time.Millisecond, 700 * time.Millisecond, time.Second, 7 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			s := lookup.Search{Timeout: 10 * time.Second, NewestFirst: block == time.Second}
			blocks, took, err := scan(t.Context(), s, sharedLine(func(uint64) time.Duration { return block }))
			if least := 100 * block; blocks != 100 || err != nil || took > least*11/10 {
				t.Errorf("at %v a block: %d blocks in %v, %v", block, blocks, took, err)
			}
		})
	}
}

func TestASearchWithOneDeadlineMakesProgressOnASlowLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
		defer cancel()
		if blocks, _, _ := scan(ctx, lookup.Search{}, sharedLine(func(uint64) time.Duration { return time.Second })); blocks < 5 {
			t.Errorf("%d blocks have come", blocks)
		}
	})
}

func TestASearchOpensUpAgainAfterAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recovers := time.Now().Add(3 * time.Second)
		blocks, took, err := scan(t.Context(), lookup.Search{Timeout: 10 * time.Second}, func(ctx context.Context, _ uint64, _ int) (lookup.Replayed, error) {
			return lookup.Replayed{}, beat.Sleep(ctx, max(time.Until(recovers), 0)+time.Second)
		})
		if blocks != 100 || err != nil || took > 15*time.Second {
			t.Errorf("%d blocks in %v, %v", blocks, took, err)
		}
	})
}

func TestADeadLineIsRefusedInOneTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, took, err := scan(t.Context(), lookup.Search{Timeout: 10 * time.Second}, sharedLine(func(uint64) time.Duration { return time.Hour }))
		if !errors.Is(err, context.DeadlineExceeded) || took != 10*time.Second {
			t.Errorf("after %v: %v", took, err)
		}
	})
}

// A narrow network's answers share a line.
type narrow struct {
	*indexsim.Network
	line lookup.Replayer
}

func (n narrow) Ask(ctx context.Context, q chainindex.Question, attempt lookup.Attempt) (lookup.Reply, error) {
	if _, err := n.line(ctx, 0, 0); err != nil {
		return lookup.Reply{}, err
	}
	return n.Network.Ask(ctx, q, attempt)
}

func TestTheRowsOfManyAccountsComeOnASlowLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld()
		w.mine()
		s := lookup.Search{Filter: lookup.Filter{To: 1}, Timeout: 10 * time.Second}
		for i := range uint64(100) {
			s.Accounts = append(s.Accounts, addressOf(100+i))
		}
		n := narrow{&indexsim.Network{Chain: w.Chain}, sharedLine(func(uint64) time.Duration { return 200 * time.Millisecond })}
		if _, err := collect(lookup.Client{Network: n, Trust: w.Trust}.Search(t.Context(), s, w.Size())); err != nil {
			t.Error(err)
		}
	})
}
