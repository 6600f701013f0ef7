package plan_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/overlay/fetch/plan"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

const nearRTT, farRTT = 70 * time.Millisecond, 180 * time.Millisecond

func (w *world) owners(n int, does behaviour, rtt time.Duration) []*node {
	owners := w.add(n, does)
	for _, o := range owners {
		o.rtt, o.RTT, o.speed, o.Owner, o.Proved = rtt, rtt, lineSpeed, true, true
	}
	return owners
}

func TestAPushThatDoesNotComeCostsNoRoundTripOfItsOwn(t *testing.T) {
	for _, does := range []behaviour{denies, dead, stalls} {
		w := newWorld(1)
		pusher := w.owners(1, does, farRTT)
		w.region(pusher, w.owners(7, serves, farRTT))
		w.exists, w.pusher = true, pusher[0]
		if got, took := w.fetch(); !got || took >= farRTT*3/2 {
			t.Errorf("where the pusher %v: got %t after %v, in calls %v", does, got, took, w.log)
		}
	}
}

func TestASiteThatHasJustFailedIsNotWaitedForAgain(t *testing.T) {
	w := newWorld(1)
	w.region(w.owners(2, dead, nearRTT), w.owners(6, serves, farRTT))
	w.exists, w.failedWithin = true, nearRTT*3/2
	if got, took := w.fetch(); !got || took >= nearRTT+farRTT {
		t.Errorf("got %t after %v, in calls %v", got, took, w.log)
	}
}

func TestNoFarHolderIsCountedOnForMoreThanAFlight(t *testing.T) {
	w := newWorld(1)
	owners := w.owners(8, serves, farRTT)
	const size = transport.FirstFlight * 9 / 10 / partCount // with code that the guess leaves out, they will not fit
	p := plan.New(plan.Goal{Sizes: slices.Repeat([]int{size}, partCount), Exists: true, Shortlist: plan.Shortlist{Peers: known(owners), Width: 3}}, 1)
	p.Pushed(owners[0].ID, 0)
	calls := p.Step(epoch, w, plan.Line{}).Start
	if !slices.ContainsFunc(calls, func(c plan.Call) bool {
		return c.Mode == plan.Eager && !c.Pushed && c.Parts.From > 0 && c.Parts.From <= partCount*3/4
	}) {
		t.Errorf("nobody else is asked for the last quarter: %v", calls)
	}
}
