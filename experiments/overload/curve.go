package main

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/larchain/tracewell/internal/lab"
	"github.com/larchain/tracewell/internal/lab/generate"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/report"
	"github.com/larchain/tracewell/internal/lab/workload"
)

// A curve has a point for each rising step of a run.
type curve struct {
	name   string
	points []point
	// recoveryS runs from the end of the heaviest load to the last second in which
	// a request was refused, or the median was over twice that of the lightest load.
	recoveryS float64
}

// A point covers the second half of a step, when queues have had time to fill.
// Rates are a second, and latencies those of the requests that were answered.
type point struct {
	offered, goodput, p50, p99, lagP99 float64
	// useful is the bytes a second that answered requests have verified, and uplinks what the live peers could send, or zero.
	useful, uplinks float64
}

// A request is one for a stored block. Its times count from the first step.
type request struct {
	due, end, lag float64
	answered      bool
	used          int // bytes
}

func readCurve(dir string) (curve, error) {
	scenario, requests, err := readRequests(filepath.Join(dir, lab.HistoryFile))
	if err != nil {
		return curve{}, err
	}
	var last float64
	for _, r := range requests {
		last = max(last, r.due)
	}
	c, steps := curve{name: filepath.Base(dir)}, float64(len(generate.OverloadSteps))
	length := 1000 * math.Round(last/1000) / steps
	for i := range len(generate.OverloadSteps) - 1 {
		p := measure(requests, (float64(i)+0.5)*length, float64(i+1)*length)
		p.uplinks = uplinksAt(scenario, scenario.Warmup+workload.Seconds((float64(i)+0.5)*length/1000))
		c.points = append(c.points, p)
	}
	for at, calm := (steps-1)*length, (steps-1)*length; at < last; at += 1000 {
		refused := slices.ContainsFunc(requests, func(r request) bool { return !r.answered && r.due >= at && r.due < at+1000 })
		if refused || measure(requests, at, at+1000).p50 > 2*c.points[0].p50 {
			c.recoveryS = (at + 1000 - calm) / 1000
		}
	}
	return c, nil
}

// uplinksAt returns the bytes a second that the live peers can send, or zero if the scenario does not set that.
func uplinksAt(s workload.Scenario, at workload.Seconds) float64 {
	peers := s.Peers
	for _, e := range s.Events {
		if e.Do == workload.Kill && e.At <= at {
			peers -= workload.Count(e.Share, peers)
		}
	}
	return float64(peers) * s.UplinkMbit * 1e6 / 8
}

func readRequests(path string) (s workload.Scenario, requests []request, err error) {
	history, err := os.Open(path)
	if err != nil {
		return s, nil, err
	}
	defer history.Close()
	var zero record.MS
	for entries := json.NewDecoder(history); entries.More(); {
		// These fields are the same in the first release's histories, which record.Read refuses.
		var e struct {
			At      record.MS `json:"at_ms"`
			Run     *record.Run
			Phase   *record.Phase
			Request *record.Request
		}
		err := entries.Decode(&e)
		switch r := e.Request; {
		case err != nil:
			return s, nil, err
		case e.Run != nil && !e.Run.Scenario.Overloaded && *program == "":
			return s, nil, fmt.Errorf("%s is not of a workload from `lab generate --variant overload`", path)
		case e.Run != nil:
			s, zero = e.Run.Scenario, record.Millis(e.Run.Scenario.Warmup.Duration())
		case e.Phase != nil && *e.Phase == record.Traffic:
			zero += e.At
		case r != nil && r.Stored && !r.Probe && !r.Ageing:
			requests = append(requests, request{float64(r.Due - zero), float64(e.At - zero), float64(r.Spent.Lag), r.Digest != "", r.Spent.Used})
		}
	}
	return s, requests, nil
}

func measure(requests []request, from, to float64) (p point) {
	var waits, lags []float64
	for _, r := range requests {
		if r.answered && r.end >= from && r.end < to {
			p.goodput += 1000 / (to - from)
			p.useful += float64(r.used) * 1000 / (to - from)
		}
		if r.due >= from && r.due < to {
			if lags = append(lags, r.lag); r.answered {
				waits = append(waits, r.end-r.due)
			}
		}
	}
	p.offered, p.lagP99 = float64(len(lags))*1000/(to-from), float64(report.Percentile(lags, 0.99))
	p.p50, p.p99 = float64(report.Percentile(waits, 0.5)), float64(report.Percentile(waits, 0.99))
	return p
}

func (c curve) peak() (most float64) {
	for _, p := range c.points {
		most = max(most, p.goodput)
	}
	return most
}

func (c curve) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s\n%10s %10s %10s %10s %10s %10s %14s %14s\n", c.name, "offered/s", "over peak", "goodput/s", "of peak", "p50 ms", "p99 ms", "lab's lag, ms", "uplinks useful")
	for _, p := range c.points {
		fmt.Fprintf(&b, "%10.0f %10.1f %10.0f %9.0f%% %10.0f %10.0f %14.0f", p.offered, p.offered/c.peak(), p.goodput, 100*p.goodput/c.peak(), p.p50, p.p99, p.lagP99)
		if p.useful > 0 && p.uplinks > 0 {
			fmt.Fprintf(&b, " %13.0f%%", 100*p.useful/p.uplinks)
		}
		b.WriteByte('\n')
	}
	fmt.Fprintf(&b, "back to normal %.0f s after the load's end\n", c.recoveryS)
	return b.String()
}
