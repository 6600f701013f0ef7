package hint

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestAQueueIsNoChangeOfPath(t *testing.T) {
	var r RoundTrip
	for i, step := range []struct {
		sample, want  time.Duration
		changed, sure bool
	}{
		{400, 400, false, false}, {50, 50, false, true}, // a slow first packet
		{90, 50, false, false}, {140, 50, false, false}, {110, 50, false, false}, {52, 50, false, true},
		{200, 50, false, false}, {203, 50, false, false}, {201, 200, true, true},
		{30, 30, true, true},
	} {
		changed := r.Add(step.sample * time.Millisecond)
		if got, sure := r.Get(); got != step.want*time.Millisecond || changed != step.changed || sure != step.sure {
			t.Errorf("step %d: %v, changed %v, sure %v", i, got, changed, sure)
		}
	}
}

// The liars claim the place of one honest peer, wherever it goes.
func TestTrackersFormOneFrameThatStandsStill(t *testing.T) {
	const peers, landmarks = 200, 32
	r := rand.New(rand.NewPCG(3, 3))
	truth, trackers, chosen := make([]Place, peers), make([]Tracker, peers), make([][]int, peers)
	for i := range truth {
		_, truth[i] = somewhere(r)
		chosen[i] = r.Perm(peers)[:landmarks]
	}
	for pass := range 30 {
		moves := 0
		for i := range trackers {
			var samples []Sample
			for _, j := range chosen[i] {
				s := Sample{trackers[j].Place(), truth[i].RTT(truth[j])}
				if j%5 == 0 {
					s.Place = point{trackers[1].Place().point().axes, 1}.place()
				}
				samples = append(samples, s)
			}
			if trackers[i].Step(samples, r) {
				moves++
			}
		}
		if pass >= 25 && moves > peers/100 {
			t.Errorf("%d peers moved in pass %d", moves, pass)
		}
	}
	wrong, accused, fooled := 0, 0, 0
	for i := range trackers {
		j := (i + 1) % peers
		rtt := truth[i].RTT(truth[j])
		if (trackers[i].Place().RTT(trackers[j].Place()) - rtt).Abs() > rtt/5 {
			wrong++
		}
		if trackers[i].Contradicts(Sample{trackers[j].Place(), rtt}) {
			accused++
		}
		if !trackers[i].Contradicts(Sample{trackers[i].Place(), 200 * time.Millisecond}) {
			fooled++ // since its own place fits too badly to judge by
		}
	}
	if wrong > peers/10 || accused > peers/100 || fooled > peers/20 {
		t.Errorf("of %d round trips, %d are out by a fifth, %d honest peers are accused, and %d liars are not", peers, wrong, accused, fooled)
	}
}

// No frame fits these sites exactly. A wrong one can explain all round trips but those
// between two sites, which could be lies. In odd seeds a fifth of the peers do lie.
func TestNoSiteSettlesOnTheWrongSideOfAnother(t *testing.T) {
	const peers, far, near, timed = 200, 24, 8, 96
	table := [4][4]time.Duration{{25, 100, 220, 200}, {100, 40, 170, 130}, {220, 170, 60, 300}, {200, 130, 300, 40}}
	for seed := range uint64(10) {
		r := rand.New(rand.NewPCG(seed, 4))
		sites, lines, trackers := make([]int, peers), make([]time.Duration, peers), make([]Tracker, peers)
		for i := range sites {
			sites[i], _ = somewhere(r)
			lines[i] = time.Duration(2 + r.IntN(14))
		}
		rtt := func(i, j int) time.Duration {
			return (table[sites[i]][sites[j]] + lines[i] + lines[j]) * time.Millisecond
		}
		chosen := make([][]int, peers)
		for i := range chosen {
			chosen[i] = slices.DeleteFunc(r.Perm(peers)[:timed], func(j int) bool { return j == i })
			slices.SortFunc(chosen[i][far:], func(a, b int) int { return int(rtt(i, a) - rtt(i, b)) })
		}
		for range 16 {
			for i := range trackers {
				var samples []Sample
				for _, j := range chosen[i][:far+near] {
					if seed%2 == 1 && j%5 == 0 { // a liar
						samples = append(samples, Sample{point{trackers[1].Place().point().axes, 1}.place(), rtt(i, j)})
					} else {
						samples = append(samples, Sample{trackers[j].Place(), rtt(i, j)})
					}
				}
				trackers[i].Step(samples, r)
			}
		}
		errors := map[[2]int][]float64{}
		for i := range peers {
			for j := range peers {
				if pair := [2]int{sites[i], sites[j]}; sites[i] < sites[j] {
					errors[pair] = append(errors[pair], float64((trackers[i].Place().RTT(trackers[j].Place())-rtt(i, j)).Abs())/float64(rtt(i, j)))
				}
			}
		}
		for pair, all := range errors {
			if slices.Sort(all); all[len(all)/2] > 0.3 {
				t.Errorf("seed %d: round trips between sites %v are out by %.0f%%", seed, pair, 100*all[len(all)/2])
			}
		}
	}
}
