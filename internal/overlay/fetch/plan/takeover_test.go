package plan_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/overlay/fetch/plan"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// nothingYet is an item of so many parts, of which none has come.
type nothingYet int

func (n nothingYet) End() int   { return int(n) }
func (nothingYet) Next() int    { return 0 }
func (nothingYet) Has(int) bool { return false }

func planFor(holders []*node, sizes []int) *plan.Planner {
	nobody := func() []plan.Peer { return nil }
	return plan.New(plan.Goal{
		Sizes: sizes, Exists: true, Shortlist: plan.Shortlist{Peers: known(holders), Width: len(holders)},
		Guides: nobody, Latest: nobody, Region: func() plan.Region { return plan.Region{} },
	}, 1)
}

func TestADripIsTakenOverWholeAndASlowLineInPart(t *testing.T) {
	const parts, partSize, ms = 100, 2000, time.Millisecond
	offer := wire.Offer{Speed: 1_250_000, Sizes: slices.Repeat([]int{partSize}, parts)}
	// The first holder has all the parts in hand. The other offers them 20 ms after the first piece has come.
	takeOver := func(received int, pause time.Duration) int {
		holders := newWorld(1).add(2, serves)
		holders[0].RTT, holders[1].RTT = 0, 0 // so that each is asked for an offer first
		p := planFor(holders, offer.Sizes)
		step := func(at time.Duration) []plan.Call {
			return p.Step(epoch.Add(at), nothingYet(parts), plan.Line{Down: lineSpeed}).Start
		}
		probes := step(0)
		p.Answered(probes[0].ID, plan.Answer{From: holders[0].Contact, RTT: 60 * ms, Status: wire.StatusOffer, Offer: offer}, epoch.Add(60*ms))
		read, began, now := step(60 * ms)[0], epoch.Add(120*ms), epoch.Add(140*ms)
		if read.Parts != (plan.Span{To: parts}) {
			t.Fatalf("the first read is %+v", read)
		}
		p.Answered(read.ID, plan.Answer{From: holders[0].Contact, Status: wire.StatusParts}, began)
		p.Flowed(read.ID, plan.Flow{Received: received, Total: parts * partSize, Flight: parts * partSize, First: began, Last: now.Add(-pause)})
		p.Answered(probes[1].ID, plan.Answer{From: holders[1].Contact, RTT: 100 * ms, Status: wire.StatusOffer, Offer: offer}, now)
		for _, c := range step(140 * ms) {
			if c.To == holders[1].Contact && c.Mode == plan.Firm && c.Parts.To == parts {
				return c.Parts.From
			}
		}
		return parts
	}
	if at := takeOver(1195, 20*ms); at != 0 {
		t.Errorf("a holder that has sent one piece keeps %d parts", at)
	}
	if at := takeOver(15_000, 0); at < parts/4 || at == parts {
		t.Errorf("a holder that sends at 5 Mbit/s keeps %d of %d parts", at, parts)
	}
}

func TestAHolderWhoseReadARestartEndsIsAskedAgain(t *testing.T) {
	holders := newWorld(1).add(1, serves)
	p := planFor(holders, sizes())
	step := func(at time.Duration) []plan.Call {
		return p.Step(epoch.Add(at), nothingYet(partCount), plan.Line{Down: lineSpeed}).Start
	}
	if first := step(0); len(first) != 1 || !slices.Equal(p.Restart(), []plan.CallID{first[0].ID}) {
		t.Fatalf("the first calls are %v", first)
	}
	if !slices.ContainsFunc(step(time.Second), func(c plan.Call) bool { return c.To == holders[0].Contact }) {
		t.Error("its answer is still awaited")
	}
}

func TestARestartGoesBackToTheHolderThatLed(t *testing.T) {
	holders := newWorld(1).add(2, serves)
	holders[0].RTT, holders[1].RTT = 0, 0 // so that each is asked for an offer first
	p, offer := planFor(holders, sizes()), wire.Offer{Speed: 1_250_000, Sizes: sizes()}
	now := epoch
	step := func() []plan.Call { return p.Step(now, nothingYet(partCount), plan.Line{Down: lineSpeed}).Start }
	probes := step()
	now = now.Add(40 * time.Millisecond)
	p.Answered(probes[0].ID, plan.Answer{From: holders[0].Contact, RTT: 40 * time.Millisecond, Status: wire.StatusOffer, Offer: offer}, now)
	read := step()[0]
	now = now.Add(40 * time.Millisecond)
	p.Answered(probes[1].ID, plan.Answer{From: holders[1].Contact, RTT: 80 * time.Millisecond, Status: wire.StatusOffer, Offer: offer}, now)
	p.Answered(read.ID, plan.Answer{From: holders[0].Contact, Status: wire.StatusParts}, now)
	p.Flowed(read.ID, plan.Flow{Received: 50_000, Total: partCount * partSize, First: now, Last: now})
	now = now.Add(time.Second) // a pause, for which it is written off
	step()
	p.Led(read.ID)
	p.Restart()
	if next := step(); len(next) == 0 || next[0].To != holders[0].Contact || next[0].Mode != plan.Firm {
		t.Errorf("the next calls are %+v", next)
	}
}

// Its part was kept from an earlier fetch.
func TestALiarThatWasNeverAskedIsNotAsked(t *testing.T) {
	holders := newWorld(1).add(2, serves)
	p := planFor(holders[:1], sizes())
	p.Lied(holders[1].Addr)
	p.AddBeyond(known(holders[1:]))
	for _, c := range p.Step(epoch, nothingYet(partCount), plan.Line{Down: lineSpeed}).Start {
		if c.To.Addr == holders[1].Addr {
			t.Errorf("it is sent %+v", c)
		}
	}
}
