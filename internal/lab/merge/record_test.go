package merge

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/reference"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/proof/item"
)

func TestCollectSurvivesTornHistories(t *testing.T) {
	dir := t.TempDir()
	want := record.Request{ID: 7, First: true, Digest: "000102030405060708090a0b", Spent: record.Spent{Locator: 41.5, Trace: 2, Bytes: 9000, Asked: 5}}
	for range 2 {
		file, err := NewLife(dir)
		if err != nil {
			t.Fatal(err)
		}
		w := record.NewWriterAt(file, record.Run{}, time.Now())
		w.Add(record.Entry{Machine: &record.Machine{Of: 1}})
		w.Add(record.Entry{Request: &want})
		flushed := w.Flush()
		_, err = file.WriteString(`{"at_ms":5,"requ`)
		if err := errors.Join(flushed, err, file.Close()); err != nil {
			t.Fatal(err)
		}
	}
	r, err := Collect(dir)
	if err != nil || r.Lives != 2 || len(r.Answers[answerID]) != 2 {
		t.Fatalf("collected %+v, %v", r, err)
	}
	for got := range r.answers {
		if *got != want {
			t.Errorf("the answer is %+v, want %+v", *got, want)
		}
	}
}

func TestRefusalsTakeLittleRoom(t *testing.T) {
	const refusals = 10_000
	r := &Record{Version: record.Version, Machine: record.Machine{Of: 1}}
	for i := range refusals {
		r.add(record.Entry{Request: &record.Request{ID: 1, Refusal: "unavailable", Detail: fmt.Sprint("peer ", i*7919, " is busy")}})
	}
	var file bytes.Buffer
	if err := r.Encode(&file); err != nil || file.Len() > refusals/2 {
		t.Fatalf("they take %d bytes: %v", file.Len(), err)
	}
	r, err := Decode(&file)
	if err != nil {
		t.Fatal(err)
	}
	if all := slices.Collect(r.answers); len(all) != refusals || all[refusals-1].Refusal != "unavailable" {
		t.Errorf("%d of them came back", len(all))
	}
}

func TestAwaitEndsAtAMilestoneOrAFailure(t *testing.T) {
	dir := t.TempDir()
	if err := errors.Join(Mark(dir, record.Ready), MarkEnd(dir, errors.New("no disk")), Await(t.Context(), dir, record.Ready)); err != nil {
		t.Fatal(err)
	}
	if err := Await(t.Context(), dir, record.Published); err == nil || !strings.Contains(err.Error(), "no disk") {
		t.Errorf("the wait for a machine that has failed gave %v", err)
	}
}

func TestTheStartIsSetOnceAndTimesCountFromIt(t *testing.T) {
	dir, zero := t.TempDir(), time.UnixMilli(1e12)
	file, err := NewLife(dir)
	if err != nil {
		t.Fatal(err)
	}
	w := record.NewWriterAt(file, record.Run{}, zero)
	w.Copy(record.Entry{Machine: &record.Machine{Of: 1, Zero: zero.UnixMilli()}})
	w.Copy(record.Entry{At: 62_000, Request: &record.Request{Probe: true, Due: 61_000}})
	if err := errors.Join(w.Flush(), file.Close(), SetStart(dir, record.TrafficStage, zero.Add(time.Minute)), SetStart(dir, record.TrafficStage, zero.Add(time.Minute))); err != nil {
		t.Fatal(err)
	}
	if SetStart(dir, record.TrafficStage, zero) == nil {
		t.Error("the start was moved")
	}
	if r, err := Collect(dir); err != nil || r.Entries[1].At != 2000 || r.Entries[1].Request.Due != 1000 {
		t.Errorf("collected %+v, %v", r, err)
	}
}

func TestRepairIsTimedFromTheDeathOfAMachine(t *testing.T) {
	holds := func(at record.MS, host int) record.Entry {
		return record.Entry{At: at, Watched: &record.Watched{Host: host, Blocks: []uint64{1}}}
	}
	survivor := &Record{}
	for host := 1; host < item.Copies; host++ {
		survivor.Entries = append(survivor.Entries, holds(0, host))
	}
	survivor.Entries = append(survivor.Entries, holds(50_000, item.Copies), record.Entry{At: 90_000, Phase: new(record.Sweep)})
	var f Figures
	repairs(Input{
		Records: []*Record{{Entries: []record.Entry{holds(0, 0)}}, survivor},
		Faults:  []workload.Event{{At: 20, Do: workload.Kill}},
	}, &f)
	if want := (Spread{1, 30, 30}); f.RepairS != want || f.Unrepaired != 0 {
		t.Errorf("repairs are %+v with %d left, want %+v", f.RepairS, f.Unrepaired, want)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(`{"version":3,"machine":{"of":1},"stored":[[1],[2],[5],[0]],"entries":[{"holdings":{"shards":[1],"locators":[1],"bundles":["01"],"prints":[0]}}]}`)
	f.Fuzz(func(t *testing.T, text string) {
		var file bytes.Buffer
		packed, _ := gzip.NewWriterLevel(&file, gzip.NoCompression)
		_, err := packed.Write([]byte(text))
		if err := errors.Join(err, packed.Close()); err != nil {
			t.Fatal(err)
		}
		r, err := Decode(&file)
		if err != nil {
			return
		}
		in := Input{
			Workload:  &workload.Workload{Scenario: workload.Scenario{Blocks: 9, Peers: 1}, Requests: make([]workload.Request, 2)},
			Reference: &reference.Reference{Answers: make([]reference.Answer, 2)}, Records: []*Record{r},
		}
		m := newMerger(in, in.Workload.Requests, &file)
		repairs(in, measure(in))
		_ = errors.Join(m.takeStored(r), m.take(r)) // they may refuse, and must not panic
	})
}
