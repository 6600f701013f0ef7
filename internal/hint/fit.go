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
)

func (s Sample) ms() float64 { return float64(s.RTT) / float64(time.Millisecond) }

// misfit returns a sample's error at a point, in units of the error that it may have.
func (s Sample) misfit(p point) float64 { return (s.ms() - p.rtt(s.Place.point())) / s.tolerance() }

func (s Sample) tolerance() float64 { return noise + s.ms()/10 }

// Fit returns the place that best explains some samples, or the zero Place if none has a known one.
// Samples that fit badly count for ever less, so a minority of false places or queued answers moves it little.
func Fit(samples []Sample) Place {
	samples = slices.DeleteFunc(slices.Clone(samples), func(s Sample) bool { return !s.Place.Known() })
	if len(samples) == 0 {
		return Place{}
	}
	slices.SortFunc(samples, func(a, b Sample) int { return cmp.Compare(a.RTT, b.RTT) })
	best, least := point{}, math.Inf(1)
	for _, near := range samples[:min(starts, len(samples))] {
		p := near.Place.point()
		p.height = max(near.ms()-p.height, 1)
		if p = p.settle(samples); p.loss(samples) < least {
			best, least = p, p.loss(samples)
		}
	}
	return best.place()
}

// loss is Cauchy's.
func (p point) loss(samples []Sample) (sum float64) {
	for _, s := range samples {
		e := s.misfit(p)
		sum += math.Log1p(e * e)
	}
	return sum
}

// settle moves a point down its loss, by reweighted least squares: the axes and the height in turn.
func (p point) settle(samples []Sample) point {
	for step := range 2 * fitSteps {
		var move point
		var total float64
		for _, s := range samples {
			q, e := s.Place.point(), s.misfit(p)
			weight := 1 / (1 + e*e) / (s.tolerance() * s.tolerance())
			total += weight
			pull := weight * e * s.tolerance()
			move.height += pull
			if apart := p.apart(q); apart > 0 {
				for i := range p.axes {
					move.axes[i] += pull * (p.axes[i] - q.axes[i]) / apart
				}
			}
		}
		if step%2 == 1 {
			p.height = max(p.height+move.height/total, 1)
			continue
		}
		for i := range p.axes {
			p.axes[i] += move.axes[i] / total
		}
	}
	return p
}
