package budget

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/longtest"
)

// A server has one core, for which searches queue as goroutines do in the runtime, and peers that can stall.
type server struct {
	*Budget
	core        chan struct{}
	ready, open atomic.Int64
	roundTrip   time.Duration
	stallEnd    time.Time
	stall       time.Duration
}

const (
	traceTime = 4 * time.Millisecond
	capacity  = int(time.Second / traceTime)
)

func newServer(roundTrip time.Duration) *server {
	s := &server{Budget: New(1, 208*mb), core: make(chan struct{}, 1), roundTrip: roundTrip}
	s.Budget.ready = func() int { return int(s.ready.Load()) }
	return s
}

func (s *server) overrun() bool { return s.open.Load() > 1024 }

// search waits for peers, and then works and grows.
func (s *server) search(ctx context.Context, bytes int) error {
	_, task := Fork(ctx)
	defer task.End()
	if err := errors.Join(task.Enter(), task.Take(bytes)); err != nil {
		return err
	}
	if time.Sleep(s.roundTrip); time.Until(s.stallEnd) < s.stall {
		time.Sleep(time.Until(s.stallEnd))
	}
	s.ready.Add(1)
	s.core <- struct{}{}
	s.ready.Add(-1)
	time.Sleep(traceTime / 2)
	<-s.core
	return task.Take(2 * bytes)
}

type outcome struct {
	began, took time.Duration
	err         error
}

// load has a host ask for so many traces a second, each a locator and a bundle.
func (s *server) load(host string, rate int, length time.Duration) []outcome {
	start, outcomes := time.Now(), make([]outcome, rate*int(length/time.Second))
	var asking sync.WaitGroup
	for i := range outcomes {
		asking.Go(func() {
			began := time.Now()
			ctx, task := s.Start(WithOverrun(context.Background(), s.overrun), host, began.Add(timeout))
			s.open.Add(1)
			defer s.open.Add(-1)
			defer task.End()
			err := task.Take(64 << 10)
			for _, bytes := range []int{64 << 10, 256 << 10} {
				if err == nil {
					err = s.search(ctx, bytes)
				}
			}
			outcomes[i] = outcome{began.Sub(start), time.Since(began), err}
		})
		time.Sleep(time.Second / time.Duration(rate))
	}
	asking.Wait()
	return outcomes
}

func TestAnOverloadCostsNoGoodputAndFewConnections(t *testing.T) {
	longtest.Skip(t)
	for roundTrip, percent := range map[time.Duration]int{0: 95, 100 * time.Millisecond: 90} {
		for _, times := range []int{1, 2, 10} {
			synctest.Test(t, func(t *testing.T) {
				s := newServer(roundTrip)
				answers, open := 0, 0
				for _, o := range s.load("", times*capacity, 20*time.Second) {
					end := o.began + o.took
					if o.err == nil && end > 4*time.Second && end <= 20*time.Second {
						answers++
					}
					if o.began < 19*time.Second && end > 19*time.Second {
						open++
					}
					if o.took > timeout {
						t.Fatalf("a request took %v", o.took)
					}
				}
				if answers < 16*capacity*percent/100 || open > maxRequests+shortLine {
					t.Errorf("at %d times capacity, with round trips of %v: %d answers a second, and %d requests open", times, roundTrip, answers/16, open)
				}
				checkIdle(t, s.Budget)
			})
		}
	}
}

func TestAllIsNormalSoonAfterAStall(t *testing.T) {
	for _, stall := range []time.Duration{3 * time.Second, 6 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			s := newServer(10 * time.Millisecond)
			s.stall, s.stallEnd = stall, time.Now().Add(time.Second+stall)
			for _, o := range s.load("", capacity/3, stall+8*time.Second) {
				if o.err != nil || o.began > stall+6*time.Second && o.took > 50*time.Millisecond {
					t.Fatalf("with a stall of %v: %+v", stall, o)
				}
			}
		})
	}
}

func TestSilentPeersLeaveConnectionsForRefusals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newServer(0)
		s.stall, s.stallEnd = time.Minute, time.Now().Add(5*time.Second)
		if o := s.load("", 1000, 3*time.Second)[2500]; !errors.Is(o.err, ErrBusy) || o.took > review {
			t.Errorf("%+v", o)
		}
	})
}

func TestThoseWhomASlowGateCannotReachAreRefusedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newServer(time.Minute)
		s.ready.Store(1000) // the processor never has room
		var asking sync.WaitGroup
		defer asking.Wait()
		asking.Go(func() { s.load("", 150, 6*time.Second) })
		if time.Sleep(5 * time.Second); s.Load().Waiting < minSearches || s.Load().Waiting > 200 {
			t.Errorf("%d are waiting", s.Load().Waiting)
		}
	})
}

func TestABurstWaitsAndIsAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if outcomes := newServer(0).load("", 1000, time.Second); slices.ContainsFunc(outcomes, func(o outcome) bool { return o.err != nil }) {
			t.Error("some were refused")
		}
	})
}

func TestAnotherHostIsServedDuringAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newServer(0)
		var greedy sync.WaitGroup
		defer greedy.Wait()
		greedy.Go(func() { s.load("greedy", 5*capacity, 6*time.Second) })
		time.Sleep(3 * time.Second)
		for _, o := range s.load("modest", capacity/5, 3*time.Second) {
			if o.err != nil || o.took > 200*time.Millisecond {
				t.Fatalf("%+v", o)
			}
		}
	})
}

func TestAPlainRequestEntersBeforeThePartsOfAnOlderOneThatHasSpread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newServer(0)
		ctx, list := s.Start(t.Context(), "", time.Now().Add(timeout))
		defer list.End()
		if err := list.Spread(16); err != nil {
			t.Fatal(err)
		}
		var parts sync.WaitGroup
		defer parts.Wait()
		for range 500 {
			parts.Go(func() { _ = s.search(ctx, 0) })
		}
		synctest.Wait()
		if o := s.load("", 1, time.Second)[0]; o.err != nil || o.took > 300*time.Millisecond {
			t.Errorf("%+v", o)
		}
	})
}
