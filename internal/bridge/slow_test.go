package bridge

import (
	"math"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// withSlowPeers returns a model of five prompt peers, and two that take so long over any offer.
func withSlowPeers(takes time.Duration, pr priority) *model {
	m := newModel(1)
	for i := range item.Quorum + 2 {
		c := honestly
		if i >= item.Quorum {
			c.takes = takes
		}
		m.addPeer(m.random.Uint64(), i, c)
	}
	for range 60 {
		m.addLot(m.random.Uint64(), pr)
	}
	return m
}

func TestALotIsNotSettledWithoutSlowPeersThatNobodyCanStandInFor(t *testing.T) {
	for _, takes := range []time.Duration{20 * time.Second, time.Minute, 4 * time.Minute} {
		for pr := range priorities {
			m := withSlowPeers(takes, pr)
			r, fewest := m.run(t, len(m.contacts)), len(m.contacts)
			for _, l := range m.lots {
				fewest = min(fewest, l.holders())
			}
			if fewest < len(m.contacts) || r.stored > 30*time.Second {
				t.Errorf("priority %d, %v for an offer: all were stored in %v, and one was settled on %d hosts", pr, takes, r.stored, fewest)
			}
		}
	}
}

func TestSlowPeersKeepNoNewBlockWaitingForMemory(t *testing.T) {
	m := withSlowPeers(4*time.Minute, urgent)
	m.pressed[urgent] = true
	if r := m.run(t, len(m.contacts)); r.settled > r.stored+2*grace {
		t.Errorf("%+v", r)
	}
}

// On a full uplink every peer is long over a large block, and fails to fetch some small ones meanwhile.
func TestPeersThatMissedABlockBehindALongOneAreOfferedTheNext(t *testing.T) {
	for _, misses := range []int{1, 3} {
		m := newModel(1)
		for i := range item.Copies {
			m.addPeer(m.random.Uint64(), i, honestly)
		}
		m.addLot(0, backfill)
		m.addLot(0, urgent)
		long, small := m.lots[0], m.lots[1]
		long.size, small.direct = 2_400_000, true
		pl, began, missed := newPlanner(history.ByAddress, m.random), time.Unix(1e9, 0), map[*peer]int{}
		pl.meet(newDirectory(m.contacts, item.Copies), began)
		for since := time.Duration(0); since < 3*time.Minute; since += minBackoff {
			now := began.Add(since)
			if l := map[time.Duration]*lot{0: long, time.Minute: small}[since]; l != nil {
				pl.add([]*lot{l}, now)
			}
			for _, o := range pl.take(wideBudget(4 << 20)).offers {
				if o.priority == backfill {
					continue
				}
				out := outcome{offer: o, held: []bool{true}, verdict: passed, shown: bundleProof}
				if missed[o.peer]++; missed[o.peer] <= misses {
					out = outcome{offer: o, answer: silent}
				}
				pl.conclude(out, now)
			}
			pl.tick(now)
		}
		if state := pl.shortage().state; !small.stored || state != Slow {
			t.Errorf("after %d misses, the small block is stored: %v; the state is %q", misses, small.stored, state)
		}
	}
}

func TestPeersWhoseTrialsWaitForTheUplinkAreNotCalledAbsent(t *testing.T) {
	m := newModel(1)
	for i := range item.Copies {
		m.addPeer(m.random.Uint64(), i, honestly)
	}
	m.addLot(0, backfill)
	pl, now := newPlanner(history.ByAddress, m.random), time.Unix(1e9, 0)
	pl.meet(newDirectory(m.contacts, item.Copies), now)
	for _, p := range pl.listing {
		p.standing, p.strikes = down, 2
	}
	pl.add(m.lots, now)
	for end := now.Add(2 * slowAfter); now.Before(end); now = now.Add(minBackoff) {
		pl.take(wideBudget(0))
		pl.tick(now)
	}
	if s := pl.shortage(); s.state != Slow {
		t.Errorf("it says %+v", s)
	}
}

func TestALongBlockGoesToItsCoreFirst(t *testing.T) {
	const peers = 12
	for seed := range uint64(20) {
		m := newModel(seed)
		for i := range uint64(peers) {
			m.addPeer(i*(math.MaxUint64/peers)+1<<50, int(i), honestly)
		}
		m.addLot(0, backfill)
		l, pl, now := m.lots[0], newPlanner(history.ByAddress, m.random), time.Unix(1e9, 0)
		l.size = 2_400_000
		pl.meet(newDirectory(m.contacts, peers), now)
		for pl.add(m.lots, now); !l.stored; {
			offers := pl.take(wideBudget(1)).offers
			if len(offers) != 1 {
				t.Fatalf("seed %d: %d offers, on an uplink that has room for one", seed, len(offers))
			}
			pl.conclude(outcome{offer: offers[0], held: []bool{true}, verdict: passed, shown: bundleProof}, now)
		}
		if l.holders() != peers/2 {
			t.Errorf("seed %d: it was stored after %d copies", seed, l.holders())
		}
	}
}

// The nearest peer has stalled over its first offer, and does so again over its trial.
func TestABackfillDoesNotWaitOutAStallersTrial(t *testing.T) {
	m := newModel(1)
	for i := range item.Copies + 1 {
		m.addPeer(uint64(i)<<60, i, honestly)
	}
	m.addLot(0, backfill)
	l, pl, now := m.lots[0], newPlanner(history.ByAddress, m.random), time.Unix(1e9, 0)
	pl.meet(newDirectory(m.contacts, len(m.contacts)), now)
	staller := pl.listing[0]
	staller.standing, staller.strikes = down, 1
	pl.add(m.lots, now)
	for end := now.Add(grace); now.Before(end); now = now.Add(minBackoff) {
		for _, o := range pl.take(wideBudget(4 << 20)).offers {
			if o.peer != staller {
				pl.conclude(outcome{offer: o, held: []bool{true}, verdict: passed, shown: bundleProof}, now)
			}
		}
		pl.tick(now)
	}
	if !l.settled {
		t.Errorf("it is unsettled, on %d hosts", l.holders())
	}
}
