package custody

import "testing"

func TestNext(t *testing.T) {
	from := [...]State{Mirror, Surplus, Counted, Yielded, StandIn, Owned}
	for event, want := range [...][len(from)]State{
		Placed:        {Owned, Owned, Owned, Owned, Owned, Owned},
		NoRoom:        {Yielded, Yielded, Yielded, Yielded, Yielded, Yielded},
		Displaced:     {Mirror, Surplus, Counted, Counted, Counted, Counted},
		StandInNeeded: {Mirror, StandIn, StandIn, StandIn, StandIn, StandIn},
		Receipted:     {Counted, Counted, Counted, Yielded, StandIn, Owned},
		Covered:       {Mirror, Surplus, Surplus, Yielded, StandIn, Owned},
		MirrorWanted:  {Mirror, Mirror, Counted, Yielded, StandIn, Owned},
		MirrorEvicted: {Surplus, Surplus, Counted, Yielded, StandIn, Owned},
	} {
		for i, s := range from {
			if got := Next(s, Event(event)); got != want[i] {
				t.Errorf("Next(%d, %d) = %d, want %d", s, event, got, want[i])
			}
		}
	}
}

func TestOnlyOwnersClaimToBe(t *testing.T) {
	for s, want := range map[State]State{Mirror: Mirror, Surplus: Surplus, Counted: Surplus, Yielded: Yielded, StandIn: Owned, Owned: Owned} {
		if s.Claim() != want || s.Owns() != (want == Owned) {
			t.Errorf("state %d claims %d, and owns: %v", s, s.Claim(), s.Owns())
		}
	}
}
