package plan

import (
	"testing"
	"time"
)

func TestShedHedgesNarrowLaterFetchesButRefuseNone(t *testing.T) {
	var s Strain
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
		s.Add(&Planner{debt: mostDebt}, now)
		if load := s.Load(1, now); i > 0 && load != Overloaded || !s.Admit(1, now) {
			t.Fatalf("after %d fetches the load is %d, or the next is refused", i+1, load)
		}
	}
	if load := s.Load(1, now.Add(2*OverloadLife)); load != Normal {
		t.Errorf("the load is still %d long after", load)
	}
}
