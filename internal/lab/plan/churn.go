package plan

import (
	"math"
	"time"
)

// departures draws the times at which hosts leave, as a Poisson process.
func (p *planner) departures() []time.Duration {
	var times []time.Duration
	perHour := p.ChurnPerHour * float64(len(p.hosts))
	for hours := p.random.ExpFloat64() / perHour; hours < p.End().Hours(); hours += p.random.ExpFloat64() / perHour {
		times = append(times, time.Duration(hours*float64(time.Hour)))
	}
	return times
}

func (p *planner) churn(at time.Duration) {
	up := p.up(at)
	if len(up) == 0 {
		return
	}
	leaver := p.leaver(up, at)
	back := never
	if after := at + p.ReturnAfter.Duration(); p.random.Float64() < p.ChurnReturn && after <= p.End() {
		back = after
	}
	p.takeDown(Step{At: at, Do: Leave}, []int{leaver}, Restart, back)
	p.join(at, len(p.hosts[leaver].peers), nil)
	p.lastDeparture = at
}

// leaver draws among hosts, which are in random order, in proportion to the
// Weibull hazard that each has run since the last departure.
func (p *planner) leaver(up []int, at time.Duration) int {
	if p.ChurnShape == 1 { // age makes no difference
		return up[0]
	}
	leaver, total, shape := up[0], 0.0, float64(p.ChurnShape)
	for _, h := range up {
		born := p.hosts[h].bornHours
		hazard := math.Pow(at.Hours()-born, shape) - math.Pow(max(0, p.lastDeparture.Hours()-born), shape)
		if total += hazard; p.random.Float64()*total < hazard {
			leaver = h
		}
	}
	return leaver
}

// ageHosts gives the first hosts the ages that they would have after a long time of churn.
func (p *planner) ageHosts() {
	if p.ChurnPerHour == 0 || p.ChurnShape == 1 {
		return
	}
	const meanLives = 200 // for which each host's place has been churning
	random, shape := p.Random("ages", 0), float64(p.ChurnShape)
	scale := 1 / p.ChurnPerHour / math.Gamma(1+1/shape)
	for h := range p.hosts {
		for next := -meanLives / p.ChurnPerHour; next < 0; next += scale * math.Pow(random.ExpFloat64(), 1/shape) {
			p.hosts[h].bornHours = next
		}
	}
}
