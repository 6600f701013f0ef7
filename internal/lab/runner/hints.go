package runner

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/lab/dishonest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/membership"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// SettledHints returns the hints that a settled network would have of some peers.
// Places come from the product's own fitting, over noisy round trips and among
// liars. An uplink is as clients would have reported it: no faster than their own
// lines, and out by a fifth or so. Nobody keeps mirrors yet.
func SettledHints(p *plan.Plan, peers []int, contacts []transport.Contact) []hint.Entry {
	// The founders settle on a frame, and the others join it as newcomers do.
	const founders, foundersPasses, newcomersPasses, timed, meanQueue = 400, 16, 6, 96, time.Millisecond
	model, random := plan.LinksOf(&p.Scenario).Model(), p.Random("hints", 0)
	entries, trackers := routing.Entries(contacts), make([]hint.Tracker, len(peers))
	behaviour := func(i int) workload.Behaviour { return p.Cast[peers[i]].Behaviour }
	rtt := func(i, j int) time.Duration {
		return roundTrip(model, contacts[i].Addr, contacts[j].Addr) + time.Duration(random.ExpFloat64()*float64(meanQueue))
	}
	type landmark struct {
		peer int
		rtt  time.Duration
	}
	landmarksOf := func(i, among int) (landmarks []landmark) {
		for range timed {
			if j := random.IntN(among); j != i {
				landmarks = append(landmarks, landmark{j, rtt(i, j)})
			}
		}
		slices.SortFunc(landmarks[min(len(landmarks), membership.FarLandmarks):], func(a, b landmark) int { return cmp.Compare(a.rtt, b.rtt) })
		return landmarks[:min(len(landmarks), membership.FarLandmarks+membership.NearLandmarks)]
	}
	var boast hint.Hint
	step := func(i int, landmarks []landmark) {
		samples := make([]hint.Sample, len(landmarks))
		for k, l := range landmarks {
			samples[k] = hint.Sample{Place: entries[l.peer].Place, RTT: l.rtt}
		}
		trackers[i].Step(samples, random)
		entries[i].Hint = hint.Hint{Place: trackers[i].Place(), Settled: true}
		if dishonest.Boasts(behaviour(i)) {
			entries[i].Hint = boast
		}
	}

	first := make([][]landmark, min(founders, len(peers)))
	for i := range first {
		first[i] = landmarksOf(i, len(first))
	}
	for range foundersPasses {
		boast = dishonest.Boast(entries[:min(len(first), 48)])
		for i, landmarks := range first {
			step(i, landmarks)
		}
	}
	for i := len(first); i < len(peers); i++ {
		landmarks := landmarksOf(i, i)
		for range newcomersPasses {
			step(i, landmarks)
		}
	}
	// Audits have found those that fail them, and a place is false if most of the witnesses who time it say so.
	const witnesses = 5
	for i := range entries {
		against := 0
		for range witnesses {
			if j := random.IntN(len(peers)); j != i && trackers[j].Contradicts(hint.Sample{Place: entries[i].Place, RTT: rtt(i, j)}) {
				against++
			}
		}
		if !dishonest.Boasts(behaviour(i)) {
			const spread = 0.2
			rate := min(model.AccessOf(contacts[i].Addr, netsim.Peer).Up, model.AccessOf(contacts[i].Addr, netsim.Client).Down)
			entries[i].Uplink = hint.SpeedOf(int(float64(rate/8) * math.Exp(spread*random.NormFloat64())))
		}
		entries[i].Failing = !behaviour(i).PassesAudits() || 2*against > witnesses
	}
	return entries
}

func roundTrip(model netsim.Model, a, b netip.AddrPort) time.Duration {
	return model.Between(a, b).Delay + model.Between(b, a).Delay
}
