package plan

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyAReadThatHadItsChanceMarksItsSenderAsSlow(t *testing.T) {
	now := time.Unix(1e9, 0)
	for name, loser := range map[string]struct {
		flow  Flow
		shown int
	}{
		"not begun":  {Flow{}, 0},
		"just begun": {Flow{Received: 3000, First: now.Add(-interval / 10)}, 0},
		"held back":  {Flow{Received: 3000, First: now.Add(-2 * interval), Held: true}, 0},
		"slow":       {Flow{Received: 3000, First: now.Add(-2 * interval)}, 6000},
	} {
		p := &Planner{goal: Goal{Sizes: []int{1 << 20}}, now: now, line: Line{}.share(), bottleneck: bottleneck{full: true}}
		read := func(id CallID, flow Flow, peak int) *call {
			all := Span{0, 1}
			return &call{Call: Call{ID: id, Parts: all}, peer: &peer{standing: holds}, wanted: all, begun: flow.Received > 0, flow: flow, peak: peak}
		}
		lost := read(2, loser.flow, 2*loser.flow.Received)
		p.calls = []*call{read(1, Flow{Received: 60_000, First: now.Add(-2 * interval), Last: now}, 60_000), lost}
		if p.endRaces(); !slices.Equal(p.out.Stop, []CallID{lost.ID}) || lost.peer.shown != loser.shown {
			t.Errorf("%s: calls %v are stopped, and its sender is taken to send %d bytes a second", name, p.out.Stop, lost.peer.shown)
		}
	}
}
