package bridge

import (
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/history"
)

// statesWhileWaiting returns what a planner says in so long, if every peer answers at once.
func (m *model) statesWhileWaiting(pressed bool, span time.Duration) (states []State) {
	pl, now := newPlanner(history.ByAddress, m.random), time.Unix(1e9, 0)
	pl.meet(newDirectory(m.contacts, len(m.contacts)), now)
	pl.add(m.lots, now)
	pl.press(backfill, pressed)
	for end := now.Add(span); now.Before(end); now = now.Add(minBackoff) {
		for _, o := range pl.take(wideBudget(4 << 20)).offers {
			c := m.conducts[o.peer.ID]
			pl.conclude(outcome{offer: o, answer: c.answer, verdict: c.verdict, held: slices.Repeat([]bool{true}, len(o.lots)), shown: bundleProof}, now)
		}
		pl.tick(now)
		states = append(states, pl.shortage().state)
	}
	return slices.Compact(states)
}

func TestThePlannerSaysWhyNothingIsStored(t *testing.T) {
	busy, isFull := conduct{answer: tooBusy}, conduct{answer: noRoom}
	for name, c := range map[string]struct {
		conducts []conduct
		perHost  int
		pressed  bool
		want     []State
	}{
		"stored lots wait":               {[]conduct{honestly, honestly, honestly, honestly, honestly, busy, busy, busy}, 1, false, []State{""}},
		"stored lots keep others out":    {[]conduct{honestly, honestly, honestly, honestly, honestly, busy, busy, busy}, 1, true, []State{"", Slow}},
		"two hosts of six are full":      {[]conduct{honestly, honestly, honestly, honestly, isFull, isFull}, 1, false, []State{"", NoRoom}},
		"room would not make five hosts": {[]conduct{honestly, honestly, isFull, isFull, isFull, isFull}, 2, false, []State{"", NoPeers}},
	} {
		m := newModel(1)
		for i, conduct := range c.conducts {
			m.addPeer(m.random.Uint64(), i/c.perHost, conduct)
		}
		m.addLot(0, backfill)
		if got := m.statesWhileWaiting(c.pressed, 2*slowAfter); !slices.Equal(got, c.want) {
			t.Errorf("%s: it says %q, want %q", name, got, c.want)
		}
	}
}

// A lot on a slow uplink runs out of prompt peers, and then has its turn at one after another.
func TestALotThatWaitsForTheUplinkIsNotShortOfRoom(t *testing.T) {
	m := newModel(1)
	for i := range 12 {
		m.addPeer(m.random.Uint64(), i, honestly)
	}
	m.addLot(0, backfill)
	pl, now := newPlanner(history.ByAddress, m.random), time.Unix(1e9, 0)
	pl.meet(newDirectory(m.contacts, len(m.contacts)), now)
	for _, p := range pl.listing[:5] {
		p.standing = full
	}
	pl.add(m.lots, now)
	if pl.starved = m.lots; pl.shortage().state != "" {
		t.Errorf("with seven hosts that have room, it says %+v", pl.shortage())
	}
}
