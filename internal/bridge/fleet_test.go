package bridge

import (
	"flag"
	"math/rand/v2"
	"os"
	"slices"
	"sort"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/placement"
)

var (
	fleetScenario = flag.String("fleet", "", "a scenario.json from experiments/scale/workload, for TestTheFleet; without it that is skipped")
	fleetSlices   = flag.String("fleet-slices", "", "the only slices to run, on hosts that others keep full")
	fleetSpeeds   = flag.String("fleet-speeds", "", "a file with hosts' speeds, of which 1 is usual; they repeat if there are more hosts")
)

// A fleetPeer has an equal part of its host among the peers that are at work, and shares that among its offers.
type fleetPeer struct {
	host      int
	behaviour workload.Behaviour
	held      int
	jobs      []*fleetJob
}

type fleetJob struct {
	pl   *planner
	out  outcome
	left float64 // bytes
	// ends is when its round trips do. Only then does it take its host's time.
	ends time.Time
}

func (p *fleetPeer) take(pl *planner, o *offer, now time.Time) {
	const capacity, perOffer = 336e6, 100e3
	j := &fleetJob{pl: pl, out: outcome{offer: o, answer: signed, held: slices.Repeat([]bool{true}, len(o.lots))}, left: float64(o.size) + perOffer, ends: now.Add(3 * time.Second / 4)}
	honest := p.behaviour == workload.Honest || p.behaviour == workload.Misroute
	switch {
	case p.behaviour == workload.Stall:
		j.out.answer, j.left, j.ends = stalled, 0, now.Add(o.timeout)
	case p.held+o.size > capacity:
		j.out.answer, j.left = noRoom, 0
	case !honest:
		j.out.verdict = refuted
	case o.check != noProof:
		j.out.verdict, j.out.shown = passed, o.check
	}
	if p.jobs = append(p.jobs, j); j.left > 0 {
		p.held += o.size
	}
}

// It runs every slice's planner on the identities of a real run, with hosts that sign for 8 MB/s. journal/last-copies-yield.md has its figures.
func TestTheFleet(t *testing.T) {
	if *fleetScenario == "" {
		t.Skip("it needs -fleet")
	}
	const hostSpeed, lotSize, blockSize, around = 8e6, 500_000, 188_000, 200
	scenario, err := workload.LoadScenario(*fleetScenario)
	text, _ := os.ReadFile(*fleetSpeeds)
	if err != nil || len(text) == 0 {
		t.Fatal("it needs a scenario and speeds: ", err)
	}
	var (
		cast     = plan.Make(&workload.Workload{Scenario: scenario})
		machines = scenario.Peers / scenario.PeersPerHost
		sharding = item.Sharding(scenario.Sharding())
		hosts    = make([][]*fleetPeer, machines)
		peers    = map[transport.ID]*fleetPeer{}
		speeds   []float64
		contacts []transport.Contact
		began    = time.Unix(1e9, 0)
	)
	for _, word := range strings.Fields(string(text)) {
		speed, _ := strconv.ParseFloat(word, 64)
		speeds = append(speeds, speed)
	}
	for i, traits := range cast.Cast[:scenario.Peers] {
		c, p := transport.Contact{ID: routing.IDOf(cast.Key(i)), Addr: traits.Addr}, &fleetPeer{host: traits.Host, behaviour: traits.Behaviour}
		contacts, peers[c.ID], hosts[p.host] = append(contacts, c), p, append(hosts[p.host], p)
	}
	slices.SortFunc(contacts, byID)
	planners, lots := make([]*planner, machines), make([][]*lot, machines)
	for n := range int(scenario.Blocks) * blockSize / lotSize {
		shard := item.Shard(uint64(n) * 40503 % uint64(sharding.Count()))
		slice := int(uint64(shard) * uint64(machines) >> sharding)
		key := item.BundleKey(1)
		if n%5 == 0 { // by their cost, not their bytes
			key = item.LocatorKey([32]byte{})
		}
		lots[slice] = append(lots[slice], &lot{records: []*item.Record{{Key: key}}, size: lotSize, point: sharding.Point(shard), priority: backfill})
	}
	only, minAtWork, running := strings.Split(*fleetSlices, ","), 1.0, 0
	for i := range planners {
		if *fleetSlices != "" && !slices.Contains(only, strconv.Itoa(i)) {
			lots[i], minAtWork = nil, 16
			continue
		}
		running++
		at := sort.Search(len(contacts), func(n int) bool { return uint64(contacts[n].ID) >= lots[i][0].point })
		planners[i] = newPlanner(history.ByAddress, rand.New(rand.NewPCG(uint64(i), 1)))
		planners[i].yielding.enabled = true
		planners[i].meet(newDirectory(slices.Clone(contacts[max(at-around, 0):min(at+around, len(contacts))]), len(contacts)), began)
		planners[i].add(lots[i], began)
	}

	var ends []time.Duration
	var order []int
	storedAt := make([]time.Time, machines)
	for now := began; len(ends) < running && now.Sub(began) < time.Hour; now = now.Add(minBackoff) {
		for i, pl := range planners {
			if pl == nil {
				continue
			}
			if pl.unstored[backfill] == 0 && storedAt[i].IsZero() {
				storedAt[i], ends, order = now, append(ends, now.Sub(began)), append(order, i)
			} else if !storedAt[i].IsZero() && now.Sub(storedAt[i]) > placement.BridgeWait+time.Minute { // as long as real bridges went on
				continue
			}
			pl.tick(now)
			for _, o := range pl.take(wideBudget(maxSlack)).offers {
				peers[o.peer.ID].take(pl, o, now)
			}
		}
		for h, all := range hosts {
			atWork := 0.0
			for _, p := range all {
				if slices.ContainsFunc(p.jobs, func(j *fleetJob) bool { return j.left > 0 && !now.Before(j.ends) }) {
					atWork++
				}
			}
			for _, p := range all {
				each := hostSpeed * speeds[h%len(speeds)] * minBackoff.Seconds() / max(atWork, minAtWork) / float64(len(p.jobs))
				p.jobs = slices.DeleteFunc(p.jobs, func(j *fleetJob) bool {
					if now.Before(j.ends) {
						return false
					} else if j.left -= each; j.left > 0 {
						return false
					}
					if j.out.verdict != unchecked {
						j.pl.answered(j.out.offer, now)
					}
					j.pl.conclude(j.out, now)
					return true
				})
			}
		}
	}
	spread, spreadSlices, total := 0, 0, 0
	for _, slice := range lots {
		n := len(slices.DeleteFunc(slices.Clone(slice), func(l *lot) bool { return !l.spread }))
		spread, spreadSlices, total = spread+n, spreadSlices+min(n, 1), total+len(slice)
	}
	n := len(ends)
	t.Logf("%d slices stored: half by %v, 90%% by %v, 99%% by %v; the last were %v, at %v; %d of %d lots were spread, in %d slices",
		n, ends[n/2], ends[n*9/10], ends[n*99/100], order[max(n-8, 0):], ends[max(n-8, 0):], spread, total, spreadSlices)
}
