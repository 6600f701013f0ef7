package sim

import (
	"flag"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	firstFlag  = flag.Uint64("first", 1, "the first seed of TestDays")
	seedsFlag  = flag.Uint64("seeds", 4, "how many days it runs")
	traceFlag  = flag.Int("trace", -1, "print what happens to this shard")
	repeatFlag = flag.Uint64("repeat", 1, "run the other tests on so many times their seeds")
	peersFlag  = flag.Int("peers", 2000, "the size of the largest network")
)

// day returns a network that has been through some time of churn, with a fault about once an hour.
// Half of them keep no spare copies, which would hide a shard that is never repaired.
func day(seed uint64, span time.Duration) *world {
	w := newWorld(options{seed: seed, peers: 24, shardBits: 3, bundleSize: 170_000, liars: 0.2, tight: 0.25, loss: 0.002, spread: seed%2 == 0, noSpares: seed/2%2 == 0})
	w.churn(time.Hour)
	w.run(span)
	return w
}

// spread gives the mean too. About half of all repairs wait out an absence, so the median jumps between two humps.
func spread(times []time.Duration) string {
	if slices.Sort(times); len(times) == 0 {
		return "none"
	}
	at := func(share float64) time.Duration { return times[int(share*float64(len(times)-1))].Round(time.Second) }
	var sum time.Duration
	for _, took := range times {
		sum += took
	}
	mean := (sum / time.Duration(len(times))).Round(time.Second)
	return fmt.Sprintf("%d, mean %v, median %v, 99th percentile %v, longest %v", len(times), mean, at(0.5), at(0.99), at(1))
}

func TestDays(t *testing.T) {
	t.Parallel()
	var total world
	var mu sync.Mutex
	var days errgroup.Group
	days.SetLimit(runtime.GOMAXPROCS(0))
	for seed := range *seedsFlag {
		days.Go(func() error {
			seed += *firstFlag
			w := day(seed, 24*time.Hour)
			if w.violation != nil {
				t.Error(w.violation)
			}
			for _, loss := range w.losses {
				t.Log(loss)
			}
			mu.Lock()
			defer mu.Unlock()
			total.plans, total.born, total.pulled = total.plans+w.plans, total.born+w.born, total.pulled+w.pulled
			total.dropped, total.retired, total.lost = total.dropped+w.dropped, total.retired+w.retired, total.lost+w.lost
			total.repairs, total.rescues = append(total.repairs, w.repairs...), append(total.rescues, w.rescues...)
			return nil
		})
	}
	_ = days.Wait()
	t.Logf("%d peers made %d plans, pulled %d GB, dropped %d shards and retired %d times", total.born, total.plans, total.pulled>>30, total.dropped, total.retired)
	t.Logf("back to 8 copies: %s", spread(total.repairs))
	t.Logf("back to 5 copies: %s", spread(total.rescues))
	t.Logf("items whose last copy a fault took before repair was due: %d", total.lost)
}

// Each of these once left a shard short beside a Sybil cluster.
func TestDaysThatOnceFailed(t *testing.T) {
	t.Parallel()
	for seed, span := range map[uint64]time.Duration{1646: 24 * time.Hour, 1851: 4 * time.Hour} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if w := day(seed, span); w.violation != nil {
				t.Error(w.violation)
			}
		})
	}
}

// On each of these a slow last holder once died with items that it had not passed on. Any change to the planner draws the days
// afresh, and in some a holder dies sooner than its line could send them. No other loss is excused.
func TestDaysThatOnceLostItems(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1791, 1905, 1941, 1948, 1984} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { losesNothing(t, seed) })
	}
}

func losesNothing(t *testing.T, seed uint64) {
	t.Parallel()
	if w := day(seed, 24*time.Hour); w.violation != nil || len(w.overdue) > 0 {
		t.Error(w.violation, w.overdue)
	}
}

func TestASeedFixesTheRun(t *testing.T) {
	t.Parallel()
	first, again, other := day(1, 6*time.Hour), day(1, 6*time.Hour), day(2, 6*time.Hour)
	if first.digest != again.digest || first.pulled != again.pulled || first.digest == other.digest {
		t.Errorf("digests %x and %x of one seed, and %x of another", first.digest, again.digest, other.digest)
	}
}
