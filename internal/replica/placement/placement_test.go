package placement

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/larchain/tracewell/internal/proof/item"
)

func TestSizeRisesAtOnceAndFallsSlowly(t *testing.T) {
	var size Size
	for _, step := range []struct {
		at         time.Duration
		seen, want int
	}{{0, 10, 10}, {time.Second, 1000, 1000}, {time.Minute, 100, 994}, {2 * time.Hour, 100, 500}, {9 * time.Hour, 100, 100}} {
		if got := size.Observe(step.seen, step.at); got != step.want {
			t.Errorf("at %v: %d, want %d", step.at, got, step.want)
		}
	}
}

func TestAMinorityCannotMoveTheMedian(t *testing.T) {
	if got := Median([]int{1 << 30, 100, 0, 100, 100, 1 << 30, 100, 0}); got != 100 {
		t.Errorf("median = %d", got)
	}
}

func TestFitYieldsTheWeakestDutyAndThenTheFarthest(t *testing.T) {
	needs := []Need{
		{Shard: 1, Duty: InRegion, Taken: true, Distance: 1, Size: 300},
		{Shard: 2, Duty: Chosen, Taken: true, Distance: 9, Size: 300},
		{Shard: 3, Duty: Chosen, Taken: true, Distance: 5, Size: 300},
		{Shard: 4, Duty: Chosen, Distance: 2, Copies: 7, Size: 300},
		{Shard: 5, Duty: Chosen, Distance: 8, Copies: 1, Size: 300},
	}
	for room, want := range map[int64][]item.Shard{400: {3}, 700: {3, 2}, 1100: {3, 2, 5}, 1400: {3, 2, 5, 4}, 1800: {3, 2, 5, 4, 1}} {
		kept, _ := Fit(needs, room, 1000, 0)
		if !slices.EqualFunc(kept, want, func(n Need, s item.Shard) bool { return n.Shard == s }) {
			t.Errorf("with %d bytes it keeps %v, want %v", room, kept, want)
		}
	}
}

// What fits stays within the room; taking it changes nothing in the next plan;
// and a peer takes a shard of the size that it offers, but none larger.
func TestFitIsStable(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const capacity = 10_000
		room := rapid.Int64Range(0, capacity).Draw(t, "room")
		needs := make([]Need, rapid.IntRange(0, 20).Draw(t, "needs"))
		for i := range needs {
			needs[i] = Need{
				Shard: item.Shard(i), Duty: Chosen, Taken: rapid.Bool().Draw(t, "taken"),
				Distance: uint64(i), Size: rapid.Int64Range(1, 3000).Draw(t, "size"),
			}
		}
		kept, spare := Fit(needs, room, capacity, 0)
		var used int64
		for i := range needs {
			if needs[i].Taken = slices.ContainsFunc(kept, func(n Need) bool { return n.Shard == needs[i].Shard }); needs[i].Taken {
				used += needs[i].Size
			}
		}
		if used > room {
			t.Fatalf("kept %d bytes in %d", used, room)
		}
		if again, _ := Fit(needs, room, capacity, 0); len(again) != len(kept) {
			t.Fatalf("kept %d, and then %d", len(kept), len(again))
		}
		if more, _ := Fit(append(needs, Need{Duty: Chosen, Size: spare}), room, capacity, 0); spare > 0 && len(more) != len(kept)+1 {
			t.Fatalf("a shard of the spare %d bytes was not taken", spare)
		}
		if more, _ := Fit(append(needs, Need{Duty: Chosen, Distance: 99, Size: spare + 1}), room, capacity, 0); len(more) > len(kept) {
			t.Fatalf("a shard of over the spare %d bytes was taken", spare)
		}
	})
}

func TestOnlySpareCopiesLeaveTheRoomThatIsReserved(t *testing.T) {
	needs := []Need{{Shard: 1, Duty: Chosen, Taken: true, Size: 300}, {Shard: 2, Duty: InRegion, Taken: true, Size: 300}}
	for reserved, want := range map[int64]int{0: 2, 400: 2, 401: 1, 1000: 1} {
		if kept, _ := Fit(needs, 1000, 1000, reserved); len(kept) != want || kept[0].Duty != Chosen {
			t.Errorf("with %d bytes reserved it keeps %v", reserved, kept)
		}
	}
}
