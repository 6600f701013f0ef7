package budget

import (
	"cmp"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// replay works for some milliseconds, and takes bytes in each, without knowing of either beforehand.
func replay(ms, bytes int) func(*Task) error {
	return func(t *Task) error {
		return t.Run(0, func() (err error) {
			for i := 0; i < ms && err == nil; i++ {
				time.Sleep(time.Millisecond)
				if err = t.Tick(lightWork, 0); err == nil && bytes > 0 {
					err = t.Take(bytes)
				}
			}
			return err
		})
	}
}

// answered has callers, who begin one after another, ask again as soon as they hear. It returns their answers from the
// time when the first deadline has passed, for as long again.
func answered(t *testing.T, cores, callers int, f func(*Task) error) (answers int64) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		b, start := New(cores, 208*mb), time.Now()
		var count atomic.Int64
		var asking sync.WaitGroup
		for range callers {
			time.Sleep(timeout / time.Duration(callers))
			asking.Go(func() {
				for time.Since(start) < 2*timeout {
					if _, err := request(t.Context(), b, f); err == nil && time.Since(start)/timeout == 1 {
						count.Add(1)
					}
					time.Sleep(50 * time.Millisecond)
				}
			})
		}
		asking.Wait()
		checkIdle(t, b)
		answers = count.Load()
	})
	return answers
}

func TestManyCallersOfLargeBlocksStillGetAnswers(t *testing.T) {
	for _, size := range []int{50, 100} {
		two := answered(t, 2, 2, replay(100, size*mb/100))
		for _, callers := range []int{16, 100} {
			if many := answered(t, 2, callers, replay(100, size*mb/100)); 3*many < two {
				t.Errorf("%d MB: %d callers got %d answers, and two got %d", size, callers, many, two)
			}
		}
	}
}

func TestALongQueueForMemoryServesThoseWhoCanStillFinish(t *testing.T) {
	queued := func(t *Task) error {
		if err := t.Queue(); err != nil {
			return err
		}
		return replay(200, mb/4)(t)
	}
	if got := answered(t, 2, 300, queued); got < 35 {
		t.Errorf("%d answers, where two cores have time for 75", got)
	}
}

func TestSomeOfManyLongReplaysFinish(t *testing.T) {
	for cores := 1; cores <= 2; cores++ {
		if got := answered(t, cores, 32, replay(1000, 0)); got < 2 {
			t.Errorf("%d cores gave %d answers, where one has time for 7", cores, got)
		}
	}
}

func TestAPausedCallerThatHoldsLittleIsNotDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(2, 208*mb)
		slow := startCrowd(t, b, 1, pause(3*mb, 10*time.Second))
		startCrowd(t, b, 16, replay(500, mb/10)).Wait()
		if slow.Wait(); slow.count[nil] != 1 {
			t.Errorf("outcomes %v", slow.count)
		}
	})
}

func TestSteadyReadersLeaveRoomForNewcomers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(2, 208*mb)
		readers := startCrowd(t, b, 400, func(t *Task) error {
			err := cmp.Or(t.Take(mb), t.Commit())
			for i := 0; i < 100 && err == nil; i++ {
				err = t.AwaitCaller(func() {}, func() error { time.Sleep(idleTimeout / 2); return nil })
			}
			return err
		})
		time.Sleep(time.Second)
		if took, err := request(t.Context(), b, func(t *Task) error { return t.Take(mb) }); err != nil || took > 0 {
			t.Errorf("a newcomer took %v: %v", took, err)
		}
		if readers.Wait(); readers.count[nil] < 150 {
			t.Errorf("outcomes %v", readers.count)
		}
		checkIdle(t, b)
	})
}

func TestARefusalThatNobodyReadsHoldsUpNoOlderTask(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(2, 208*mb)
		var tasks []*Task
		for _, size := range []int{60, 45, 45, 3} {
			_, task := b.Start(t.Context(), "", time.Now().Add(20*time.Second))
			defer task.End()
			if err := task.Take(size * mb); err != nil {
				t.Fatal(err)
			}
			tasks = append(tasks, task)
			time.Sleep(settled)
		}
		var younger sync.WaitGroup
		defer younger.Wait()
		for i, unreadFor := range []time.Duration{30 * time.Second, 0} {
			task := tasks[3-i]
			younger.Go(func() {
				defer task.End()
				if task.Take(40*mb) != nil {
					_ = task.AwaitCaller(func() {}, func() error { time.Sleep(unreadFor); return nil })
				}
			})
			synctest.Wait()
		}
		start := time.Now()
		if err := tasks[0].Take(40 * mb); err != nil || time.Since(start) > time.Second {
			t.Errorf("the oldest got %v after %v", err, time.Since(start))
		}
	})
}

func TestBatchesThatHaveAllBeenLetInCanRunTheirEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(2, 208*mb)
		var last *Task
		for range 156 { // all that fit
			_, last = b.Start(t.Context(), "", time.Now().Add(timeout))
			defer last.End()
			if err := cmp.Or(last.Take(mb-16*stackSize), last.Spread(16)); err != nil {
				t.Fatal(err)
			}
		}
		if err := last.Share(t.Context()).Take(mb / 4); err != nil {
			t.Error(err)
		}
	})
}
