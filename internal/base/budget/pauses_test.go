package budget

import (
	"cmp"
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestASteadyReaderOfALargeAnswerIsNotDropped(t *testing.T) {
	for name, c := range map[string]struct {
		write    time.Duration
		lastSent func() time.Time
		dropped  bool
	}{
		"its system takes bursts": {write: 2 * time.Second, lastSent: func() time.Time { return time.Time{} }},
		"its line is slow":        {write: 6 * time.Second, lastSent: time.Now},
		"it has stopped":          {write: 6 * time.Second, lastSent: func() time.Time { return time.Time{} }, dropped: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := New(2, 208*mb)
				var readers sync.WaitGroup
				var errs [2]error
				for i := range errs {
					readers.Go(func() {
						_, errs[i] = request(WithFlow(context.Background(), c.lastSent), b, func(t *Task) error {
							err := cmp.Or(t.Take(60*mb), t.Commit())
							for i := 0; i < 10 && err == nil; i++ {
								err = t.AwaitCaller(func() {}, func() error { time.Sleep(c.write); return nil })
							}
							return err
						})
					})
				}
				time.Sleep(2 * time.Second)
				startCrowd(t, b, 8, func(t *Task) error { return t.Take(60 * mb) }).Wait()
				if readers.Wait(); cmp.Or(errs[:]...) != nil != c.dropped {
					t.Errorf("the readers ended with %v", errs)
				}
			})
		})
	}
}
