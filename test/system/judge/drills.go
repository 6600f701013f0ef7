package judge

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/larchain/tracewell/test/system/plan"
	"github.com/larchain/tracewell/test/system/record"
)

// Answers judges the answers of a record that has no plan.
func Answers(events []record.Event) Verdict { return history{events: events}.answers() }

// Refusals judges the form and time of the refusals of a record that has no plan.
func Refusals(events []record.Event) Verdict { return history{events: events}.refusals() }

// Found judges requests for stored blocks. During a fault they may be refused as unavailable, and otherwise not at all.
// An overload must leave most of them answered.
func Found(events []record.Event) Verdict {
	v := Verdict{Promise: "found"}
	var faults []record.Event
	var longest time.Duration
	answered := map[string]time.Time{} // each call's last answer
	for _, e := range events {
		if e.Request != nil && e.Request.Digest != "" {
			answered[e.Request.Call] = e.To
		}
		if e.Fault != nil {
			faults, longest = append(faults, e), max(longest, e.To.Sub(e.From))
		}
	}
	during, unavailable := 0, 0
	asked := each(events, func(e record.Event) *record.Request { return e.Request }, func(e record.Event, r record.Request) {
		struck := overlap(e, faults) > 0
		if struck {
			during++
		}
		if struck && r.OutOfReach() {
			unavailable++
		} else if r.Digest == "" {
			breach := v.breach
			if r.Refused == "unavailable" && answered[r.Call].After(e.To) {
				breach = v.late
			}
			breach(e, "%s, block %d, after %v: %s%s", r.Via, r.Block, e.To.Sub(e.From).Round(time.Millisecond), r.Message, r.Malformed)
		}
	})
	v.require(asked > 0, "nothing was asked")
	overload := slices.ContainsFunc(faults, func(e record.Event) bool { return e.Fault.Kind == plan.Overload })
	v.require(!overload || 2*unavailable <= during, "over half of the requests in an overload were refused")
	v.Figures = fmt.Sprintf("%d requests; %d in %d outages of up to %.1f s, of which %d were unavailable", asked, during, len(faults), longest.Seconds(), unavailable)
	return v
}

// Rescues judges the shards that deaths left scarce: each is on 5 hosts again in 45 s.
func Rescues(events []record.Event) Verdict {
	v := Verdict{Promise: "rescued"}
	last := 0
	var slowest time.Duration
	scarce := each(events, func(e record.Event) *record.Rescue { return e.Rescue }, func(e record.Event, r record.Rescue) {
		took := e.To.Sub(e.From)
		slowest = max(slowest, took)
		if r.Before == 1 {
			last++
		}
		if r.After < 5 {
			v.breach(e, "%s went from %d copies to %d in %.1f s", r.Shard, r.Before, r.After, took.Seconds())
		} else if took > 45*time.Second {
			v.late(e, "%s went from %d copies to 5 in %.1f s", r.Shard, r.Before, took.Seconds())
		}
	})
	v.require(last > 0, "no shard was down to its last copy")
	v.Figures = fmt.Sprintf("%d scarce shards of bundles or locators, %d with one copy; the slowest took %.1f s", scarce, last, slowest.Seconds())
	return v
}

// Waits judges what is promised within a time.
func Waits(events []record.Event) Verdict {
	v := Verdict{Promise: "in time"}
	var figures []string
	each(events, func(e record.Event) *record.Wait { return e.Wait }, func(e record.Event, w record.Wait) {
		took := e.To.Sub(e.From).Round(time.Second)
		figures = append(figures, fmt.Sprint(w.Name, " ", took))
		if w.Problem != "" {
			v.breach(e, "%s: %s", w.Name, w.Problem)
		} else if took > w.Limit {
			v.late(e, "%s after %v, not %v; before that: %s", w.Name, took, w.Limit, w.Before)
		}
	})
	v.require(len(figures) > 0, "nothing was awaited")
	v.Figures = strings.Join(figures, "; ")
	return v
}
