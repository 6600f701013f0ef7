package budget

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestDemotedPartsGiveWayToATraceAndGoInTheOrderOfTheirRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, began := New(1, 256<<20), time.Now()
		ctx := t.Context() // as in a server, a task's caller has no deadline: the budget keeps that
		work := func(task *Task, steps int) error {
			defer task.End()
			return task.Run(0, func() (err error) {
				for ; steps > 0 && err == nil; steps-- {
					time.Sleep(time.Millisecond)
					err = task.Tick(lightWork, 0)
				}
				return err
			})
		}
		var lists sync.WaitGroup
		errs := make([][4]error, 8)
		for i := range errs {
			ctx, _ := b.Start(ctx, "host", began.Add(time.Second))
			for j := range errs[i] {
				lists.Go(func() {
					for parts := 0; parts < 50 && errs[i][j] == nil; parts++ {
						_, part := Fork(ctx)
						part.Demote()
						errs[i][j] = work(part, 2)
					}
				})
			}
		}
		time.Sleep(100 * time.Millisecond)
		_, trace := b.Start(ctx, "host", began.Add(time.Second))
		if err := work(trace, 20); err != nil || time.Since(began) > 130*time.Millisecond {
			t.Errorf("the trace ended at %v: %v", time.Since(began), err)
		}
		if lists.Wait(); errors.Join(errs[0][:]...) != nil || !errors.Is(errs[7][0], ErrBusy) {
			t.Errorf("the oldest list got %v, and the youngest %v", errs[0], errs[7])
		}
	})
}
