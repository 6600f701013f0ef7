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

// firstCome is an item of two parts, of which so many have come.
type firstCome int

func (firstCome) End() int         { return 2 }
func (n firstCome) Next() int      { return int(n) }
func (n firstCome) Has(i int) bool { return i < int(n) }

func TestANeedlessReadEndsThoughItsSenderHasRefusedAnother(t *testing.T) {
	now := time.Unix(1e9, 0)
	for name, c := range map[string]struct {
		come firstCome
		act  func(*Planner)
	}{
		"its parts have come": {1, (*Planner).trim},
		"it has lost a race":  {0, (*Planner).endRaces},
	} {
		p := &Planner{goal: Goal{Sizes: []int{1 << 20, 1 << 20}}, parts: c.come, now: now, line: Line{}.share(), bottleneck: bottleneck{full: true}}
		read := func(id CallID, from standing, wanted Span, bytes int) *call {
			flow := Flow{Received: bytes, First: now.Add(-2 * interval), Last: now}
			return &call{Call: Call{ID: id, Parts: Span{0, 2}}, peer: &peer{standing: from}, wanted: wanted, begun: true, flow: flow, peak: bytes}
		}
		p.calls = []*call{read(1, holds, Span{0, 2}, 60_000), read(2, busy, Span{0, 1}, 3000)}
		if c.act(p); !slices.Equal(p.out.Stop, []CallID{2}) {
			t.Errorf("%s: calls %v are stopped", name, p.out.Stop)
		}
	}
}
