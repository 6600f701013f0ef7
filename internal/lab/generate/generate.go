// Package generate writes the reference workload and its variants from a seed.
package generate

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A Variant is a twist on the reference workload.
type Variant string

// The variants.
const (
	Reference Variant = "reference"
	// MassDeath kills a fifth of the hosts halfway through.
	MassDeath Variant = "mass-death"
	// Hot sends half of the requests after the warm-up to one transaction.
	Hot Variant = "hot"
	// Auditor adds a client that reads whole blocks in order.
	Auditor Variant = "auditor"
	// Overload takes the rate for the network's capacity, and offers [OverloadSteps] of it.
	Overload Variant = "overload"
	// State adds as many reads of state as there are traces, and a fifth as many calls.
	State Variant = "state"
)

// OverloadSteps are multiples of the rate, which share the time after the warm-up equally.
// The last shows the recovery, and the warm-up has the same rate.
var OverloadSteps = [...]float64{0.1, 0.3, 0.6, 1, 1.5, 3, 10, 0.3}

// ThreefoldStep is the index of 3 in OverloadSteps.
const ThreefoldStep = 5

// Traffic says what clients ask for.
type Traffic struct {
	Variant  Variant
	Clients  int
	Rate     float64 // requests a second, from all clients together
	Duration time.Duration
	// AuditorRate is the whole blocks a second that the auditor asks for.
	AuditorRate float64
}

// The mix of requests.
const (
	zipfExponent    = 0.9
	unknownShare    = 0.005
	wholeBlockShare = 0.02
	positionShare   = 0.03
	prestateShare   = 0.07
	structLogShare  = 0.02
	// tipShare of requests go to the newest tipBlocks, if the chain grows.
	tipShare, tipBlocks = 0.1, 10
	maxRequests         = 20_000_000
)

// Workload adds requests, and the variant's events, to a scenario.
func Workload(s workload.Scenario, t Traffic) (*workload.Workload, error) {
	if t.Variant == MassDeath {
		halfway := workload.Seconds(t.Duration.Seconds() / 2)
		s.Events = append(slices.Clip(s.Events), workload.Event{At: halfway, Do: workload.Kill, Share: 0.2})
	}
	s.Overloaded = s.Overloaded || t.Variant == Overload
	if err := errors.Join(s.Validate(), t.validate()); err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(s.Seed, 1))
	blocks := newPopularity(s.Blocks, random)
	hot := workload.Request{Block: blocks.draw(random), Tx: new(0.5), By: workload.ByHash, Tracer: workload.CallTracer}

	w := &workload.Workload{Scenario: s}
	for at := random.ExpFloat64() / t.rateAt(0, s); at < t.Duration.Seconds(); at += random.ExpFloat64() / t.rateAt(at, s) {
		r := ordinary(blocks.draw(random), random)
		switch {
		case t.Variant == Hot && at >= float64(s.Warmup) && random.Float64() < 0.5:
			r = hot
		case s.BlockIntervalMS > 0 && random.Float64() < tipShare:
			r.Block = -1 - random.Int64N(tipBlocks)
		}
		r.AtMS, r.Client = math.Floor(at*1000), random.IntN(t.Clients)
		w.Requests = append(w.Requests, r)
	}
	if t.Variant == Auditor {
		for i := range min(int64(t.AuditorRate*t.Duration.Seconds()), int64(s.Blocks)) {
			w.Requests = append(w.Requests, workload.Request{
				AtMS: math.Floor(float64(i) * 1000 / t.AuditorRate), Client: t.Clients,
				Block: i + 1, By: workload.ByPosition, Tracer: workload.CallTracer,
			})
		}
	}
	if t.Variant == State {
		for i := range len(w.Requests) * 6 / 5 {
			r := workload.Request{Block: blocks.draw(random), Tx: new(float64(random.IntN(1000)) / 1000), By: workload.ByState, Tracer: workload.CallTracer}
			if r.AtMS, r.Client = math.Floor(random.Float64()*t.Duration.Seconds()*1000), random.IntN(t.Clients); i%6 == 0 {
				r.By = workload.ByCall
			}
			w.Requests = append(w.Requests, r)
		}
	}
	slices.SortStableFunc(w.Requests, func(a, b workload.Request) int { return cmp.Compare(a.AtMS, b.AtMS) })
	return w, nil
}

func (t Traffic) rateAt(seconds float64, s workload.Scenario) float64 {
	if t.Variant != Overload {
		return t.Rate
	}
	step := len(OverloadSteps) - 1
	if warmup := float64(s.Warmup); seconds >= warmup {
		step = int((seconds - warmup) / (t.Duration.Seconds() - warmup) * float64(len(OverloadSteps)))
	}
	return t.Rate * OverloadSteps[step]
}

func (t Traffic) validate() error {
	switch {
	case t.Clients < 1 || t.Clients >= workload.MaxClients:
		return fmt.Errorf("there must be from 1 to %d clients", workload.MaxClients-1)
	case !(t.Rate > 0 && t.Duration > 0) || t.Variant == Auditor && !(t.AuditorRate > 0):
		return errors.New("rates and the duration must be above 0")
	case t.Rate*t.Duration.Seconds() > maxRequests:
		return fmt.Errorf("the rate and duration make over %d requests", maxRequests)
	}
	return nil
}

func ordinary(block int64, random *rand.Rand) workload.Request {
	r := workload.Request{Block: block, Tx: new(float64(random.IntN(1000)) / 1000), By: workload.ByHash, Tracer: workload.CallTracer}
	switch x := random.Float64(); {
	case x < wholeBlockShare:
		r.By, r.Tx = workload.ByPosition, nil
		return r
	case x < wholeBlockShare+positionShare:
		r.By = workload.ByPosition
	case x < wholeBlockShare+positionShare+unknownShare:
		r.By = workload.ByUnknown
	}
	switch x := random.Float64(); {
	case x < prestateShare:
		r.Tracer = workload.PrestateTracer
	case x < prestateShare+structLogShare:
		r.Tracer = workload.StructLogger
	}
	return r
}

// EvenShares splits a share of peers equally among the behaviours of [workload.Mixed].
func EvenShares(total float64) workload.Shares {
	if total == 0 {
		return nil
	}
	shares := workload.Shares{}
	for _, b := range workload.Mixed() {
		shares[b] = total / float64(len(workload.Mixed()))
	}
	return shares
}

// TightCapacity returns a range of offers, from 40 MB where the data allows,
// that together come to 1.8 times what the scenario's copies need.
func TightCapacity(s workload.Scenario) []float64 {
	const storedMBPerBlock, headroom = 0.2, 1.8
	mean := headroom * item.Copies * storedMBPerBlock * s.BlockScale * float64(s.Blocks) / float64(s.Peers)
	least := math.Ceil(min(40, 0.75*mean))
	return []float64{least, max(least, math.Floor(2*mean-least))}
}

// popularity draws blocks by Zipf's law.
type popularity struct {
	byRank     []int64
	cumulative []float64
}

// newPopularity ranks blocks by their age times a wide random factor, so that
// new blocks tend to rank high, and any block can.
func newPopularity(blocks uint64, random *rand.Rand) popularity {
	const spread = 2 // standard deviation of the factor's logarithm
	p := popularity{make([]int64, blocks), make([]float64, blocks)}
	score := make([]float64, blocks)
	var sum float64
	for i := range p.byRank {
		p.byRank[i] = int64(i + 1)
		score[i] = float64(len(score)-i) * math.Exp(spread*random.NormFloat64())
		sum += math.Pow(float64(i+1), -zipfExponent)
		p.cumulative[i] = sum
	}
	slices.SortFunc(p.byRank, func(a, b int64) int { return cmp.Compare(score[a-1], score[b-1]) })
	return p
}

func (p popularity) draw(random *rand.Rand) int64 {
	rank, _ := slices.BinarySearch(p.cumulative, random.Float64()*p.cumulative[len(p.cumulative)-1])
	return p.byRank[rank]
}
