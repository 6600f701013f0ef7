package judge_test

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchain/tracewell/test/system/judge"
	"github.com/larchain/tracewell/test/system/plan"
	"github.com/larchain/tracewell/test/system/record"
)

// A run is the record of a small run in which every promise held, with its events by name.
type run map[string]*record.Event

func cleanRun() run {
	p := plan.Plan{Mode: plan.Mode{Dishonest: 0.5}, Peers: map[int]plan.Peer{
		1: {Behaviour: plan.Honest, Capacity: plan.Roomy},
		2: {Behaviour: plan.Junk, Capacity: plan.Roomy},
	}}
	answer := func(call string, sweep bool) *record.Request {
		return &record.Request{Outcome: record.Outcome{Digest: "right"}, Call: call, Limit: 8 * time.Second, Block: 7, Stored: true, Sweep: sweep}
	}
	r := run{
		"plan":      {Plan: &p},
		"answer":    {Host: 1, Request: answer("a", false)},
		"refusal":   {Host: 1, Request: &record.Request{Outcome: record.Outcome{Refused: "unavailable"}, Limit: 8 * time.Second}},
		"reference": {Host: 1, Reference: &record.Reference{Call: "a", Digest: "right"}},
		"fresh":     {Fresh: &record.Fresh{Block: 7, Traced: true}},
		"blackout":  {Fault: &plan.Fault{Kind: plan.Blackout}},
		"stored":    {Stored: &record.Stored{Block: 7, Signers: 5, Survivors: 1}},
		"whole":     {Host: 2, Request: answer("a", true)},
		"by hash":   {Host: 2, Request: answer("a", true)},
		"held":      {Host: 1, Held: &record.Held{Blocks: []uint64{7}}},
		"liar":      {Host: 2, Liar: &record.Liar{Outcome: record.Outcome{Refused: "invalid_proof"}, Banned: true}},
		"usage":     {Host: 1, Usage: &record.Usage{Folder: plan.Roomy, Resident: 40e6}},
		"probe":     {Probe: &record.Probe{Name: "exits"}},
		"done 0":    {Done: &record.Done{}},
		"done 1":    {Host: 1, Done: &record.Done{Banned: []int{2}}},
		"done 2":    {Host: 2, Done: &record.Done{}},
	}
	for _, e := range r {
		e.From, e.To = time.Unix(1000, 0), time.Unix(1001, 0)
	}
	return r
}

func (r run) delay(name string, d time.Duration) { r[name].To = r[name].To.Add(d) }

func (r run) refuse(name string) { r[name].Request.Outcome = record.Outcome{Refused: "unavailable"} }

func (r run) deny(name string, through uint64) {
	r[name].Request.Outcome = record.Outcome{Refused: "not_found", Through: &through}
}

func (r run) loseLocator() { r["probe"].Probe.Block, r["probe"].Probe.Problem = 7, "unavailable" }

// during adds an event that spans another, on the same host.
func (r run) during(name string, e record.Event) {
	e.Host, e.From, e.To = r[name].Host, r[name].From, r[name].To
	r["during"] = &e
}

func TestADoctoredRecordBreaksJustItsPromise(t *testing.T) {
	partition := record.Event{Fault: &plan.Fault{Kind: plan.Partition}}
	for name, c := range map[string]struct {
		doctor func(run)
		broken string
	}{
		"untouched":                 {func(run) {}, ""},
		"a host's record cut short": {func(r run) { delete(r, "done 2") }, "record"},
		"a wrong answer":            {func(r run) { r["answer"].Request.Digest = "wrong" }, "answers"},
		"an answer about nothing":   {func(r run) { r["answer"].Request.Call = "b" }, "answers"},
		"a wrong answer, cut off":   {func(r run) { r["answer"].Request.Digest = "wrong"; r.during("answer", partition) }, "answers"},
		"a malformed refusal":       {func(r run) { r["refusal"].Request.Outcome = record.Outcome{Malformed: "null"} }, "refusals"},
		"not found, cut off":        {func(r run) { r["refusal"].Request.Refused = "not_found"; r.during("refusal", partition) }, "refusals"},
		"absent through its block":  {func(r run) { r.deny("answer", 7); r.during("answer", partition) }, "refusals"},
		"absent before it, cut off": {func(r run) { r.deny("answer", 6); r.during("answer", partition) }, ""},
		"absent before it":          {func(r run) { r.deny("answer", 6) }, "available"},
		"absent, and not mistyped":  {func(r run) { r.deny("refusal", 7) }, "refusals"},
		"absent, and mistyped":      {func(r run) { r.deny("refusal", 7); r["refusal"].Request.Mistyped = true }, ""},
		"mistyped, with no proof":   {func(r run) { r["refusal"].Request.Refused, r["refusal"].Request.Mistyped = "not_found", true }, "refusals"},
		"a loss behind the index":   {func(r run) { r.loseLocator() }, "behaviour"},
		"an orphan's locator":       {func(r run) { r.loseLocator(); r["stored"].Stored.Survivors = 0 }, ""},
		"a late refusal":            {func(r run) { r.delay("refusal", 8*time.Second) }, "refusals"},
		"a stalled machine":         {func(r run) { r.delay("refusal", 8*time.Second); r.during("refusal", record.Event{Stall: &struct{}{}}) }, ""},
		"a stored block refused":    {func(r run) { r.refuse("answer") }, "available"},
		"a refusal, cut off":        {func(r run) { r.refuse("answer"); r.during("answer", partition) }, ""},
		"four receipts":             {func(r run) { r["stored"].Stored.Signers = 4 }, "receipts"},
		"a lost locator":            {func(r run) { delete(r, "by hash") }, "retrievable"},
		"no repair":                 {func(r run) { delete(r, "held") }, "repaired"},
		"slow repair":               {func(r run) { r.delay("held", 6*time.Minute) }, "repaired"},
		"a stale tip":               {func(r run) { r.delay("fresh", 2*time.Minute) }, "fresh"},
		"a lie believed":            {func(r run) { r["liar"].Liar.Digest = "wrong" }, "liars"},
		"no ban":                    {func(r run) { r["liar"].Liar.Banned = false }, "liars"},
		"a ban forgotten":           {func(r run) { r["liar"].Liar.AskedAgain = 1 }, "liars"},
		"an appeal":                 {func(r run) { r["liar"].Liar.Pinged = 1 }, ""},
		"appeals without end":       {func(r run) { r["liar"].Liar.Pinged = 2 }, "liars"},
		"no liar tried":             {func(r run) { delete(r, "liar") }, "liars"},
		"a junk peer left out":      {func(r run) { r["liar"].Host = 1 }, "liars"},
		"no ban to look at":         {func(r run) { r["done 1"].Done.Banned = nil }, "honest"},
		"an honest peer banned":     {func(r run) { r["done 2"].Done.Banned = []int{1} }, "honest"},
		"a byte too many":           {func(r run) { r["usage"].Usage.Folder++ }, "resources"},
		"too much memory":           {func(r run) { r["usage"].Usage.Resident = 61e6 }, "resources"},
		"no peer measured":          {func(r run) { delete(r, "usage") }, "resources"},
		"a tight run with room":     {func(r run) { r["plan"].Plan.Mode.Offer = plan.Roomy }, "resources"},
		"a tight run without":       {func(r run) { r["plan"].Plan.Mode.Offer, r["usage"].Usage.Items = plan.Roomy, plan.Roomy }, ""},
		"a failed probe":            {func(r run) { r["probe"].Probe.Problem = "exit code 2" }, "behaviour"},
	} {
		t.Run(name, func(t *testing.T) {
			r := cleanRun()
			c.doctor(r)
			var events []record.Event
			for _, e := range r {
				events = append(events, *e)
			}
			verdicts, err := judge.Judge(events)
			if err != nil {
				t.Fatal(err)
			}
			for _, v := range verdicts {
				if (len(v.Breaches) > 0) != (v.Promise == c.broken) {
					t.Errorf("%s has the breaches %q", v.Promise, v.Breaches)
				}
			}
			known := slices.ContainsFunc(verdicts, func(v judge.Verdict) bool { return v.Promise == c.broken })
			if held := judge.Report(io.Discard, verdicts); held == known || known != (c.broken != "") {
				t.Errorf("the report says that all held: %v", held)
			}
		})
	}
}

func TestRecoveriesNeedEverySignedItemAndReusedLaps(t *testing.T) {
	reused, first := record.Recovery{ReusedLap: true, Asked: 9}, record.Recovery{Asked: 9}
	for name, c := range map[string]struct {
		recoveries []record.Recovery
		held       bool
	}{
		"half in reused laps": {[]record.Recovery{reused, first}, true},
		"fewer":               {[]record.Recovery{reused, first, first}, false},
		"no power loss":       {nil, false},
		"nothing signed":      {[]record.Recovery{reused, {ReusedLap: true}}, false},
		"a lost item":         {[]record.Recovery{reused, {Asked: 9, Missing: "block 7"}}, false},
	} {
		var events []record.Event
		for _, r := range c.recoveries {
			events = append(events, record.Event{Recovery: &r})
		}
		if v := judge.Recoveries(events); (len(v.Breaches) == 0) != c.held {
			t.Errorf("%s: the breaches are %q", name, v.Breaches)
		}
	}
}

func TestAnOutageExcusesOnlyUnavailable(t *testing.T) {
	start := time.Now()
	outage := record.Event{From: start, To: start.Add(time.Minute), Fault: &plan.Fault{Kind: plan.Blackout}}
	for name, c := range map[string]struct {
		at      time.Duration
		outcome record.Outcome
		held    bool
	}{
		"an answer":             {time.Hour, record.Outcome{Digest: "a"}, true},
		"unavailable during it": {time.Second, record.Outcome{Refused: "unavailable"}, true},
		"not found during it":   {time.Second, record.Outcome{Refused: "not_found"}, false},
		"unavailable after it":  {time.Hour, record.Outcome{Refused: "unavailable"}, false},
	} {
		request := record.Event{From: start.Add(c.at), To: start.Add(c.at + time.Second), Request: &record.Request{Outcome: c.outcome}}
		if v := judge.Found([]record.Event{outage, request}); (len(v.Breaches) == 0) != c.held {
			t.Errorf("%s: the breaches are %q", name, v.Breaches)
		}
	}
}

func TestARescueNeedsALastCopyAndFiveInTime(t *testing.T) {
	start := time.Now()
	for name, c := range map[string]struct {
		rescue record.Rescue
		took   time.Duration
		held   bool
	}{
		"in time":      {record.Rescue{Before: 1, After: 5}, 45 * time.Second, true},
		"late":         {record.Rescue{Before: 1, After: 5}, 46 * time.Second, false},
		"too few":      {record.Rescue{Before: 1, After: 4}, time.Second, false},
		"no last copy": {record.Rescue{Before: 2, After: 5}, time.Second, false},
	} {
		if v := judge.Rescues([]record.Event{{From: start, To: start.Add(c.took), Rescue: &c.rescue}}); (len(v.Breaches) == 0) != c.held {
			t.Errorf("%s: the breaches are %q", name, v.Breaches)
		}
	}
}

func TestALateWaitFailsButIsToldFromOneThatNeverEnded(t *testing.T) {
	start := time.Now()
	for mark, e := range map[string]record.Event{
		"ok":   {To: start.Add(time.Minute), Wait: &record.Wait{Limit: time.Minute}},
		"LATE": {To: start.Add(time.Hour), Wait: &record.Wait{Limit: time.Minute}},
		"FAIL": {To: start.Add(time.Hour), Wait: &record.Wait{Limit: time.Minute, Problem: "7 copies"}},
	} {
		e.From = start
		var report strings.Builder
		held := judge.Report(&report, []judge.Verdict{judge.Waits([]record.Event{e})})
		if held != (mark == "ok") || !strings.HasPrefix(report.String(), mark) {
			t.Errorf("want %s, got %q; held: %v", mark, &report, held)
		}
	}
}

func TestAnOverloadExcusesOnlyHalf(t *testing.T) {
	start := time.Now()
	during := func(e record.Event) record.Event {
		e.From, e.To = start, start.Add(time.Second)
		return e
	}
	refusal := during(record.Event{Request: &record.Request{Outcome: record.Outcome{Refused: "unavailable"}}})
	events := []record.Event{during(record.Event{Fault: &plan.Fault{Kind: plan.Overload}}), during(record.Event{Request: &record.Request{Outcome: record.Outcome{Digest: "a"}}}), refusal}
	if half, more := judge.Found(events), judge.Found(append(events, refusal)); len(half.Breaches) > 0 || len(more.Breaches) == 0 {
		t.Errorf("the breaches are %q for half, and %q for more", half.Breaches, more.Breaches)
	}
}

func TestNotFoundIsTrueOnlyOfEarlierBlocks(t *testing.T) {
	for through, want := range map[uint64]bool{6: true, 7: false, 8: false} {
		if r := (record.Request{Outcome: record.Outcome{Refused: "not_found", Through: &through}, Block: 7}); r.OutOfReach() != want {
			t.Errorf("not_found through block %d, for a transaction of block 7: excused is %v", through, !want)
		}
	}
}
