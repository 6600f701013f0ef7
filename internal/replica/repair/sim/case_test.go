package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/audit"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
	"github.com/larchain/tracewell/internal/replica/repair/planner"
)

// rescueTime is the longest that a last copy may wait for four more, beyond the time that its holder's line needs.
const rescueTime = 45 * time.Second

// each runs a case on several seeds, and on those that have once failed.
func each(t *testing.T, count uint64, o options, test func(*testing.T, *world), onceFailed ...uint64) {
	t.Helper()
	seeds := slices.Clone(onceFailed)
	for i := range count * *repeatFlag {
		seeds = append(seeds, *firstFlag+i)
	}
	slices.Sort(seeds)
	for _, o.seed = range slices.Compact(seeds) {
		o := o
		t.Run(fmt.Sprint(o.seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(o)
			if test(t, w); w.violation != nil {
				t.Error(w.violation)
			}
		})
	}
}

// await lets time pass until every shard has so many copies.
func (w *world) await(t *testing.T, copies int, limit time.Duration) {
	t.Helper()
	for began := w.now; w.violation == nil; {
		w.run(time.Second)
		i := slices.IndexFunc(w.shards, func(r shardRecord) bool { return r.copies < copies || r.unreachable != 0 && !w.splitOff })
		if i < 0 {
			t.Logf("%d copies after %v of %v", copies, w.now-began, limit.Round(time.Second))
			return
		} else if w.now-began >= limit {
			t.Fatalf("after %v, shard %d has %d copies, want %d%s", limit, i, w.shards[i].copies, copies, w.describe(item.Shard(i)))
		}
	}
}

// lineTime returns how long the slowest holder needs to send, once, the shards that it is left the only holder of.
func (w *world) lineTime() time.Duration { return w.lineTimeFor(1) }

// lineTimeFor covers the shards with any of some counts of copies. One that is left only on a mirror has none.
func (w *world) lineTimeFor(copies ...int) (longest time.Duration) {
	w.check()
	for _, n := range w.nodes {
		var lone int64
		for _, shard := range n.stored() {
			if n.counts(shard) && slices.Contains(copies, w.shards[shard].copies) {
				lone += w.bytes(n.has(shard))
			}
		}
		longest = max(longest, time.Duration(lone)*time.Second/time.Duration(n.speed))
	}
	return longest
}

// secondCopyTime returns how long last copies may wait for a second, on the slowest line.
func secondCopyTime(lineTime time.Duration) time.Duration {
	const underWay = holdings.PullSize / slowSpeed * time.Second // a batch that the holder took on before the deaths showed
	return underWay + lineTime + rescueTime/2
}

// sharedLineTime returns how long the busiest holders need to send every scarce shard once, if they share each by their speeds.
func (w *world) sharedLineTime() (longest time.Duration) {
	w.check()
	needs := map[*node]time.Duration{}
	for shard, r := range w.shards {
		if r.copies >= item.Quorum {
			continue
		}
		holders, speed := slices.DeleteFunc(slices.Clone(r.holders), func(n *node) bool { return !n.counts(item.Shard(shard)) }), 0
		for _, n := range holders {
			speed += n.speed
		}
		for _, n := range holders {
			needs[n] += time.Duration(w.bytes(r.published)) * time.Second / time.Duration(speed)
			longest = max(longest, needs[n])
		}
	}
	return longest
}

var (
	heavyShards = options{peers: 48, shardBits: 7, bundleSize: 500_000}
	// lateSeeds leave a few slow survivors with most of the heavy shards that are scarce.
	lateSeeds = []uint64{25, 39, 100, 105}
)

// target draws the shard whose holders are to die. A draw depends on every job so far, so
// for the usual seeds of heavyShards it is fixed, and a change to the planner meets the same fault.
func (w *world) target() item.Shard {
	fixed := map[uint64]item.Shard{1: 105, 2: 7, 3: 62, 4: 41, 25: 110, 39: 88, 100: 19, 105: 85}
	drawn := w.anyShard()
	if shard, ok := fixed[w.seed]; ok && w.bundleSize == heavyShards.bundleSize {
		return shard
	}
	return drawn
}

// The lines get time only for last copies. On the late seeds they get it for all scarce shards,
// and last copies must go first, until they are no scarcer than the rest.
func TestEveryScarceShardIsRescuedInTime(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		options
		onceFailed []uint64
	}{
		"among liars":  {options{peers: 100, shardBits: 7, bundleSize: 170_000, liars: 0.2}, nil},
		"heavy shards": {heavyShards, lateSeeds},
	} {
		t.Run(name, func(t *testing.T) {
			each(t, 4, c.options, func(t *testing.T, w *world) {
				survivor, _ := w.strand(w.target())
				for survivor == nil { // those deaths would have destroyed another shard, so there were none
					survivor, _ = w.strand(w.anyShard())
				}
				survivor.speed = 10e6 / 8
				began, limit, shared := w.now, rescueTime+w.lineTime(), w.sharedLineTime()
				w.excuseAll(w.lineTime())
				if slices.Contains(c.onceFailed, w.seed) {
					before := slices.Clone(w.shards)
					w.run(limit)
					for shard, r := range w.shards {
						if before[shard].copies == 1 && r.copies < 3 {
							t.Errorf("after %v, the last copy of shard %d has become %d%s", w.now-began, shard, r.copies, w.describe(item.Shard(shard)))
						}
					}
					limit = max(limit, rescueTime+shared)
				}
				w.await(t, item.Quorum, began+limit-w.now)
				w.await(t, item.Copies, repairTime)
			}, c.onceFailed...)
		})
	}
}

func TestASybilClusterNeverCountsAsAllEight(t *testing.T) {
	t.Parallel()
	for _, count := range []int{20, 300} {
		for name, share := range map[string]float64{"packed": 1e-4, "spread": 1} {
			t.Run(fmt.Sprint(count, " ", name), func(t *testing.T) {
				each(t, 1, options{peers: 60, shardBits: 3, bundleSize: 20_000}, func(t *testing.T, w *world) {
					const shard = 5
					w.surround(shard, count, share, honest)
					w.run(2 * time.Minute)
					survivor, _ := w.strand(shard)
					survivor.retiring = true // which the checker lets it do only on the proof of others
					w.await(t, item.Quorum, rescueTime)
					w.await(t, item.Copies, repairTime)
					if w.run(time.Minute); w.retired != 1 {
						t.Error("the survivor has not retired")
					}
				})
			})
		}
	}
}

// Peers that are replaced stay in the table for a while, so the network is remembered as larger than it is.
func TestASybilClusterDoesNotHideBehindAnOldSize(t *testing.T) {
	t.Parallel()
	each(t, 4, options{peers: 48, shardBits: 3, bundleSize: 20_000}, func(t *testing.T, w *world) {
		const shard = 2
		var visitors []*node
		for range w.peers {
			visitors = append(visitors, w.join(w.draw()))
		}
		w.run(time.Minute)
		for _, n := range visitors {
			n.die()
		}
		w.run(repairTime)
		w.surround(shard, 20, 1, honest)
		w.run(2 * time.Minute)
		w.strand(shard)
		w.await(t, item.Copies, repairTime)
	})
}

// In a small network, a Sybil cluster at the far end from a shard leaves too few hosts outside crowded shells.
func TestAFarSybilClusterThatServesNothingKeepsNobodyFromBeingAsked(t *testing.T) {
	t.Parallel()
	each(t, 4, options{peers: 16, shardBits: 3, bundleSize: 20_000}, func(t *testing.T, w *world) {
		const shard, opposite = 2, 5
		w.surround(opposite, 30, 1e-3, forget)
		w.run(2 * time.Minute)
		for _, n := range slices.Clone(w.shards[shard].holders[:4]) {
			n.die()
		}
		w.await(t, item.Copies, repairTime)
	})
}

func TestFullPeersUseUpNoPlace(t *testing.T) {
	t.Parallel()
	each(t, 2, options{peers: item.Copies, shardBits: 4, bundleSize: 20_000}, func(t *testing.T, w *world) {
		first := slices.Clone(w.nodes)
		for i := range 250 + item.Copies - 1 {
			s := w.draw()
			if i < 250 {
				s.capacity = 1
			}
			w.join(s)
		}
		w.run(20 * time.Second)
		for _, n := range first[1:] {
			n.die()
		}
		w.await(t, item.Quorum, rescueTime)
		w.await(t, item.Copies, repairTime)
	})
}

// The first holders have more shards than a summary gives, and all who have room are far from half of them.
func TestFarPeersWithRoomLearnOfAnEarlyHoldersShards(t *testing.T) {
	t.Parallel()
	each(t, 1, options{peers: item.Copies, shardBits: 10, bundleSize: 1000}, func(t *testing.T, w *world) {
		first := slices.Clone(w.nodes)
		for i := range 104 {
			s := w.draw()
			if s.id >>= 1; i%2 == 1 {
				s.id, s.capacity = s.id|1<<63, 1
			}
			w.join(s)
		}
		w.run(5 * time.Second)
		for _, n := range first[item.Quorum:] {
			n.die()
		}
		w.await(t, item.Copies, repairTime)
	})
}

// Every holder but one trickles, so they could fill all the slots of each new holder.
func TestTricklersDoNotHoldUpASlowLastHolder(t *testing.T) {
	t.Parallel()
	rescueAmongTricklers(t, audit.Allowance(0))
}

func rescueAmongTricklers(t *testing.T, perTrickler time.Duration) {
	each(t, 16, options{peers: 30, shardBits: 3, bundleSize: 170_000}, func(t *testing.T, w *world) {
		holders := slices.Clone(w.shards[0].holders)
		for _, n := range holders[1:] {
			n.behaviour = trickle
		}
		holders[0].speed = slowSpeed
		w.excuseAll(auditTime)
		for !slices.ContainsFunc(w.nodes, func(n *node) bool { return len(n.jobs) > 0 && n.notice.Counts.Behind > 0 }) {
			w.run(time.Second)
		}
		tries := time.Duration(len(holders)-1) * perTrickler
		w.await(t, item.Quorum, w.lineTime()+rescueTime+tries)
	}, 21, 40)
}

// The last holder fails audits for its speed, so the recruits that wait for it seem to have all that there is.
func TestAPullOfASlowLastCopyIsNotGivenUp(t *testing.T) {
	t.Parallel()
	each(t, 8, options{peers: 24, shardBits: 3, bundleSize: 170_000}, func(t *testing.T, w *world) {
		survivor, killed := w.strand(w.anyShard())
		for range killed {
			w.recruit()
		}
		survivor.speed = slowSpeed
		w.excuseAll(survivor.slowLineTime())
		for end := w.now + w.lineTime() + repairTime; w.now < end; {
			var pulls []*job
			for _, n := range w.nodes {
				pulls = append(pulls, slices.DeleteFunc(slices.Clone(n.jobs), func(j *job) bool { return j.flow != slowSpeed })...)
			}
			w.run(100 * time.Millisecond)
			for _, j := range pulls {
				shard := j.Job.(*planner.Sync).Claim.Shard
				if j.ended && j.flow != 0 && w.shards[shard].copies == 1 && j.n.notice.Standing(shard).State != custody.Owned {
					t.Fatalf("at %v, %v gave shard %d up while its last copy was coming", w.now, j.n, shard)
				}
			}
		}
		w.await(t, item.Quorum, 0)
	})
}

func TestAPeerWhoseDiskRefusesStopsPullingAndLosesItsPlace(t *testing.T) {
	t.Parallel()
	each(t, 2, options{peers: 20, shardBits: 4, bundleSize: 170_000}, func(t *testing.T, w *world) {
		faulty := w.nodes[0]
		faulty.faulty = true
		whole := faulty.notice.Counts.Shards
		for _, n := range slices.Clone(w.nodes[1:5]) {
			n.die()
		}
		w.await(t, item.Copies, 2*time.Minute)
		if got := faulty.notice.Counts.Shards; got != whole {
			t.Errorf("it owns %d shards, and had %d whole ones", got, whole)
		}
	})
}

// Every holder of a shard leaves at once, and none may count another.
func TestPeersThatLeaveTogetherDoNotCountEachOther(t *testing.T) {
	t.Parallel()
	each(t, 4, options{peers: 32, shardBits: 3, bundleSize: 20_000}, func(t *testing.T, w *world) {
		leavers := slices.Clone(w.shards[0].holders)
		for _, n := range leavers {
			n.retiring = true
			n.planSoon(w.between(0, time.Second))
		}
		if w.run(3 * time.Minute); w.retired != len(leavers) {
			t.Errorf("%d of %d have retired", w.retired, len(leavers))
		}
		w.await(t, item.Copies, 0)
	})
}

// The other holders have passed their audits, and all but the nearest stop serving just as the proof begins.
func TestNothingIsHandedToTurncoats(t *testing.T) {
	t.Parallel()
	each(t, 2, options{peers: 24, shardBits: 1, bundleSize: 20_000}, func(t *testing.T, w *world) {
		holders := slices.Clone(w.shards[0].holders)
		holders[0].retiring = true
		holders[0].planSoon(0)
		for w.violation == nil && !slices.ContainsFunc(holders[0].jobs, func(j *job) bool { _, proves := j.Job.(*planner.Proof); return proves }) {
			w.run(10 * time.Millisecond)
		}
		for _, n := range holders[2:] {
			n.behaviour = forget
		}
		w.excuseAll(auditTime)
		if w.run(10 * time.Minute); w.retired != 1 {
			t.Error("it has not retired, once others had the shard")
		}
	})
}

func TestTheSmallSideOfAPartitionMakesTwoCopiesThenFiveAndThenAll(t *testing.T) {
	t.Parallel()
	each(t, 2, options{peers: 100, shardBits: 6, bundleSize: 20_000}, func(t *testing.T, w *world) {
		w.partition(1, time.Hour)
		for _, n := range w.nodes[:15] { // The checker counts this side. A draw could leave it under eight hosts.
			n.apart = false
		}
		w.check()
		before := slices.Clone(w.shards)
		for _, stage := range []struct {
			lasts time.Duration
			most  int
		}{{30 * time.Second, 3}, {30 * time.Second, item.Quorum + 1}, {40 * time.Second, item.Quorum + 2}} {
			w.run(stage.lasts)
			copies, most := 0, 0
			for i, r := range w.shards {
				if r.unreachable == 0 {
					copies, most = copies+r.copies, most+max(stage.most, before[i].copies)
				}
			}
			if copies > most {
				t.Errorf("at %v, %d copies, want %d at most", w.now, copies, most)
			}
		}
		w.await(t, item.Copies, repairTime)
	})
}

func TestASettledNetworkOnlyAudits(t *testing.T) {
	t.Parallel()
	each(t, 1, options{peers: 40, shardBits: 5, bundleSize: 20_000}, func(t *testing.T, w *world) {
		for range 3600 {
			w.run(time.Second)
			for _, n := range w.nodes {
				for _, j := range n.jobs {
					if _, ok := j.Job.(*planner.Audit); !ok {
						t.Fatalf("%v runs a %T", n, j.Job)
					}
				}
			}
		}
	})
}

func TestThousandsOfPeersLoseAFifth(t *testing.T) {
	t.Parallel()
	each(t, 1, options{peers: *peersFlag, shardBits: 10, bundleSize: 170_000, liars: 0.2, tight: 0.1, loss: 0.002}, func(t *testing.T, w *world) {
		w.churn(time.Hour)
		for range w.peers / 5 {
			w.any().die()
		}
		w.run(repairTime + time.Second)
		t.Logf("back to 5 copies: %s; to 8: %s", spread(w.rescues), spread(w.repairs))
	})
}

func (w *world) owners(shard item.Shard) []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.standing(shard).State != custody.Owned })
}

// The surplus lacks the newest block. So does one owner, whose disk takes no more.
func TestStaleSurplusDoesNotMakeAPartPassForWhole(t *testing.T) {
	t.Parallel()
	each(t, 4, options{peers: 30, shardBits: 2, bundleSize: 20_000}, func(t *testing.T, w *world) {
		const shard = 1
		for _, c := range closest(nil, w.table, w.shardBits.Point(shard), 0, w.peers) {
			w.byID[c.ID].set(shard, firstItems)
		}
		w.run(repairTime)
		owners := w.owners(shard)
		for _, n := range owners[item.Copies-1:] {
			n.faulty = true
		}
		for _, n := range owners[:item.Copies-1] {
			n.store(shard, oldItem, true)
		}
		w.shards[shard].published |= oldItem
		w.disturb(shard, 0)
		w.await(t, item.Copies, repairTime)
	})
}

// A fifth of the peers lie, and one honest holder of a shard is left, on the slowest line.
func TestASlowLastHolderSendsEachItemOnce(t *testing.T) {
	t.Parallel()
	each(t, 8, options{peers: 24, shardBits: 3, bundleSize: 170_000, liars: 0.2}, func(t *testing.T, w *world) {
		survivor, killed := w.strand(w.anyShard())
		for survivor == nil {
			survivor, killed = w.strand(w.anyShard())
		}
		for range killed {
			w.recruit()
		}
		survivor.speed = slowSpeed
		w.excuseAll(survivor.slowLineTime())
		w.await(t, 2, secondCopyTime(w.lineTime()))
	}, 26, 64)
}

// Squatters hold other shards soundly, and always seem to be copying something.
func TestRecruitsThatCopyNothingDoNotHoldUpARescue(t *testing.T) {
	t.Parallel()
	for _, squatters := range []int{4, 7} {
		t.Run(fmt.Sprint(squatters), func(t *testing.T) {
			each(t, 16, options{peers: 100, shardBits: 5, bundleSize: 170_000}, func(t *testing.T, w *world) {
				shard := w.anyShard()
				w.strand(shard)
				for _, c := range closest(nil, w.table, w.shardBits.Point(shard), 0, w.peers) {
					if n := w.byID[c.ID]; n.up && n.has(shard) == 0 && len(n.shards) > 0 && len(w.squatters()) < squatters {
						n.behaviour = squat
						w.backfill(n.shards[0], []*node{n}, laterBlocks, 5*time.Second, time.Second)
					}
				}
				w.excuseAll(auditTime)
				w.await(t, item.Quorum, rescueTime+w.lineTime())
			}, 20, 91, 152)
		})
	}
}

func (w *world) squatters() []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.behaviour != squat })
}

// So many deaths look like a partition, and are waited out for as long as the time allows.
func TestScarceShardsAreRescuedInTimeWhenTwoFifthsDie(t *testing.T) {
	t.Parallel()
	each(t, 4, options{peers: 100, shardBits: 5, bundleSize: 170_000}, func(t *testing.T, w *world) {
		for range 40 {
			w.any().die()
		}
		w.await(t, item.Quorum, rescueTime+w.lineTime())
	})
}

// The survivors cannot tell this from being cut off.
func TestAMassDeathHoldsBackNoRescue(t *testing.T) {
	t.Parallel()
	each(t, 4, options{peers: 100, shardBits: 3, bundleSize: 20_000}, func(t *testing.T, w *world) {
		survivor, _ := w.strand(w.anyShard())
		for i, n := range w.nodes {
			if n.up && n != survivor && i%4 != 0 {
				n.die()
			}
		}
		w.await(t, item.Quorum, rescueTime+w.lineTime())
	}, 40)
}

// The peers that come back make it look like a partition that is healing.
func TestAnOutageOfOthersHoldsBackNoRescue(t *testing.T) {
	t.Parallel()
	for _, away := range []time.Duration{12 * time.Second, 20 * time.Second} {
		t.Run(fmt.Sprint(away), func(t *testing.T) {
			each(t, 12, options{peers: 40, shardBits: 1, bundleSize: 20_000}, func(t *testing.T, w *world) {
				w.strand(0)
				for i, n := range w.nodes {
					if n.up && n.has(0) == 0 && i%5 < 3 {
						n.restart(away)
					}
				}
				if w.run(rescueTime + w.lineTime()); w.shards[0].copies < item.Quorum {
					t.Errorf("the last copy has become %d%s", w.shards[0].copies, w.describe(0))
				}
			})
		})
	}
}

// The last honest holder fails audits for its speed, so it is a last resort like the others.
func TestSendersOfJunkDoNotHoldUpASlowLastHolder(t *testing.T) {
	t.Parallel()
	each(t, 4, options{peers: 30, shardBits: 3, bundleSize: 170_000}, func(t *testing.T, w *world) {
		holders := slices.Clone(w.shards[0].holders)
		for i, n := range holders[1:] {
			n.behaviour = []behaviour{junk, junk, trickle}[i%3]
		}
		holders[0].speed = slowSpeed
		w.excuseAll(auditTime)
		w.check()
		syncs := map[*job]bool{}
		scarce := func(r shardRecord) bool { return r.copies < item.Quorum }
		for end := w.now + auditTime; w.now < end && slices.ContainsFunc(w.shards, scarce); w.run(100 * time.Millisecond) {
			for _, n := range w.nodes {
				for _, j := range n.jobs {
					if sync, ok := j.Job.(*planner.Sync); ok && sync.Claim.Shard == 0 && w.byID[sync.Peer.ID].behaviour == junk {
						syncs[j] = true
					}
				}
			}
		}
		// A source that brings nothing is tried eight times in its first ten minutes.
		if w.await(t, item.Quorum, 0); len(syncs) > 8*len(holders)*item.Copies {
			t.Errorf("%d syncs from senders of junk", len(syncs))
		}
	})
}
