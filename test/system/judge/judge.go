// Package judge holds a record against the promises. It looks at nothing but the record.
package judge

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/larchain/tracewell/test/system/plan"
	"github.com/larchain/tracewell/test/system/record"
)

// A Verdict is on one promise.
type Verdict struct {
	Promise  string
	Figures  string
	Breaches []string
	Late     int // how many of those only missed a time limit
}

func (v *Verdict) breach(e record.Event, format string, args ...any) {
	where := fmt.Sprintf("%s host %d: ", e.From.UTC().Format("15:04:05.000"), e.Host)
	v.Breaches = append(v.Breaches, where+fmt.Sprintf(format, args...))
}

// late is a breach that a starved machine may explain: the right thing happened, but not in time.
func (v *Verdict) late(e record.Event, format string, args ...any) {
	v.Late++
	v.breach(e, "late: "+format, args...)
}

func (v *Verdict) require(holds bool, format string, args ...any) {
	if !holds {
		v.Breaches = append(v.Breaches, fmt.Sprintf(format, args...))
	}
}

// A history is a record, with what several verdicts need of it.
type history struct {
	events []record.Event
	plan   plan.Plan
	faults []record.Event
	stalls []record.Event
}

// Judge gives a verdict on each promise. A record that lacks the evidence for one fails it.
func Judge(events []record.Event) ([]Verdict, error) {
	h := history{events: events}
	for _, e := range events {
		switch {
		case e.Plan != nil:
			h.plan = *e.Plan
		case e.Fault != nil:
			h.faults = append(h.faults, e)
		case e.Stall != nil:
			h.stalls = append(h.stalls, e)
		}
	}
	if h.plan.Peers == nil {
		return nil, errors.New("the record of host 0 is missing")
	}
	return []Verdict{
		h.complete(), h.answers(), h.refusals(), h.available(), h.receipts(), h.retrievable(), h.repaired(),
		h.fresh(), h.liars(), h.honest(), h.resources(), Probes(events),
	}, nil
}

// Report prints the verdicts, and reports whether all promises held.
func Report(w io.Writer, verdicts []Verdict) bool {
	const shown = 12
	held := true
	for _, v := range verdicts {
		mark := "ok  "
		if len(v.Breaches) > v.Late {
			mark, held = "FAIL", false
		} else if len(v.Breaches) > 0 {
			mark, held = "LATE", false
		}
		fmt.Fprintf(w, "%s %-12s %s\n", mark, v.Promise, v.Figures)
		for _, breach := range v.Breaches[:min(len(v.Breaches), shown)] {
			fmt.Fprintf(w, "       %s\n", breach)
		}
		if len(v.Breaches) > shown {
			fmt.Fprintf(w, "       and %d more\n", len(v.Breaches)-shown)
		}
	}
	return held
}

// each visits the events that have a field set.
func each[T any](events []record.Event, field func(record.Event) *T, visit func(record.Event, T)) (count int) {
	for _, e := range events {
		if value := field(e); value != nil {
			visit(e, *value)
			count++
		}
	}
	return count
}

func (h history) requests(visit func(record.Event, record.Request)) {
	each(h.events, func(e record.Event) *record.Request { return e.Request }, visit)
}

// overlap is how long the spans on an event's host lasted during it.
func overlap(e record.Event, spans []record.Event) (total time.Duration) {
	for _, span := range spans {
		if span.Host == e.Host {
			from := slices.MaxFunc([]time.Time{e.From, span.From}, time.Time.Compare)
			to := slices.MinFunc([]time.Time{e.To, span.To}, time.Time.Compare)
			total += max(to.Sub(from), 0)
		}
	}
	return total
}

func (h history) faultsOf(kinds ...plan.Kind) []record.Event {
	return slices.DeleteFunc(slices.Clone(h.faults), func(e record.Event) bool { return !slices.Contains(kinds, e.Fault.Kind) })
}

func (h history) complete() Verdict {
	v := Verdict{Promise: "record"}
	for host := range len(h.plan.Peers) + 1 {
		v.require(slices.ContainsFunc(h.events, func(e record.Event) bool { return e.Host == host && e.Done != nil }),
			"host %d did not finish", host)
	}
	var stall time.Duration
	for _, e := range h.stalls {
		stall = max(stall, e.To.Sub(e.From))
	}
	v.Figures = fmt.Sprintf("seed %d, %d peers, %d faults and a blackout; the machine's longest stall was %.1f s",
		h.plan.Seed, len(h.plan.Peers), len(h.plan.Faults), stall.Seconds())
	return v
}

// Probes judges the documented behaviours that were tried one by one.
func Probes(events []record.Event) Verdict {
	v, orphans := Verdict{Promise: "behaviour"}, history{events: events}.orphans()
	tried := each(events, func(e record.Event) *record.Probe { return e.Probe }, func(e record.Event, p record.Probe) {
		if p.Problem != "" && !orphans[p.Block] {
			v.breach(e, "%s: %s", p.Name, p.Problem)
		}
	})
	v.require(tried > 0, "nothing was tried")
	v.Figures = fmt.Sprintf("%d probes", tried)
	return v
}
