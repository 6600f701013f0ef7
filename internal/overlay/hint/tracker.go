package hint

import (
	"math"
	"math/rand/v2"
	"time"
)

const (
	// A move must cut the loss, for each sample, by cooling for each step that has been
	// taken, up to coldest. So places are exact at first and then stand still: with a
	// fixed bar, liars who follow the others drag the whole frame along for ever.
	cooling, coldest = 0.01, 0.25
	// lost is the typical residual at which a place explains nothing, and the search starts again.
	lost = 2
	// A search begins with roughSteps in which every sample may be out by the same, from roughSteps
	// times roughness (in ms) down to once that. Without them, half of all frames had a whole site
	// on the wrong side of another, held there by its own peers, with the evidence taken for lies.
	roughSteps, roughness = 4, 25
	// farStarts is how many random points a rough step is begun from too.
	farStarts = 2
)

// A Tracker keeps one peer's place among others who do the same. They come to one frame
// in about ten steps each, with no leader. The zero Tracker has no place yet.
type Tracker struct {
	place Place
	// rough is how many rough steps are left, steps counts those since, and lostFor those in a row that found it lost.
	rough, steps, lostFor int
	// fits says that the place explained most samples at the last step.
	fits bool
}

// At returns a tracker that has long been at a place.
func At(p Place) Tracker {
	if !p.Known() {
		return Tracker{}
	}
	return Tracker{place: p, steps: coldest / cooling, fits: true}
}

// Freeze has only a large gain move the peer from now on.
func (t *Tracker) Freeze() { t.steps = coldest / cooling }

// Place returns where the peer is.
func (t *Tracker) Place() Place { return t.place }

// Step takes the latest samples, and reports whether the peer has moved or is still searching.
func (t *Tracker) Step(samples []Sample, random *rand.Rand) (moved bool) {
	rs, from := read(samples), t.place
	if len(rs) == 0 {
		if !from.Known() && len(samples) > 0 {
			t.place = point{}.place() // nobody has a place, so the frame starts here
		}
		return t.place != from
	}
	starts, residual := rs.nearStarts(), 0.0
	if from.Known() {
		starts, residual = append(starts, from.point()), rs.typicalMisfit(from.point())
	}
	if t.lostFor++; residual <= lost {
		t.lostFor = 0
	}
	// One that no place suits must not search for ever.
	if t.steps == 0 && t.rough == 0 || t.lostFor > 0 && t.lostFor <= roughSteps {
		t.rough, t.steps = roughSteps, 1
	}
	// Peers that are all at one point need a push to part.
	for i := range starts {
		starts[i] = starts[i].scatter(1, random)
	}
	if t.rough > 0 {
		t.place, t.fits = rs.fitRoughly(float64(t.rough*roughness), starts, random).place(), false
		t.rough--
		return true
	}
	// While most samples fit badly, none may be taken for an outlier.
	scale := max(1, residual)
	to := rs.best(starts, scale).place()
	if gain := rs.loss(from.point(), scale) - rs.loss(to.point(), scale); gain >= min(cooling*float64(t.steps), coldest)*float64(len(rs)) {
		t.place = to
	}
	t.steps++
	t.fits = rs.typicalMisfit(t.place.point()) < lost
	return t.place != from
}

// fitRoughly returns the best point if every reading may be out by the same, which it sets them to.
func (rs readings) fitRoughly(tolerance float64, starts []point, random *rand.Rand) point {
	for i := range rs {
		rs[i].tolerance = tolerance
	}
	middle := rs[len(rs)/2]
	for range farStarts {
		starts = append(starts, middle.scatter(middle.rtt/math.Sqrt(3), random))
	}
	return rs.best(starts, 1)
}

// scatter returns a point about so many ms from p on each axis.
func (p point) scatter(ms float64, random *rand.Rand) point {
	for i := range p.axes {
		p.axes[i] += random.NormFloat64() * ms
	}
	return p
}

// Contradicts reports whether a peer cannot be where it says. One round trip must be
// twice the other, and [Near] more: routes differ from the straight line by less.
func (t *Tracker) Contradicts(s Sample) bool {
	predicted := t.place.RTT(s.Place)
	return t.fits && predicted > 0 && max(predicted, s.RTT) > 2*min(predicted, s.RTT)+Near
}

// A RoundTrip estimates a path's delay without its queues. It is the least of its
// samples, until three in a row agree on a longer one: a queue comes and goes.
type RoundTrip struct {
	least, longer    time.Duration
	samples, longers int
}

// Add takes a sample, and reports whether the path has changed.
func (r *RoundTrip) Add(sample time.Duration) (changed bool) {
	differs := func(short, long time.Duration) bool { return long > short+short/5+8*time.Millisecond }
	switch r.samples++; {
	case r.samples == 1:
		r.least = sample
	case !differs(r.least, sample):
		changed = r.samples > 2 && differs(sample, r.least) // a first packet is often slow
		r.least, r.longers = min(r.least, sample), 0
	case r.longers == 0 || (sample-r.longer).Abs() > sample/20+3*time.Millisecond:
		r.longer, r.longers = sample, 1
	case r.longers < 2:
		r.longers++
	default:
		r.least, r.longers, changed = min(sample, r.longer), 0, true
	}
	return changed
}

// Get returns the estimate, and whether it is sure: it is not while it has one sample, or the last was longer.
func (r *RoundTrip) Get() (rtt time.Duration, sure bool) {
	return r.least, r.samples > 1 && r.longers == 0
}

// Growing reports whether the last two samples agree on a longer round trip, which one more will confirm.
func (r *RoundTrip) Growing() bool { return r.longers == 2 }
