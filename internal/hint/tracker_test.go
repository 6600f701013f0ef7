package hint

import (
	"math/rand/v2"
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
