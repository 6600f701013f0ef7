package plan

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/lab/workload"
)

func planFor(d time.Duration, change func(*workload.Scenario)) *Plan {
	w := &workload.Workload{Scenario: workload.DefaultScenario(), Requests: []workload.Request{{AtMS: float64(d.Milliseconds())}}}
	w.Seed, w.Blocks, w.Peers = 1, 1, 1000
	change(&w.Scenario)
	return Make(w)
}

// The shares follow from Weibull's law with a mean of an hour: a newcomer lasts an hour with
// the chance exp(-(Γ(1+1/k))^k), and a host of the steady state with (1+√2)·exp(-√2) at k = 0.5.
func TestChurnShapeSparesOldHosts(t *testing.T) {
	for shape, want := range map[workload.Shape][2]float64{1: {0.37, 0.37}, 0.5: {0.24, 0.59}} {
		p := planFor(2*time.Hour, func(s *workload.Scenario) { s.ChurnPerHour, s.ChurnShape = 1, shape })
		joined, left := make([]time.Duration, len(p.Cast)), slices.Repeat([]time.Duration{never}, len(p.Cast))
		for _, s := range p.Steps {
			if s.Do == Leave {
				left[s.Peers[0]] = s.At
			} else {
				joined[s.Peers[0]] = s.At
			}
		}
		var lasted, all [2]float64 // newcomers, and the first hosts
		for i := range p.Cast {
			kind := 0
			if i < p.Peers {
				kind = 1
			} else if joined[i] >= time.Hour {
				continue
			}
			if all[kind]++; left[i]-joined[i] > time.Hour {
				lasted[kind]++
			}
		}
		for kind := range all {
			if got := lasted[kind] / all[kind]; math.Abs(got-want[kind]) > 0.05 {
				t.Errorf("at shape %v, %.2f of kind %d lasted an hour, want %.2f", shape, got, kind, want[kind])
			}
		}
	}
}

func TestOnlyHonestPeersAreUnreachableAndNoneIsInTheRootFile(t *testing.T) {
	p := planFor(time.Hour, func(s *workload.Scenario) {
		s.Unreachable, s.Dishonest = 0.5, workload.Shares{workload.Junk: 0.2}
		s.Events = []workload.Event{{Do: workload.Join, Share: 1, CapacityMB: []float64{1, 1}}}
	})
	if got := len(p.Reachable()); got != 600 {
		t.Errorf("%d of the first peers are reachable, want 600", got)
	}
	for i, peer := range p.Cast {
		if peer.Unreachable && (peer.Behaviour != workload.Honest || slices.Contains(slices.Concat(p.Bootstrap...), peer.Addr)) {
			t.Errorf("%+v is a liar, or in the root file", peer)
		}
		if joiner := i >= p.Peers; joiner != (peer.Capacity == 1e6) {
			t.Errorf("peer %d offers %d bytes", i, peer.Capacity)
		}
	}
}
