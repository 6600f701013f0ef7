package hint

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// A Sample is a measured round trip to a peer, and the place that the peer is said to have.
type Sample struct {
	Place Place
	RTT   time.Duration
}

const (
	// noise is the error, in ms, that any round trip may have. A longer one may be a tenth out beside that.
	noise = 6
	// fitSteps settle a place to well under an axis unit.
	fitSteps = 12
	// starts is how many of the nearest samples a fit is begun from.
	starts = 3
	// maxHeight is the share of its shortest round trip that a node's own line may
	// explain. Without a bound, remote sites sink into the middle and grow tall.
	maxHeight = 0.6
)

// A reading is a sample in ms.
type reading struct {
	point
	rtt, tolerance float64
}

// residual returns the reading's error at a point, in units of the error that it may have.
func (r reading) residual(p point) float64 { return (r.rtt - p.rtt(r.point)) / r.tolerance }

// readings are samples with known places, nearest first.
type readings []reading

func read(samples []Sample) readings {
	rs := make(readings, 0, len(samples))
	for _, s := range samples {
		if ms := float64(s.RTT) / float64(time.Millisecond); s.Place.Known() {
			rs = append(rs, reading{s.Place.point(), ms, noise + ms/10})
		}
	}
	slices.SortFunc(rs, func(a, b reading) int { return cmp.Compare(a.rtt, b.rtt) })
	return rs
}

// Fit returns the place that best explains some samples, or the zero Place if none has a known one.
// Samples that fit badly count for ever less, so a minority of false places or queued answers moves it little.
func Fit(samples []Sample) Place {
	rs := read(samples)
	if len(rs) == 0 {
		return Place{}
	}
	return rs.best(rs.nearStarts(), 1).place()
}

func (rs readings) typicalMisfit(p point) float64 {
	misfits := make([]float64, len(rs))
	for i, r := range rs {
		misfits[i] = math.Abs(r.residual(p))
	}
	slices.Sort(misfits)
	return misfits[len(misfits)/2]
}

// nearStarts returns points at the sites of the nearest readings.
func (rs readings) nearStarts() (points []point) {
	for _, near := range rs[:min(starts, len(rs))] {
		points = append(points, point{near.axes, max(near.rtt-near.height, 1)})
	}
	return points
}

// best settles some points, and returns the one that then fits best.
func (rs readings) best(points []point, scale float64) (best point) {
	least := math.Inf(1)
	for _, p := range points {
		p = rs.settle(p, scale)
		if loss := rs.loss(p, scale); loss < least {
			best, least = p, loss
		}
	}
	return best
}

// loss returns the Cauchy loss of a point, which grows only slowly with an outlier's error.
func (rs readings) loss(p point, scale float64) (sum float64) {
	for _, r := range rs {
		e := r.residual(p) / scale
		sum += math.Log1p(e * e)
	}
	return sum
}

// settle moves a point down its loss, by reweighted least squares: the axes and the height in turn.
func (rs readings) settle(p point, scale float64) point {
	for step := range 2 * fitSteps {
		var move point
		var total float64
		for _, r := range rs {
			apart := p.apart(r.point)
			off := r.rtt - apart - p.height - r.height
			weight := 1 / (r.tolerance*r.tolerance + off*off/(scale*scale))
			total += weight
			move.height += weight * off
			if apart > 0 {
				for i := range p.axes {
					move.axes[i] += weight * off * (p.axes[i] - r.axes[i]) / apart
				}
			}
		}
		if step%2 == 1 {
			p.height = max(min(p.height+move.height/total, maxHeight*rs[0].rtt), 1)
			continue
		}
		for i := range p.axes {
			p.axes[i] += move.axes[i] / total
		}
	}
	return p
}
