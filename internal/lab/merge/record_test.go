package merge

import (
	"bytes"
	"compress/gzip"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/lab/catalog"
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
	f.Add(`{"version":3,"machine":{"of":1},"stored":[[1],[0]],"entries":[{"holdings":{"shards":[1],"locators":[1],"bundles":["01"],"prints":[0]}}]}`)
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
		_ = errors.Join(m.takeSlice(r), m.take(r)) // they may refuse, and must not panic
	})
}

// The machine has the full test's weight, a load of 25 minutes, and figures that vary as much as a real one's.
func TestAThousandRecordsFitIn64MiB(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	bytesOf := func(n int) (b []byte) {
		for range n {
			b = append(b, byte(random.Uint32()))
		}
		return b
	}
	ms := func(mean float64) record.MS { return record.MS(mean * random.ExpFloat64()) }
	r := &Record{Version: record.Version, Machine: record.Machine{Of: 1000}}
	for i := range 700 {
		r.add(record.Entry{Request: &record.Request{
			ID: 1000*i + random.IntN(1000), Digest: hex.EncodeToString(bytesOf(digestBytes)), Late: ms(20),
			Cost:  record.Cost{Peers: random.IntN(30), SentBytes: random.IntN(20_000), ArrivedBytes: random.IntN(400_000)},
			Spent: record.Spent{Lag: ms(3), Locator: ms(80), Holders: ms(80), FirstByte: ms(50), Transfer: ms(40), Verify: ms(7), Bytes: random.IntN(300_000), Asked: random.IntN(30)},
		}})
	}
	for _, i := range random.Perm(2000) { // 66 shards of 16 bits
		r.add(record.Entry{Stored: &record.Stored{Block: uint64(i/66<<16) + item.Sharding(16).FirstBlock(item.Shard(4000+i%66)), Print: catalog.Print(random.IntN(1 << 24))}})
	}
	for i := range 240 {
		r.add(record.Entry{At: record.MS(10_000*i) + ms(50), Pulse: &record.Pulse{
			Serving: 17, Items: random.Int64N(1e6), Known: 340_000 + random.Int64N(100), Bundles: min(7*i, 1000), Span: 10_000 + random.Int64N(200), UpkeepKB: random.Int64N(80_000),
			Repaired: random.Int64N(500), PeersCPU: random.Int64N(6000), OwnCPU: random.Int64N(2000), OwnMB: random.Int64N(500), PeersMB: 800 + random.Int64N(100), OwnPeakMB: 500, PeerPeakMB: 60,
		}})
		if i%3 == 0 {
			r.add(record.Entry{At: record.MS(10_000*i) + ms(50), Gauge: &record.Gauge{
				Span: 30_000 + random.Int64N(50), Busy: 10 * random.Int64N(2700), Idle: 10 * random.Int64N(1500), Disk: 10 * random.Int64N(15), Stolen: 10 * random.Int64N(750),
				Own: random.Int64N(6000), CPUQueue: random.Int64N(30_000), DiskQueue: random.Int64N(1800), MemoryQueue: random.Int64N(60),
				SentKB: random.Int64N(300_000), SentPackets: random.Int64N(300_000), Speed: 15_000 + random.Int64N(20_000),
			}})
		}
	}
	for peer := range 17 {
		h := &record.Holdings{Peer: peer}
		for range 60 {
			h.Shards, h.Locators = append(h.Shards, item.Shard(3000*peer+random.IntN(128))), append(h.Locators, 1600+random.IntN(150))
			h.Bundles, h.Prints = append(h.Bundles, "ffffff7f"), append(h.Prints, catalog.Print(random.IntN(1<<24)))
		}
		r.add(record.Entry{Holdings: h})
	}
	r.finishTables()
	const others = 6000 // bans, suspects, probes and the peers' usage took 5,500 bytes on a real machine
	var file bytes.Buffer
	if err := r.Encode(&file); err != nil || file.Len()+others > 60_000 {
		t.Errorf("the record takes %d bytes: %v", file.Len()+others, err)
	}
	t.Log(file.Len()+others, "bytes")
}
