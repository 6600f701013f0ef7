package sim

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/runner"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
	"github.com/larchain/tracewell/internal/replica/repair/planner"
)

var (
	upkeepFlag = flag.Duration("upkeep", 0, "measure what mirrors add to copying, over so much churn")
	citiesFlag = flag.Bool("cities", false, "for -upkeep: spread the peers over 32 cities, in place of four sites")
)

// sites are far apart, and have 40, 35, 20 and 5% of the peers.
var sites = [...]struct {
	axes    [3]byte
	percent uint64
}{{[3]byte{0, 0, 0}, 40}, {[3]byte{25, 0, 0}, 75}, {[3]byte{50, 30, 0}, 95}, {[3]byte{40, 0, 40}, 100}}

// cities has the places that peers fit on the lab's map of that name.
var cities = sync.OnceValue(func() []hint.Entry {
	s := workload.DefaultScenario()
	s.Seed, s.Peers, s.Network = 1, 400, workload.Cities
	p := plan.Make(&workload.Workload{Scenario: s})
	contacts := make([]transport.Contact, s.Peers)
	for i := range contacts {
		contacts[i].Addr = p.Cast[i].Addr
	}
	return runner.SettledHints(p, p.Reachable(), contacts)
})

func (n *node) place() (place hint.Place) {
	if n.w.spread && *citiesFlag {
		return cities()[uint64(n.ID)%uint64(len(cities()))].Place
	}
	for _, s := range sites {
		if n.w.spread && (uint64(n.ID)+n.moved)%100 < s.percent {
			return hint.From([hint.Size]byte{s.axes[0], s.axes[1], s.axes[2], 20}).Place
		}
	}
	return place
}

func (n *node) hints() planner.Hints {
	if !n.w.spread {
		return nil
	}
	return n
}

// heed passes on the verdicts and the standing that a plan has given.
func (n *node) heed(ready planner.Ready) {
	for i, c := range slices.Concat(ready.Failed, ready.Passed) {
		other := n.w.byID[c.ID]
		other.accusers = slices.DeleteFunc(other.accusers, func(a *node) bool { return a == n || a.gone })
		if i < len(ready.Failed) {
			other.accusers = append(other.accusers, n)
		}
		other.advertise()
	}
	n.advertise()
}

// advertise brings every table's hint of a node up to date. Two accusers are believed.
func (n *node) advertise() {
	h := n.notice.Hint
	h.Place, h.Uplink, h.Failing = n.Own().Place, n.Own().Uplink, len(n.accusers) >= 2
	if h != n.hint {
		n.hint = h
		n.w.hints++
	}
}

// Own, Walk and HintsVersion implement [planner.Hints].
func (n *node) Own() hint.Hint {
	return hint.Hint{Place: n.place(), Uplink: hint.SpeedOf([...]int{10e6, 20e6, 50e6, 50e6}[n.ID>>8%4] / 8)}
}

func (n *node) Walk(point uint64, count int) (walk []hint.Entry) {
	for _, c := range n.Nearest(point, count) {
		walk = append(walk, hint.Entry{Contact: c, Hint: n.w.byID[c.ID].hint})
	}
	return walk
}

func (n *node) HintsVersion() uint64 { return n.w.version + n.w.hints }

func (n *node) mirrors(shard item.Shard) bool {
	return n.standing(shard).State == custody.Mirror
}

// listed returns the peers that a client would ask for a shard as its mirrors. Some own it, as a spare copy.
func (w *world) listed(shard item.Shard) (nodes []*node) {
	client := &node{w: w}
	durable, mirrors := hint.Holders(client.Walk(w.shardBits.Point(shard), hint.Depth), client.Host)
	for i, e := range append(durable, mirrors...) {
		if n := w.byID[e.ID]; e.Level > 0 && !e.Filling && (i >= len(durable) || n.notice.Standing(shard).State != custody.Owned) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// expected returns those of them that are only mirrors.
func (w *world) expected(shard item.Shard) []*node {
	return slices.DeleteFunc(w.listed(shard), func(n *node) bool { return n.notice.Standing(shard).State == custody.Owned })
}

// twiceMirrored draws a shard that has two expected mirrors at least.
func (w *world) twiceMirrored() item.Shard {
	for {
		if shard := w.anyShard(); len(w.expected(shard)) >= 2 {
			return shard
		}
	}
}

// lacking counts the listed mirrors that do not have all of their shard, and all of them.
func (w *world) lacking() (lacking, all int) {
	for shard, r := range w.shards {
		for _, n := range w.listed(item.Shard(shard)) {
			if all++; n.has(item.Shard(shard)) != r.published {
				lacking++
			}
		}
	}
	return lacking, all
}

func (w *world) requireMirrors(t *testing.T) {
	t.Helper()
	if lacking, all := w.lacking(); lacking > 0 || all < 2*len(w.shards) {
		t.Fatalf("%d of %d mirrors are not whole", lacking, all)
	}
}

var mirrored = options{peers: 200, shardBits: 8, bundleSize: 20_000, spread: true}

func TestMirrorsAreWhereClientsExpectThemAndStayCurrent(t *testing.T) {
	t.Parallel()
	each(t, 1, mirrored, func(t *testing.T, w *world) {
		w.requireMirrors(t)
		kept, expected, watched := 0, 0, 0
		for shard := range w.shards {
			expected += len(w.expected(item.Shard(shard)))
		}
		for _, n := range w.nodes {
			kept, watched = kept+n.notice.Counts.Mirrors, watched+len(n.watch)
			if c := n.notice.Counts; c.MirrorsDue > 0 || c.Behind > 0 {
				t.Errorf("%v: %+v", n, c)
			}
		}
		if t.Logf("%d mirrors for %d expected; a peer watches %d", kept, expected, watched/w.peers); kept > expected*21/20 {
			t.Fail()
		}
		for shard := range w.shards {
			w.publish(item.Shard(shard), 1<<8|1<<40, item.Copies)
		}
		w.run(time.Minute)
		w.requireMirrors(t)
	})
}

func TestMirrorsNeverCountAsCopies(t *testing.T) {
	t.Parallel()
	each(t, 1, mirrored, func(t *testing.T, w *world) {
		const shard = 7
		for _, n := range w.expected(shard) {
			summary := n.summary(holdings.SummaryRequest{}, n)
			if claim, _ := summary.Claim(shard); !claim.Surplus || !claim.Mirror {
				t.Errorf("%v claims %+v", n, claim)
			}
		}
		owners := func(shard item.Shard) []*node {
			return slices.DeleteFunc(slices.Clone(w.shards[shard].holders), func(n *node) bool { return n.mirrors(shard) })
		}
		watched := 0
		for _, n := range w.nodes {
			for _, s := range n.notice.Shards {
				if s.State != custody.Owned {
					continue
				}
				if slices.ContainsFunc(n.watch, func(c transport.Contact) bool { return w.byID[c.ID].mirrors(s.Shard) }) {
					watched++
				}
				if s.Likely > len(owners(s.Shard)) {
					t.Fatalf("%v counts %+v, of %d copies", n, s, len(owners(s.Shard)))
				}
			}
		}
		if watched == 0 {
			t.Error("no owner knows of a mirror")
		}
		for _, n := range owners(shard)[2:] {
			n.die()
		}
		w.await(t, item.Copies, repairTime) // the checker counts no mirror
	})
}

func TestAMirrorThatIsTheLastCopyIsRescued(t *testing.T) {
	t.Parallel()
	o := mirrored
	o.liars = 0.2
	each(t, 2, o, func(t *testing.T, w *world) {
		shard := w.anyShard()
		for !w.survives(w.shards[shard].holders, shard) { // those deaths would destroy another shard
			shard = w.anyShard()
		}
		honestOnes := slices.DeleteFunc(w.expected(shard), func(n *node) bool { return n.behaviour != honest })
		last := honestOnes[len(honestOnes)-1]
		for _, n := range slices.Clone(w.shards[shard].holders) {
			if n != last && n.counts(shard) {
				n.die()
			}
		}
		if w.run(20 * time.Second); last.notice.Standing(shard).Followed && w.shards[shard].copies == 0 {
			t.Error("the last copy leaves no pointers")
		}
		w.await(t, item.Quorum, rescueTime-20*time.Second)
		if w.await(t, item.Copies, repairTime); w.shards[shard].published != firstItems {
			t.Error("items were lost")
		}
	})
}

func TestAnItemThatOnlyAMirrorHasIsHandedOn(t *testing.T) {
	t.Parallel()
	each(t, 1, mirrored, func(t *testing.T, w *world) {
		shard := w.twiceMirrored()
		w.expected(shard)[1].set(shard, firstItems|1<<9)
		w.shards[shard].published |= 1 << 9
		w.disturb(shard, 0)
		w.await(t, item.Copies, rescueTime)
	})
}

// The peer that has the item has fallen so far behind, with a mirror that the rule does not name, that it will not catch up.
func TestAnItemThatOnlyAStaleMirrorHasIsHandedOn(t *testing.T) {
	t.Parallel()
	each(t, 1, mirrored, func(t *testing.T, w *world) {
		shard := w.twiceMirrored()
		stale := w.expected(shard)[1]
		for slices.Contains(w.expected(shard), stale) {
			stale.moved += 10
			stale.advertise()
		}
		if w.run(3 * time.Minute); !stale.mirrors(shard) {
			t.Fatal("it keeps no mirror")
		}
		stale.set(shard, 1<<9|1<<32)
		w.shards[shard].published |= 1 << 9
		w.disturb(shard, 0)
		w.await(t, item.Copies, 2*time.Minute)
	})
}

func TestLostMirrorsCostNoCopyAndComeBack(t *testing.T) {
	t.Parallel()
	each(t, 1, mirrored, func(t *testing.T, w *world) {
		for _, n := range w.nodes {
			for _, shard := range n.stored() {
				if n.mirrors(shard) {
					n.damage(shard, ^items(0))
				}
			}
		}
		w.await(t, item.Copies, 0)
		w.run(time.Minute)
		w.requireMirrors(t)
	})
}

func TestWobblesAndRestartsMoveNoBytes(t *testing.T) {
	t.Parallel()
	each(t, 1, mirrored, func(t *testing.T, w *world) {
		for range 5 {
			n := w.any()
			n.moved = 50
			n.advertise()
			n.planSoon(0)
			w.any().restart(10 * time.Second)
			w.run(20 * time.Second)
			n.moved = 0
			n.advertise()
			w.run(2 * time.Minute)
		}
		if w.requireMirrors(t); w.pulled > 0 {
			t.Errorf("%d bytes were pulled", w.pulled)
		}
	})
}

func TestNoMirrorIsBegunDuringABackfill(t *testing.T) {
	t.Parallel()
	each(t, 1, options{peers: 60, shardBits: 7, bundleSize: 20_000, spread: true}, func(t *testing.T, w *world) {
		kept := func() (sum int) {
			for _, n := range w.nodes {
				sum += n.notice.Counts.Mirrors
			}
			return sum
		}
		before := kept()
		for turn := range 20 {
			for shard := 0; shard < len(w.shards); shard += 2 {
				w.publish(item.Shard(shard), 1<<(8+turn), item.Copies)
			}
			for _, n := range w.nodes {
				if n.planSoon(0); turn == 1 {
					n.moved = 50
				}
			}
			w.run(holdings.ShortestPause / 2)
		}
		if kept() > before {
			t.Errorf("%d mirrors became %d", before, kept())
		}
		w.run(3 * time.Minute)
		w.requireMirrors(t)
	})
}

func TestOwnersDoNotTakeThemselvesForMirrorsAfterARestart(t *testing.T) {
	t.Parallel()
	each(t, 1, options{peers: 60, shardBits: 7, bundleSize: 20_000, spread: true}, func(t *testing.T, w *world) {
		for _, n := range w.nodes {
			n.restart(time.Second)
		}
		w.run(10 * time.Second) // before anyone nudges
		w.await(t, item.Copies, 0)
	})
}

func TestMirrorsGiveWayToDurableData(t *testing.T) {
	t.Parallel()
	each(t, 1, options{peers: 60, shardBits: 7, bundleSize: 170_000, spread: true}, func(t *testing.T, w *world) {
		for _, n := range w.nodes {
			n.capacity = max(n.used, 5*(n.used-n.notice.Counts.MirrorBytes)) * 9 / 8
		}
		w.run(2 * time.Minute)
		for i := 8; i < 32; i += 2 {
			for shard := range w.shards {
				w.publish(item.Shard(shard), 3<<i, item.Copies)
			}
			w.await(t, item.Copies, repairTime)
			w.run(2 * time.Minute)
		}
		for _, n := range w.nodes {
			for _, s := range n.notice.Shards {
				if s.State == custody.Yielded {
					t.Errorf("%v has %+v, and offers mirrors of level %d", n, s, n.notice.Level)
				}
			}
			if n.notice.Counts.Mirrors > 0 && n.used > n.capacity/10*9 {
				t.Errorf("%v has %d of %d bytes: %+v", n, n.used, n.capacity, n.notice.Counts)
			}
		}
		if w.dropped == 0 {
			t.Error("no mirror was dropped")
		}
	})
}

func TestAPeerThatIsShortOfRoomKeepsItsSitesOnlyCopies(t *testing.T) {
	t.Parallel()
	o := mirrored
	o.bundleSize = 170_000
	each(t, 2, o, func(t *testing.T, w *world) {
		only := map[*node][]item.Shard{}
		for shard := range item.Shard(len(w.shards)) {
			client := &node{w: w}
			for _, d := range hint.Duties(client.Walk(w.shardBits.Point(shard), hint.Depth), client.Host) {
				if n := w.byID[d.ID]; n.mirrors(shard) && d.Least <= hint.FirstMirrors {
					only[n] = append(only[n], shard)
				}
			}
		}
		for n, shards := range only {
			owned := n.used - n.notice.Counts.MirrorBytes
			n.capacity = (owned + int64(len(shards)+1)*w.bytes(firstItems)) * 10 / 7
		}
		for _, n := range w.nodes {
			for _, shard := range n.stored() {
				if only[n] != nil && n.mirrors(shard) {
					n.damage(shard, ^items(0))
				}
			}
		}
		w.run(5 * time.Minute)
		for n, shards := range only {
			if i := slices.IndexFunc(shards, func(s item.Shard) bool { return n.has(s) == 0 }); i >= 0 {
				t.Errorf("%v keeps %d mirrors, but not shard %d", n, n.notice.Counts.Mirrors, shards[i])
			}
		}
		w.requireMirrors(t) // and no other is listed
	})
}

func TestTightDisksListNoMirrorThatTheyLack(t *testing.T) {
	t.Parallel()
	o := mirrored
	o.tight = 0.3
	each(t, 1, o, func(t *testing.T, w *world) {
		w.requireMirrors(t)
		for _, n := range w.nodes {
			if n.tight && n.notice.Counts.Mirrors > 0 && n.used > n.capacity/10*9 {
				t.Errorf("%v has %d of %d bytes: %+v", n, n.used, n.capacity, n.notice.Counts)
			}
		}
	})
}

// unserved counts the shards of which no peer at a site has a whole copy, and those that no peer there owns.
func (w *world) unserved(site int) (unserved, unowned int) {
	axes := sites[site].axes
	place := hint.From([hint.Size]byte{axes[0], axes[1], axes[2], 20}).Place
	for id, r := range w.shards {
		shard := item.Shard(id)
		near := slices.DeleteFunc(slices.Clone(r.holders), func(n *node) bool { return n.place() != place || n.has(shard) != r.published })
		if len(near) == 0 {
			unserved++
		}
		if !slices.ContainsFunc(near, func(n *node) bool { return !n.mirrors(shard) }) {
			unowned++
		}
	}
	return unserved, unowned
}

func TestFullDisksKeepALargeSitesFirstCopiesAndStillRepair(t *testing.T) {
	t.Parallel()
	each(t, 1, options{peers: 100, shardBits: 8, bundleSize: 170_000, spread: true}, func(t *testing.T, w *world) {
		for _, n := range w.nodes {
			n.capacity = (n.used - n.notice.Counts.MirrorBytes) * 10 / 7
			for _, shard := range n.stored() {
				if n.mirrors(shard) {
					n.damage(shard, ^items(0))
				}
			}
		}
		w.run(4 * time.Minute)
		lacking, all := w.lacking()
		unserved, unowned := w.unserved(2)
		if t.Logf("%d of %d mirrors are not whole. A site owns none of %d shards, and lacks %d", lacking, all, unowned, unserved); lacking > 0 || unserved >= unowned/2 {
			t.Fail()
		}
		for range w.peers / 10 {
			w.any().die()
		}
		w.await(t, item.Copies, repairTime)
	})
}

func TestTheSuccessorOfAMirrorThatHasLeftDoesNotWait(t *testing.T) {
	t.Parallel()
	each(t, 1, mirrored, func(t *testing.T, w *world) {
		gone := slices.MaxFunc(w.nodes, func(a, b *node) int { return a.notice.Counts.Mirrors - b.notice.Counts.Mirrors })
		for gone.die(); slices.Contains(w.table, gone.Contact); {
			w.run(time.Second)
		}
		for _, n := range w.nodes { // a far peer would see the table's change only at its next routine plan
			n.planSoon(0)
		}
		w.run(30 * time.Second)
		w.requireMirrors(t)
	})
}

func TestANewcomerWaitsTwoHoursToMirrorAndFillsBeforeItOffers(t *testing.T) {
	t.Parallel()
	each(t, 1, options{peers: 40, shardBits: 6, bundleSize: 20_000, spread: true}, func(t *testing.T, w *world) {
		n := w.join(w.draw())
		n.moved = 199 - uint64(n.ID)%100 // to the smallest site, which needs the most
		if w.run(115 * time.Minute); n.notice.Level > 0 {
			t.Error("it offers mirrors early")
		}
		for end := w.now + 10*time.Minute; w.now < end && n.notice.Level < hint.AllMirrors; {
			w.run(time.Second)
			if lacking, all := w.lacking(); lacking > n.notice.Counts.Mirrors/15 {
				t.Fatalf("at level %d, %d of %d listed mirrors are not whole", n.notice.Level, lacking, all)
			}
		}
		if n.notice.Level < hint.AllMirrors || n.notice.Filling || n.notice.Counts.Mirrors == 0 {
			t.Errorf("it offers level %d, and has %+v", n.notice.Level, n.notice.Counts)
		}
	})
}

func TestAPeerThatABackfillKeepsFromChoosingMirrorsIsNotListed(t *testing.T) {
	t.Parallel()
	each(t, 1, options{peers: 40, shardBits: 6, bundleSize: 20_000, spread: true}, func(t *testing.T, w *world) {
		n := w.join(w.draw())
		w.run(118 * time.Minute)
		n.strained = true
		for turn := range 24 { // until a minute after its two hours
			for _, shard := range n.stored() {
				w.publish(shard, 1<<(8+turn), len(w.nodes))
			}
			if w.run(holdings.ShortestPause / 2); n.notice.Level > 0 && !n.notice.Filling {
				t.Fatalf("it is listed at level %d, and has %+v", n.notice.Level, n.notice.Counts)
			}
		}
		n.strained = false
		if w.run(5 * time.Minute); n.notice.Level < hint.AllMirrors || n.notice.Filling {
			t.Errorf("afterwards it says %+v", n.notice.Hint)
		}
	})
}

func TestPeersThatDoNotKeepTheirMirrorsAreFoundOut(t *testing.T) {
	t.Parallel()
	for name, b := range map[string]behaviour{"claims none": shirk, "serves none": feign, "claims too much": pad} {
		t.Run(name, func(t *testing.T) {
			each(t, 1, options{peers: 60, shardBits: 8, bundleSize: 20_000, spread: true}, func(t *testing.T, w *world) {
				liar := slices.MaxFunc(w.nodes, func(a, b *node) int { return a.notice.Counts.Mirrors - b.notice.Counts.Mirrors })
				liar.behaviour = b
				for shard := range w.shards { // so that every summary is asked for again
					w.publish(item.Shard(shard), 1<<8, item.Copies)
				}
				w.run(auditTime)
				for _, n := range w.nodes {
					if n != liar && len(n.accusers) > 0 || n == liar && len(n.accusers) < item.Copies/2 {
						t.Errorf("%v, of behaviour %d, has %d accusers", n, n.behaviour, len(n.accusers))
					}
				}
				w.requireMirrors(t) // the next near peers have taken over
			})
		})
	}
}

// TestUpkeep prints what is copied at 15% churn, scaled to 1.35 GB of durable data a peer.
func TestUpkeep(t *testing.T) {
	t.Parallel()
	if *upkeepFlag == 0 {
		t.Skip("a measurement: give -upkeep 8h")
	}
	for _, shape := range []float64{1, 0.5} {
		for _, spread := range []bool{false, true} {
			t.Run(fmt.Sprintf("shape %v, mirrors %v", shape, spread), func(t *testing.T) {
				t.Parallel()
				w := newWorld(options{seed: *firstFlag, peers: 160, shardBits: 7, bundleSize: 20_000, spread: spread})
				for _, n := range slices.Clone(w.nodes) {
					w.doom(n, shape, true)
				}
				w.run(2 * time.Hour)
				if t.Log(w.upkeep(*upkeepFlag)); w.violation != nil {
					t.Error(w.violation)
				}
			})
		}
	}
}

// doom has a node replaced at the end of a Weibull lifetime, whose mean makes churn 15% an hour.
func (w *world) doom(n *node, shape float64, founder bool) {
	draw := func() float64 { return math.Pow(w.random.ExpFloat64(), 1/shape) / math.Gamma(1+1/shape) / 0.15 }
	hours := draw()
	if founder { // it is met at a random moment, which is likelier to fall in a long life
		const longest = 500
		for w.random.Float64()*longest > hours {
			hours = draw()
		}
		hours *= w.random.Float64()
	}
	w.after(time.Duration(hours*float64(time.Hour)), func() {
		n.die()
		w.doom(w.join(w.draw()), shape, false)
	})
}

func (w *world) upkeep(span time.Duration) string {
	const samples = 24
	pulled, born, watched, lacking, all := w.pulled, w.born, 0, 0, 0
	for range samples {
		w.run(span / samples)
		l, a := w.lacking()
		lacking, all = lacking+l, all+a
		for _, n := range w.nodes {
			watched += len(n.watch)
		}
	}
	var used int64
	for _, c := range w.table {
		used += w.byID[c.ID].used
	}
	durable := float64(w.bytes(firstItems)) * float64(len(w.shards)) * item.Copies
	churn := float64(w.born-born) / float64(w.peers) / span.Hours()
	hourly := float64(w.pulled-pulled) / durable / span.Hours() * 0.15 / churn
	return fmt.Sprintf("%.2f Mbit/s, from churn of %.3f; %.1f copies on disks; %.1f mirrors expected, %d of %d not whole; a peer watches %d",
		hourly*1.35e9*8/3600/1e6, churn, float64(used)/durable*item.Copies,
		float64(all)/samples/float64(len(w.shards)), lacking, all, watched/samples/w.peers)
}
