package report

import (
	"bytes"
	"encoding/json"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/workload"
)

// encode returns the history of a sound run with a warm-up of 1 s, and some more entries.
func encode(t testing.TB, more ...record.Entry) []byte {
	t.Helper()
	var out bytes.Buffer
	for _, e := range append([]record.Entry{
		{Run: &record.Run{Version: record.Version, Scenario: workload.Scenario{Warmup: 1}}},
		{Phase: new(record.Traffic)},
		{Stored: &record.Stored{Block: 1, Hosts: 5}},
		{Copies: &record.Copies{Block: 1, Bundle: 8, Locator: 8}},
	}, more...) {
		if err := json.NewEncoder(&out).Encode(e); err != nil {
			t.Fatal(err)
		}
	}
	return out.Bytes()
}

func compute(t *testing.T, more ...record.Entry) *Report {
	t.Helper()
	r, err := Compute(bytes.NewReader(encode(t, more...)))
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// asked returns a request for a stored transaction by hash, rightly answered, as change leaves it.
func asked(id int, due, latency record.MS, change func(*record.Request)) []record.Entry {
	req := &record.Request{ID: id, Due: due, Block: 1, By: workload.ByHash, Stored: true, Digest: "aa"}
	if change(req); req.Digest == "" {
		return []record.Entry{{At: due + latency, Request: req}}
	}
	return []record.Entry{{At: due + latency, Request: req}, {Check: &record.Check{ID: id, Digest: "aa"}}}
}

func refuse(r *record.Request) { r.Digest = "" }

func fault(at record.MS, do workload.Action) record.Entry {
	return record.Entry{At: at, Fault: &record.Fault{Do: do}}
}

func TestLatencyCoversOnlyWarmRequestsByHash(t *testing.T) {
	var entries []record.Entry
	for i := 1; i <= 99; i++ {
		entries = append(entries, asked(i, 2000, record.MS(i), func(*record.Request) {})...)
	}
	for i, change := range []func(*record.Request){
		refuse,
		func(r *record.Request) { r.First = true },
		func(r *record.Request) { r.Repeat = true },
		func(r *record.Request) { r.Due = 999 },
		func(r *record.Request) { r.By = workload.ByPosition },
		func(r *record.Request) { r.Stored = false },
		func(r *record.Request) { r.Probe = true },
	} {
		entries = append(entries, asked(100+i, 2000, 7000, change)...)
	}
	r := compute(t, entries...)
	text, err := json.Marshal(r)
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{
		`"requests":105,"checked":104,"wrong":0`, `"refused_stored":1`,
		`"warm_requests":100,"p50_ms":50,"p99_ms":99,"p999_ms":null,"first_requests":1,"first_p50_ms":7000`,
	} {
		if !bytes.Contains(text, []byte(want)) {
			t.Errorf("no %s in %s", want, text)
		}
	}
}

func TestEachBrokenPromiseIsNamed(t *testing.T) {
	if r := compute(t); len(r.Broken)+len(r.Missed) > 0 {
		t.Fatalf("a sound run has %v and %v", r.Broken, r.Missed)
	}
	for want, entries := range map[string][]record.Entry{
		"differed":            asked(1, 0, 1, func(r *record.Request) { r.Digest = "bb" }),
		"not compared":        asked(1, 0, 1, func(*record.Request) {})[:1],
		"at the sweep":        asked(1, 0, 1, func(r *record.Request) { r.Probe, r.Digest = true, "" }),
		"100.00% of requests": asked(1, 0, 1, refuse),
		"no record":           {{Missing: &record.Missing{}}},
		"have no sound":       {{Copies: &record.Copies{Block: 1, Locator: 8}}},
		"have a locator":      {{Copies: &record.Copies{Block: 1, Bundle: 8}}},
		"known to serve":      {{Copies: &record.Copies{Block: 1, Bundle: 4, Locator: 8, Served: 4}}},
		"serve a page":        {{IndexCopies: &record.IndexCopies{Items: 1, Fewest: 4, Served: 4}}},
		"from 5 hosts":        {{Stored: &record.Stored{Block: 1, Hosts: 4}}},
		"not the chain's":     {{Foreign: &record.Foreign{}}},
		"undetected":          {{Invalid: &record.Invalid{}}},
		"had dropped":         {{Reasked: &record.Contact{}}},
		"as liars":            {{Ban: &record.Ban{Contact: record.Contact{Honest: true}}}},
		"than they offer":     {{Peer: &record.Peer{Capacity: 10, PeakBytes: 11}}},
		"by themselves":       {fault(0, record.Crash)},
		"30 minutes":          {{At: 5, Fresh: &record.Fresh{}}},
	} {
		if r := compute(t, entries...); len(r.Broken) != 1 || !strings.Contains(r.Broken[0], want) {
			t.Errorf("broken: %q, want just %q", r.Broken, want)
		}
	}
}

func TestUnderFiveHonestCopiesAreOnlyAMissedTargetWhileFiveHostsServe(t *testing.T) {
	r := compute(t, record.Entry{Copies: &record.Copies{Block: 1, Bundle: 4, Locator: 8, Served: 5}})
	if len(r.Broken) > 0 || len(r.Missed) != 1 {
		t.Errorf("broken: %q; missed: %q", r.Broken, r.Missed)
	}
}

func TestOutagesAreSetApart(t *testing.T) {
	entries := []record.Entry{
		fault(10_000, workload.Partition), fault(20_000, workload.StopBridges),
		fault(30_000, plan.Heal), fault(40_000, plan.StartBridges),
		{At: 43_000, Fresh: &record.Fresh{Final: 9000, Traceable: true}},
	}
	entries = append(entries, asked(1, 5000, 10_000, refuse)...)
	entries = append(entries, asked(2, 31_000, 10_000, refuse)...)
	r := compute(t, entries...)
	if r.FreshMaxS != 4 || r.FreshOutageMaxS != 34 || r.RefusedStored != 2 || r.RefusedWhole != 1 {
		t.Errorf("got %+v and %+v", r.Freshness, r.Answers)
	}
	r = compute(t, fault(0, workload.StopBridges), record.Entry{At: 9000, Fresh: &record.Fresh{Final: 1000}})
	if len(r.Broken) > 0 || !math.IsInf(float64(r.FreshOutageMaxS), 1) {
		t.Errorf("with no bridge: %q, %+v", r.Broken, r.Freshness)
	}
}

func TestRefusalsBreakAPromise(t *testing.T) {
	const requests = 2000
	for name, c := range map[string]struct {
		reason     query.Reason
		refused    int
		overloaded bool
		before     []record.Entry
		broken     bool
	}{
		"one in a thousand":         {reason: query.Unavailable, refused: 2},
		"more":                      {reason: query.Unavailable, refused: 3, broken: true},
		"many in overload":          {reason: query.Unavailable, refused: 600, overloaded: true},
		"a false cause in overload": {reason: query.TooRecent, refused: 3, overloaded: true, broken: true},
		"one not found":             {reason: query.NotFound, refused: 1, overloaded: true, broken: true},
		"not found in a partition":  {reason: query.NotFound, refused: 1, before: []record.Entry{fault(0, workload.Partition)}, broken: true},
	} {
		entries := append(slices.Clip(c.before), record.Entry{Run: &record.Run{Version: record.Version, Scenario: workload.Scenario{Overloaded: c.overloaded}}})
		for i := range requests {
			entries = append(entries, asked(i+1, 2000, 5, func(r *record.Request) {
				if i < c.refused {
					r.Digest, r.Refusal = "", string(c.reason)
				}
			})...)
		}
		r := compute(t, entries...)
		if len(r.Broken) > 0 != c.broken || r.NotFoundStored != c.refused*count(c.reason == query.NotFound) {
			t.Errorf("%s: broken %q, with %d not found", name, r.Broken, r.NotFoundStored)
		}
	}
}

func TestOnlyAMadeUpHashMayBeNotFound(t *testing.T) {
	for by, broken := range map[workload.By]bool{workload.ByHash: true, workload.ByUnknown: false} {
		unstored := asked(1, 2000, 5, func(r *record.Request) { r.By, r.Stored, r.Digest, r.Refusal = by, false, "", string(query.NotFound) })
		if r := compute(t, append(unstored, asked(2, 2000, 5, func(*record.Request) {})...)...); len(r.Broken) > 0 != broken {
			t.Errorf("by %s: broken %q", by, r.Broken)
		}
	}
}

func TestAProofOfAbsenceMayOnlyEndBeforeTheTransactionsBlock(t *testing.T) {
	for through, broken := range map[uint64]bool{0: false, 6: false, 7: true, 8: true} {
		absent := asked(1, 2000, 5, func(r *record.Request) {
			r.Block, r.Through, r.Stored, r.Digest, r.Refusal = 7, &through, false, "", string(query.NotFound)
		})
		if r := compute(t, append(absent, asked(2, 2000, 5, func(*record.Request) {})...)...); len(r.Broken) > 0 != broken {
			t.Errorf("through %d: broken %q", through, r.Broken)
		}
	}
}

func TestAProofThatEndsBeforeAStoredBlockIsStillARefusal(t *testing.T) {
	for through, broken := range map[uint64]bool{6: false, 7: true} {
		absent := asked(1, 2000, 5, func(r *record.Request) {
			r.Block, r.Through, r.Digest, r.Refusal = 7, &through, "", string(query.NotFound)
		})
		entries := slices.Concat(absent, asked(2, 2000, 5, func(*record.Request) {}))
		if r := compute(t, entries...); len(r.Broken) == 0 || r.RefusedStored != 1 || r.NotFoundStored != 1 {
			t.Errorf("through %d: broken %q, with %d refused and %d not found", through, r.Broken, r.RefusedStored, r.NotFoundStored)
		}
		if r := compute(t, append([]record.Entry{fault(0, workload.Partition)}, entries...)...); len(r.Broken) > 0 != broken || r.NotFoundStored != 1 {
			t.Errorf("through %d, in a partition: broken %q, with %d not found", through, r.Broken, r.NotFoundStored)
		}
	}
}

func TestCostsAreOfWarmTracesAndWhatPeersDoForThem(t *testing.T) {
	cost := func(peers int, change func(*record.Request)) []record.Entry {
		return asked(peers, 2000, 5, func(r *record.Request) {
			r.Cost = record.Cost{Peers: peers, SentBytes: 1000 * peers, ArrivedBytes: 10_000 * peers}
			change(r)
		})
	}
	r := compute(t, slices.Concat(
		cost(4, func(*record.Request) {}), cost(8, func(*record.Request) {}),
		cost(50, func(r *record.Request) { r.First = true }), cost(60, func(r *record.Request) { r.Ageing = true }),
		[]record.Entry{{Peer: &record.Peer{Usage: record.Usage{Relays: 3, RelayedBytes: 6000}}}},
	)...)
	if want := (Costs{AskedMean: 7, PeersSentKBMean: 62, ClientSentKBMean: 6}); r.Costs != want || r.Requests != 3 {
		t.Errorf("%d requests cost %+v, want 3 and %+v", r.Requests, r.Costs, want)
	}
}

func TestALateLabSaysSo(t *testing.T) {
	if r := compute(t, asked(1, 0, 90, func(r *record.Request) { r.Spent.Lag = 80 })...); r.KeptUp {
		t.Errorf("kept up with %+v", r.Pace)
	}
}

func FuzzCompute(f *testing.F) {
	f.Add(encode(f, append(asked(1, 2000, 5, func(*record.Request) {}), fault(1, plan.Heal), fault(2, workload.Kill))...))
	f.Fuzz(func(t *testing.T, history []byte) {
		if r, err := Compute(bytes.NewReader(history)); err == nil {
			if _, err := json.Marshal(r); err != nil {
				t.Error(err)
			}
		}
	})
}

func TestTheSlowestRequestHasTheFirstCauseThatFits(t *testing.T) {
	holder := record.Exchange{Behaviour: workload.Honest, Running: true, Locator: true, Bundle: true, RTT: 40}
	near, far := []record.MS{40}, []record.MS{150}
	for want, why := range map[Cause]*record.Why{
		Unexplained:   nil,
		NoNearBundle:  {Locator: far, Bundle: far},
		NoNearLocator: {Locator: far, Bundle: near},
		FarAsked:      {Locator: near, Bundle: near},
		BadAsked:      {Locator: near, Bundle: near, Lost: 1, Peers: []record.Exchange{holder, {Behaviour: workload.Stall, Running: true}}},
		PacketLost:    {Locator: near, Bundle: near, Lost: 1, Peers: []record.Exchange{holder}},
		SlowTransfer:  {Locator: near, Bundle: near, Peers: []record.Exchange{holder}},
	} {
		r := compute(t, asked(1, 2000, 500, func(r *record.Request) { r.Why = why })...)
		if text := string(r.DescribeSlowest()); r.Causes[want] != 1 || !strings.HasPrefix(text, "500 ms, request 1: "+string(want)) {
			t.Errorf("want %q, got %v and:\n%s", want, r.Causes, text)
		}
	}
}

func TestBlocksThatNoSweepCountedAreNotCalledLost(t *testing.T) {
	for name, entries := range map[string][]record.Entry{
		"no sweep":          {{Stored: &record.Stored{Block: 2, Hosts: 5}}},
		"a missing machine": {{Copies: &record.Copies{Block: 1}}, {Missing: &record.Missing{}}},
	} {
		var text strings.Builder
		r := compute(t, entries...)
		r.Summarize(&text)
		if said := text.String(); !math.IsNaN(float64(r.LostBlocks)) || !strings.Contains(said, "BROKEN      1 stored blocks were not counted") ||
			strings.Contains(said, "lost") || strings.Contains(said, "no sound") {
			t.Errorf("with %s, %v are lost:\n%s", name, r.LostBlocks, said)
		}
	}
}

func TestRequestsThatMetALateMachineAreSetApart(t *testing.T) {
	r := compute(t, slices.Concat(asked(1, 2000, 100, func(*record.Request) {}), asked(2, 2000, 900, func(r *record.Request) { r.Late = 21 }))...)
	if r.OnTime != (Group{1, 0, 100, 100}) || r.Late != (Group{1, 0, 900, 900}) || r.P99MS != 900 {
		t.Errorf("on time %+v, late %+v, and a p99 of %v for all", r.OnTime, r.Late, r.P99MS)
	}
}
