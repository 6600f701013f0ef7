package bridge

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/placement"
)

// All lots belong on the same eight peers, beyond an empty radius. They take 8 s over a batch, as any other would.
func TestOnlyBundlesThatWouldWaitLongForFewPeersAreSpread(t *testing.T) {
	const peers, gap, empty = 200, math.MaxUint64 / 200, 10
	place := func(key item.Key, lots int) (stored time.Duration, farthest int) {
		m := newModel(1)
		m.uplink = maxSlack
		for i := range peers - empty {
			m.addPeer(uint64(i+empty)*gap+gap/2, i, conduct{signed, passed, 8 * time.Second})
		}
		for range lots {
			m.lots = append(m.lots, &lot{records: []*item.Record{{Key: key}}, size: 500_000, priority: backfill})
		}
		m.onSettled = func(l *lot) {
			signers := slices.DeleteFunc(slices.Clone(l.placings), func(at placing) bool { return at.stage != sound })
			near := 0
			for _, at := range signers {
				rank := int(at.peer.ID/gap) + 1 - empty
				if farthest = max(farthest, rank); rank <= item.Copies {
					near++
				}
			}
			if l.spread && near != item.Copies {
				t.Fatalf("%d of a lot's eight peers have it", near)
			}
		}
		return m.run(t, peers).stored, farthest
	}
	_, few := place(item.BundleKey(1), 60)
	slow, locators := place(item.LocatorKey([32]byte{}), 600)
	fast, bundles := place(item.BundleKey(1), 600)
	t.Logf("locators took %v on %d peers, and bundles %v on %d; a few bundles went to %d", slow, locators, fast, bundles, few)
	if max(few, locators) > 2*item.Copies || bundles != spreadHosts || fast > 2*slow/3+spreadEvery/2 { // a few stand in at first, and it takes a second look
		t.Fail()
	}
}

// In amongFastLiars, the hosts that lie keep nothing, pass their spot checks, and sign eight times as fast as the rest.
func amongFastLiars(peers int, lies func(rank int) bool) (m *model, onlyLiars func(*lot) bool) {
	const empty = 10
	gap := math.MaxUint64 / uint64(peers)
	m = newModel(1)
	m.uplink = maxSlack
	for i := range peers - empty {
		c := conduct{signed, passed, 8 * time.Second}
		if lies(i) {
			c.takes = time.Second
		}
		m.addPeer(uint64(i+empty)*gap+gap/2, i, c)
	}
	for range 600 {
		m.lots = append(m.lots, &lot{records: []*item.Record{{Key: item.BundleKey(1)}}, size: 500_000, priority: backfill})
	}
	return m, func(l *lot) bool {
		return !slices.ContainsFunc(l.placings, func(at placing) bool { return at.stage == sound && m.conducts[at.peer.ID].takes > time.Second })
	}
}

func TestAFifthOfFastLiarsMakeNoSpreadQuorum(t *testing.T) {
	const peers = 200
	m, onlyLiars := amongFastLiars(peers, func(rank int) bool { return rank%5 == 0 })
	spread := 0
	m.onStored = func(l *lot) {
		if l.spread {
			spread++
		}
		if onlyLiars(l) {
			t.Fatal("a bundle is stored on liars alone")
		}
	}
	if r := m.run(t, peers); spread == 0 {
		t.Errorf("no bundle was spread in %v", r.stored)
	}
}

func TestAnOutageLowersNoSpreadQuorum(t *testing.T) {
	const peers = 200
	m, _ := amongFastLiars(peers, func(rank int) bool { return rank%5 == 0 })
	m.outage = [2]time.Duration{200 * time.Second, 240 * time.Second}
	m.onStored = func(l *lot) {
		if l.lacksSpreadQuorum(l.counts) {
			t.Fatalf("a spread bundle is stored on %d hosts", l.holders())
		}
	}
	if r := m.run(t, peers); r.stored < m.outage[1] {
		t.Errorf("all was stored after %v, before the outage ended", r.stored)
	}
}

// Under ten of 16 hosts work, and the bundles' own are the others.
func TestASpreadBundleIsStoredOnceNoWorkingHostIsLeft(t *testing.T) {
	const peers = 16
	for working := item.Quorum; working < spreadQuorum; working++ {
		for _, c := range append(slices.Clip(misconducts), conduct{signed, passed, 10 * time.Minute}) {
			m := newModel(1)
			for i := range peers {
				if i == peers-working {
					c = honestly
				}
				m.addPeer(uint64(i)<<60+1, i, c)
			}
			for range 4 {
				m.lots = append(m.lots, &lot{records: []*item.Record{{Key: item.BundleKey(1)}}, size: 500_000, priority: backfill, spread: true, own: 1 << 63})
			}
			if r := m.run(t, peers); r.stored > 2*placement.BridgeWait { // a busy peer is given one
				t.Errorf("%d hosts that work took %v", working, r.stored)
			}
		}
	}
}

func TestABridgeAwaitsAnHonestCopyOfWhatOnlyLiarsHaveSignedFor(t *testing.T) {
	const peers = 200
	m, onlyLiars := amongFastLiars(peers, func(rank int) bool { return rank%5 == 0 || rank > 17 && rank < spreadHosts }) // ten of them
	var (
		exposed int
		mayEnd  time.Duration
	)
	m.onStored = func(l *lot) {
		if onlyLiars(l) {
			exposed++
		}
	}
	m.onRound = func(pl *planner, since time.Duration) {
		if mayEnd == 0 && pl.unstored[backfill] == 0 && !pl.awaitsOwnQuorums() {
			if mayEnd = since; slices.ContainsFunc(m.lots, onlyLiars) {
				t.Error("the bridge may end while only liars have a bundle")
			}
		}
	}
	r := m.run(t, peers)
	t.Logf("%d bundles were stored on liars alone; all were stored in %v, on their own hosts in %v, and settled in %v", exposed, r.stored, mayEnd, r.settled)
	if exposed == 0 || mayEnd == 0 || mayEnd > 2*r.settled/3 { // their own hosts share the first five copies
		t.Fail()
	}
}
