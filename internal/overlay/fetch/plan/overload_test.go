package plan

import (
	"testing"
	"time"
)

func TestShedHedgesNarrowLaterFetchesButRefuseNone(t *testing.T) {
	var s RetryBudget
	now := time.Now()
	for range 5 {
		s.Served(&Planner{hedgeShed: true, hedgeAnswered: true}, now)
	}
	if load := s.Load(1, now); load != Normal {
		t.Errorf("the load is %d, though some hedges were answered", load)
	}
	for i := range 100 {
		now = now.Add(100 * time.Millisecond)
		s.Served(&Planner{hedgeShed: true}, now)
		s.Add(&Planner{debt: maxDebt}, now)
		if load := s.Load(1, now); i > 0 && load != Overloaded || !s.Admit(1, now) {
			t.Fatalf("after %d fetches the load is %d, or the next is refused", i+1, load)
		}
	}
	if load := s.Load(1, now.Add(2*OverloadLife)); load != Normal {
		t.Errorf("the load is still %d long after", load)
	}
}

// One queue that is met some seconds after an overload must not bring back its refusals.
func TestAClientThatHasPausedOwesNothing(t *testing.T) {
	var s RetryBudget
	now := time.Now()
	for range 10 {
		now = now.Add(swampedFor / 2)
		s.Admit(1, now)
		s.Add(&Planner{strain: 1, debt: maxDebt}, now)
	}
	if load := s.Load(1, now); load != Swamped {
		t.Fatalf("the load is %d in a lasting overload", load)
	}
	now = now.Add(3 * time.Second)
	s.Admit(1, now)
	if s.Add(&Planner{strain: 1, debt: 1}, now); s.Load(1, now) != Overloaded {
		t.Errorf("the load is %d after a pause", s.Load(1, now))
	}
}
