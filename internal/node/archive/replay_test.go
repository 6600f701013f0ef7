package archive_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/node/archive/heavy"
)

func TestAReplayWaitsForItsBudgetAndTheChainDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, err := archive.Open(t.Context(), archive.Config{Seed: 1, Blocks: 1, BlockScale: 0.1, StateScale: 0.01})
		if err != nil {
			t.Fatal(err)
		}
		defer a.Close()
		if _, err := (&heavy.Miner{Archive: a}).Mine(heavy.Logs); err != nil {
			t.Fatal(err)
		}
		tip := a.Tip()
		ctx, small := budget.New(1, 4<<20).Start(t.Context(), "", time.Time{})
		defer small.End()
		if _, err := a.Replay(ctx, tip, query.AllTransactions); !errors.Is(err, budget.ErrTooLarge) {
			t.Fatalf("with too little memory: %v", err)
		}

		b := budget.New(1, 256<<20)
		_, hog := b.Start(t.Context(), "", time.Time{})
		hog.Pin("most of the budget", 230<<20)
		ctx, task := b.Start(t.Context(), "", time.Time{})
		defer task.End()
		replayed := make(chan *query.Block, 1)
		go func() {
			block, _ := a.Replay(ctx, tip, query.AllTransactions)
			replayed <- block
		}()
		if synctest.Wait(); len(replayed) > 0 {
			t.Fatal("the replay did not wait for memory")
		}
		if err := a.Reorg(1); err != nil {
			t.Fatal(err)
		}
		hog.End()
		want, err := a.Replay(t.Context(), tip, 0)
		if got := <-replayed; err != nil || got == nil || got.Header != want.Header || len(got.Executions) != len(want.TxHashes) {
			t.Errorf("the block is not the one that replaced it: %v", err)
		}
	})
}
