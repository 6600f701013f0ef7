package plan_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/overlay/fetch/plan"
)

const seeds = 20

func TestAHealthyFetchAsksThreePeersAndTakesOneRoundTrip(t *testing.T) {
	for seed := range uint64(seeds) {
		w := newWorld(seed)
		w.region(w.add(11, serves))
		got, took := w.fetch()
		// The slowest peer sends the whole item in 80 ms.
		if limit := w.shortlist[0].rtt + 81*time.Millisecond; !got || took > limit || len(w.log) > 4 {
			t.Errorf("seed %d: got %t after %v, of %v at most, in calls %v", seed, got, took, limit, w.log)
		}
	}
}

func TestAFarHolderIsReadWithoutWaitingForItsOffer(t *testing.T) {
	const near, far = 40 * time.Millisecond, 150 * time.Millisecond
	for _, does := range []behaviour{denies, dead, stalls, drips} {
		w := newWorld(1)
		holders := slices.Concat(w.add(1, does), w.add(10, serves))
		for _, n := range holders {
			n.rtt, n.RTT, n.speed = far, far, lineSpeed
		}
		holders[0].rtt, holders[0].RTT = near, near
		w.region(holders)
		w.exists = true
		if got, took := w.fetch(); !got || took >= 2*far {
			t.Errorf("where the near one %v: got %t after %v, in calls %v", does, got, took, w.log)
		}
	}
}

func TestAFarHolderIsReadUnseenOnceAllNearOnesAreSilent(t *testing.T) {
	const near, far = 70 * time.Millisecond, 180 * time.Millisecond
	w := newWorld(1)
	holders := slices.Concat(w.add(3, dead), w.add(8, serves))
	for i, n := range holders {
		if n.rtt, n.speed = far, lineSpeed; i < 3 {
			n.rtt = near
		}
		n.RTT = n.rtt
	}
	w.region(holders)
	w.exists = true
	if got, took := w.fetch(); !got || took >= 2*near+far {
		t.Errorf("got %t after %v, in calls %v", got, took, w.log)
	}
}

func TestFalseMirrorsCostOneNearRoundTripHoweverManyTheyAre(t *testing.T) {
	const near, far = 70 * time.Millisecond, 180 * time.Millisecond
	w := newWorld(1)
	holders := slices.Concat(w.add(4, stalls), w.add(7, serves))
	for i, n := range holders {
		if n.rtt, n.speed, n.Owner = far, lineSpeed, i >= 4; !n.Owner {
			n.rtt = near
		}
		n.RTT = n.rtt
	}
	w.region(holders)
	w.exists = true
	if got, took := w.fetch(); !got || took >= 2*near+far {
		t.Errorf("got %t after %v, in calls %v", got, took, w.log)
	}
}

func TestHoldersThatAreAllBusyAreNotReadInTurn(t *testing.T) {
	for seed := range uint64(seeds) {
		w := newWorld(seed)
		w.region(w.add(11, refuses))
		for _, n := range slices.Concat(w.guides, w.keepers) {
			n.does = refuses
		}
		w.exists = true
		if w.fetch(); w.reads > 6 {
			t.Errorf("seed %d: %d of 11 holders were asked for parts", seed, w.reads)
		}
	}
}

func TestAReadWaitsItsTurnWhereEveryHolderIsBusy(t *testing.T) {
	for seed := range uint64(seeds) {
		w := newWorld(seed)
		w.region(w.add(6, queues), w.add(2, refuses), w.add(8, denies))
		w.exists = true
		if got, took := w.fetch(); !got || took > 2*time.Second || w.partsSent > 3*partCount {
			t.Errorf("seed %d: got %t after %v, with %d parts sent", seed, got, took, w.partsSent)
		}
	}
}

func TestNoReadWaitsForAHotItem(t *testing.T) {
	for seed := range uint64(seeds) {
		w := newWorld(seed)
		holders, caches := w.add(6, refuses), w.add(2, refuses)
		for _, n := range holders {
			n.caches = caches
		}
		w.region(holders, w.add(10, denies))
		w.exists = true
		w.fetch()
		for _, n := range slices.Concat(holders, caches) {
			if n.waitedFor || n.asked < 2 {
				t.Fatalf("seed %d: %v was asked %d times; by a read that would wait: %t", seed, n.Addr, n.asked, n.waitedFor)
			}
		}
	}
}

func TestNoSybilClusterHidesALastCopy(t *testing.T) {
	for does := denies; does <= lies; does++ {
		for seed := range uint64(5) {
			for _, exists := range []bool{false, true} {
				w := newWorld(seed)
				w.region(w.add(300, does), w.add(1, serves), w.add(15, denies))
				w.exists = exists
				if got, took := w.fetch(); !got {
					t.Errorf("a crowd that %v, seed %d: nothing came in %v and %d calls", does, seed, took, len(w.log))
				}
			}
		}
	}
}

func TestPointersLeadPastAKeepersInventions(t *testing.T) {
	for seed := range uint64(seeds) {
		w := newWorld(seed)
		w.region(w.add(16, denies))
		w.keepers[0].pointers = w.add(1000, dead)
		w.keepers[7].pointers = slices.Concat(w.add(20, dead), w.add(1, serves))
		if got, took := w.fetch(); !got || took > 3*time.Second {
			t.Errorf("seed %d: got %t after %v", seed, got, took)
		}
	}
}

func TestAnItemIsAbsentOnlyOnceMostHaveDeniedIt(t *testing.T) {
	for name, c := range map[string]struct {
		deadMembers, deadKeepers int
		verdict                  plan.Verdict
	}{
		"a few are dead":          {2, 2, plan.NotFound},
		"most of the nearest are": {6, 0, plan.Unavailable},
		"most of the keepers are": {0, 7, plan.Unavailable},
	} {
		for seed := range uint64(seeds) {
			w := newWorld(seed)
			w.region(w.add(c.deadMembers, dead), w.add(16-c.deadMembers, denies))
			for _, k := range w.keepers[:c.deadKeepers] {
				k.does = dead
			}
			_, took := w.fetch()
			if v := w.planner.Verdict(); v != c.verdict || (took < 3*time.Second) != (v == plan.NotFound) {
				t.Errorf("%s, seed %d: verdict %d after %v", name, seed, v, took)
			}
			if asked, _ := w.planner.Tally(); asked < 16+12 || len(w.log) > 40 && c.verdict == plan.NotFound {
				t.Errorf("%s, seed %d: %d peers were asked, in %d calls", name, seed, asked, len(w.log))
			}
		}
	}
}

// One peer's answer comes a second late, as after a lost packet. That says little of how long the silent ones may need.
func TestOneLateAnswerDoesNotPutOffARefusalFourfold(t *testing.T) {
	for seed := range uint64(seeds) {
		w := newWorld(seed)
		deniers := w.add(14, denies)
		w.region(w.add(2, dead), deniers)
		w.keepers[0].does, deniers[0].rtt = dead, 1200*time.Millisecond
		if _, took := w.fetch(); w.planner.Verdict() != plan.NotFound || took > 4*time.Second {
			t.Errorf("seed %d: verdict %d after %v", seed, w.planner.Verdict(), took)
		}
	}
}

// Guides that have just started, or are on the same side of a partition, name only the peers that they can reach.
func TestGuidesCannotStrikeTheSilentFromAFreshTable(t *testing.T) {
	for fresh, want := range map[bool]plan.Verdict{true: plan.Unavailable, false: plan.NotFound} {
		for seed := range uint64(seeds) {
			w := newWorld(seed)
			w.region(w.add(11, dead), w.add(12, denies))
			w.forgotten, w.fresh = true, fresh
			if _, took := w.fetch(); w.planner.Verdict() != want {
				t.Errorf("fresh %t, seed %d: verdict %d after %v", fresh, seed, w.planner.Verdict(), took)
			}
		}
	}
}

func TestOnlyPeersThatHaveCaughtUpCanDeny(t *testing.T) {
	for unsure, want := range map[time.Duration]plan.Verdict{deadline: plan.Unavailable, 2 * time.Second: plan.NotFound} {
		for seed := range uint64(seeds) {
			w := newWorld(seed)
			w.region(w.add(16, denies))
			w.unsure = unsure
			if _, took := w.fetch(); w.planner.Verdict() != want || took < unsure || took > unsure+4*time.Second {
				t.Errorf("unsure for %v, seed %d: verdict %d after %v", unsure, seed, w.planner.Verdict(), took)
			}
		}
	}
}

func TestLiesAreBlamedOnlyIfTheyLeaveNobody(t *testing.T) {
	const point uint64 = 32
	for _, c := range []struct {
		liars, oldBans, silent int
		nearer                 int // honest peers that come before the liars
		blamed                 bool
	}{
		{liars: 8, blamed: true},
		{liars: 4, blamed: true},
		{liars: 4, nearer: 8, blamed: true},
		{liars: 3, nearer: 8},
		{liars: 1},
		{liars: 3},
		{oldBans: 8, blamed: true},
		{liars: 6, silent: 2, blamed: true},
		{liars: 1, silent: 1},
		{liars: 4, silent: 4},
		{oldBans: 6, silent: 2},
	} {
		for seed := range uint64(seeds) {
			w := newWorld(seed)
			w.add(int(point)-1-len(w.nodes), denies) // so that the members are nearer than the guides
			banned := w.add(c.oldBans, dead)
			for _, n := range banned {
				n.Banned = true
			}
			w.region(banned, w.add(c.nearer, denies), w.add(c.liars, lies), w.add(c.silent, dead), w.add(16-c.oldBans-c.nearer-c.liars-c.silent, denies))
			w.point, w.exists = point, true
			if w.fetch(); (w.planner.Verdict() == plan.Invalid) != c.blamed {
				t.Errorf("%+v, seed %d: verdict %d", c, seed, w.planner.Verdict())
			}
		}
	}
}

// A peer that has never answered may be a liar's invention, though the asker's own table has it.
func TestGuidesCannotStrikeASilentPeerThatHasAnsweredBefore(t *testing.T) {
	for met, want := range map[bool]plan.Verdict{true: plan.Unavailable, false: plan.NotFound} {
		for seed := range uint64(seeds) {
			w := newWorld(seed)
			silent := w.add(11, dead)
			for _, n := range silent {
				n.Proved = met
			}
			w.region(silent, w.add(12, denies))
			w.forgotten = true
			if _, took := w.fetch(); w.planner.Verdict() != want {
				t.Errorf("met %t, seed %d: verdict %d after %v", met, seed, w.planner.Verdict(), took)
			}
		}
	}
}

func TestAHolderThatIsBehindDoesNotWaitForTheDead(t *testing.T) {
	for seed := range uint64(seeds) {
		w := newWorld(seed)
		for _, n := range w.nodes {
			n.does = dead
		}
		w.region(w.add(5, behind), w.add(20, dead))
		w.shortlist, w.exists = w.members[:11], true
		if got, took := w.fetch(); !got || took > 4*time.Second {
			t.Errorf("seed %d: got %t after %v", seed, got, took)
		}
	}
}

func TestAHolderThatIsBehindGivesWayToOneThatIsNot(t *testing.T) {
	for seed := range uint64(seeds) {
		w := newWorld(seed)
		old := w.add(3, behind)
		w.region(old, w.add(8, serves))
		w.exists = true
		if got, _ := w.fetch(); !got || slices.ContainsFunc(old, func(n *node) bool { return n.does == serves }) {
			t.Errorf("seed %d: got %t in calls %v", seed, got, w.log)
		}
	}
}

func TestADeadLineOrABusyNetworkMeetsFewCalls(t *testing.T) {
	for _, does := range []behaviour{dead, refuses} {
		w := newWorld(1)
		w.region(w.add(300, does))
		for _, n := range w.nodes {
			n.does = does
		}
		// The window makes 25 at most. The rotation adds two laps of 16, less those that the window has asked.
		if w.fetch(); len(w.log) > 48 || w.planner.Verdict() != plan.Unavailable {
			t.Errorf("where every peer %v: verdict %d after %d calls", does, w.planner.Verdict(), len(w.log))
		}
		met := 0
		for _, n := range w.nodes {
			if met += min(n.asked, 1); n.asked > 3 {
				t.Errorf("where every peer %v, one was asked %d times", does, n.asked)
			}
		}
		if met > 25 {
			t.Errorf("where every peer %v, %d were asked", does, met)
		}
	}
}

func TestAQueueThatDelaysAllHasNoPartSentMoreThanTwice(t *testing.T) {
	for seed := range uint64(2 * seeds) {
		w := newWorld(seed)
		w.region(w.add(16, serves))
		w.delay, w.exists = time.Second, seed >= seeds
		if got, _ := w.fetch(); !got || w.partsSent > 2*partCount || w.planner.Queue() < time.Second {
			t.Errorf("seed %d: got %t, with %d parts sent and a queue of %v", seed, got, w.partsSent, w.planner.Queue())
		}
	}
}

func TestAnyMixOfPeersDeliversAndASeedRepeatsIt(t *testing.T) {
	run := func(seed uint64) []string {
		w := newWorld(seed)
		members := w.add(1, serves)
		for range 30 {
			members = append(members, w.add(1, behaviour(w.random.IntN(int(lies)+1)))...)
		}
		w.random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
		w.region(members)
		if got, took := w.fetch(); !got || took > 3*time.Second {
			t.Errorf("seed %d: got %t after %v, in calls %v", seed, got, took, w.log)
		}
		return w.log
	}
	for seed := range uint64(500) {
		if first := run(seed); !slices.Equal(first, run(seed)) {
			t.Errorf("seed %d gave two different runs", seed)
		}
	}
}

func TestHoldersThatHaveAllFailedOnceAreAskedAgain(t *testing.T) {
	for seed := range uint64(300) {
		w := newWorld(seed)
		w.region(w.add(3, serves), w.add(13, denies))
		w.exists, w.breaks = true, 0.4
		if got, _ := w.fetch(); !got {
			t.Errorf("seed %d: nothing came in calls %v", seed, w.log)
		}
	}
}

func TestPeersThatKnowHardlyAnyoneEndNoSearch(t *testing.T) {
	for seed := range uint64(seeds) {
		w := newWorld(seed)
		w.region(w.add(8, serves), w.add(8, denies))
		w.restarting = 2 * time.Second
		if got, took := w.fetch(); !got {
			t.Errorf("seed %d: verdict %d after %v", seed, w.planner.Verdict(), took)
		}
	}
}
