package plan_test

import (
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/overlay/fetch/plan"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// A new client guesses that each of the root file's peers is near. Most are not, and that is no failure.
func TestFarPeersOfTheRootFileDoNotWidenAFirstSearch(t *testing.T) {
	const rtt = 40 * time.Millisecond
	w := newWorld(1)
	entries, holders := known(w.add(16, denies)), known(w.add(16, serves))
	for i := range entries {
		entries[i].RTT, holders[i].RTT = rtt, rtt
	}
	nobody := func() []plan.Peer { return nil }
	p := plan.New(plan.Goal{Sizes: sizes(), Shortlist: plan.Shortlist{Gossip: true}, Guides: nobody, Latest: nobody}, 1)
	p.AddEntries(entries)
	first := p.Step(epoch, w, w.line).Start[0]
	p.Answered(first.ID, plan.Answer{
		From: first.To, RTT: rtt, Status: wire.StatusNotHere, Shortlist: plan.Shortlist{Peers: holders, Width: 3}, Region: plan.Region{Members: holders},
	}, epoch.Add(rtt))
	asked := 0
	for at := rtt; at < 2*rtt; at += time.Millisecond { // until the holders' answers are due
		for _, c := range p.Step(epoch.Add(at), w, w.line).Start {
			if c.To.ID >= holders[0].ID && !c.Referral {
				asked++
			}
		}
	}
	if asked != 3 {
		t.Errorf("%d holders were asked", asked)
	}
}
