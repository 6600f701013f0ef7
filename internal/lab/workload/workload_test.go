package workload

import (
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
)

const (
	head        = `{"seed": 0, "blocks": 10, "peers": 20`
	oneRequest  = `{"at_ms": 1520, "client": 311, "block": 7, "tx": 0.42, "by": "hash", "tracer": "callTracer"}`
	withAnEvent = head + `, "network": "WAN", "dishonest": {"Junk": 0.1}, "events": [{"at_s": 3, "do": "Pause", "region": "EU", "for_s": 2}]}`
)

func TestFilesAsEditorsSaveThem(t *testing.T) {
	s, err := ParseScenario([]byte("\ufeff" + withAnEvent + "\r\n"))
	if err != nil {
		t.Fatal(err)
	}
	if s.Network != WAN || s.Dishonest[Junk] != 0.1 || s.Events[0].Do != Pause || s.Events[0].Region != "eu" || s.Settle != 60 {
		t.Errorf("read %+v", s)
	}
	requests, err := ParseRequests([]byte("\ufeff" + oneRequest + "\r\n\r\n" + oneRequest))
	if err != nil || len(requests) != 2 {
		t.Fatalf("read %d requests: %v", len(requests), err)
	}
	saved, dir := &Workload{s, requests}, t.TempDir()
	if err := saved.Save(dir); err != nil {
		t.Fatal(err)
	}
	if loaded, err := Load(dir); err != nil || !reflect.DeepEqual(loaded, saved) {
		t.Errorf("loaded %+v, %v; saved %+v", loaded, err, saved)
	}
}

func TestBadScenariosNameTheCause(t *testing.T) {
	event := func(e string) string { return head + `, "events": [` + e + `]}` }
	for text, want := range map[string]string{
		``:                           "empty",
		`{"blocks": 1, "peers": 1}`:  "seed is missing",
		`{"seed": 1, "blocks": 1}`:   "peers is 0",
		head + `, "pears": 1}`:       `"pears"`,
		head + `} {}`:                "text follows",
		head + `, "settle_s": "1m"}`: `settle_s" cannot be string`,
		head + `, "network": "dsl"}`: "not one of lan, wan",

		head + `, "capacity_mb": [9, 1]}`:                   "capacity_mb",
		head + `, "dishonest": {"liar": 0.1}}`:              `"liar" is not one of`,
		head + `, "dishonest": {"junk": 0.6, "drip": 0.6}}`: "over 1",

		event(`{"do": "explode"}`):                          `event 1: do "explode"`,
		event(`{"do": "pause", "share": 0.1}`):              "pause needs for_s",
		event(`{"do": "wipe", "share": 0.1, "for_s": 1}`):   "wipe takes no for_s",
		event(`{"do": "kill", "region": "mars"}`):           `"mars"`,
		event(`{"do": "reorg", "depth": 128}`):              "depth is 128",
		event(`{"do": "kill_holders", "block": 11}`):        "block 11",
		event(`{"do": "kill", "share": 1, "region": "eu"}`): "not both",
	} {
		if _, err := ParseScenario([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", text, err, want)
		}
	}
}

func TestBadRequestsNameTheLine(t *testing.T) {
	for line, want := range map[string]string{
		`{"at_ms": 1, "block": 1}`:                      "sort the lines",
		`{"at_ms": 2000}`:                               "block must count",
		`{"at_ms": 2000, "block": 1, "tx": 1}`:          "tx is 1",
		`{"at_ms": 2000, "block": 1, "tracer": "fast"}`: `"fast"`,
	} {
		_, err := ParseRequests([]byte(oneRequest + "\n" + line))
		if err == nil || !strings.HasPrefix(err.Error(), "line 2: ") || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", line, err, want)
		}
	}
}

func TestSharesRoundToAtLeastOne(t *testing.T) {
	got := map[Behaviour]int{}
	for _, b := range (Shares{Junk: 0.001, Drip: 0.13}).Assign(20, rand.New(rand.NewPCG(1, 1))) {
		got[b]++
	}
	if want := (map[Behaviour]int{Junk: 1, Drip: 3, Honest: 16}); !reflect.DeepEqual(got, want) {
		t.Errorf("assigned %v, want %v", got, want)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(withAnEvent))
	f.Add([]byte(oneRequest))
	f.Fuzz(func(t *testing.T, data []byte) {
		var w Workload
		if s, err := ParseScenario(data); err == nil {
			w.Scenario = s
		}
		w.Requests, _ = ParseRequests(data)
		if w.End() < 0 {
			t.Errorf("accepted a workload that ends at %v", w.End())
		}
	})
}
