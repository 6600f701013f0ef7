package reference

import (
	"bytes"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/lab/catalog"
	"github.com/larchain/tracewell/internal/lab/generate"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// small returns a workload, its chain's index, and its reference as a file.
func small(tb testing.TB) (*workload.Workload, *archive.Index, []byte) {
	s := workload.DefaultScenario()
	s.Seed, s.Blocks, s.BlockScale, s.StateScale, s.Peers = 1, 8, 0.1, 0.01, 16
	w := must(generate.Workload(s, generate.Traffic{Clients: 4, Rate: 20, Duration: time.Second}))
	x := must(archive.BuildIndex(tb.Context(), ledger.Config{Seed: 1, BlockScale: 0.1, StateScale: 0.01}, s.Blocks, func(uint64) {}))
	var file bytes.Buffer
	if err := must(Compute(tb.Context(), w, x, 2, func(uint64) {})).Encode(&file); err != nil {
		tb.Fatal(err)
	}
	return w, x, file.Bytes()
}

func TestOnlyTruePartsInTheirPlacesPass(t *testing.T) {
	w, x, file := small(t)
	r := must(Decode(bytes.NewReader(file), w))
	chain := must(x.Extract(t.Context(), must(ledger.New(x.Config())), 1, w.Blocks, disktest.NewMem()))
	var block uint64
	var parts []item.Part
	for i := 0; len(parts) < 3; i++ {
		block = w.Requests[i].Resolve(w.Blocks)
		parts = must(chain.Items(t.Context(), block))[0].Parts
	}
	wrong := func(a, b item.Part) bool {
		return r.Wrong(&record.Suspect{Block: block, From: 1, To: 3, Digest: catalog.Sum(1, nil, a) + catalog.Sum(2, nil, b)})
	}
	if wrong(parts[1], parts[2]) || !wrong(parts[2], parts[1]) || !wrong(parts[1], item.Part{}) {
		t.Error("true parts are called wrong, or others true")
	}
	w.Requests[0].Block++
	if _, err := Decode(bytes.NewReader(file), w); err == nil {
		t.Error("the reference passed for another workload's")
	}
}

func FuzzDecode(f *testing.F) {
	w, _, file := small(f)
	f.Add(file)
	f.Fuzz(func(t *testing.T, file []byte) {
		if r, err := Decode(bytes.NewReader(file), w); err == nil && len(r.Answers) != len(must(Lines(w, r.Machines))) {
			t.Errorf("it has %d answers for %d requests on %d machines", len(r.Answers), len(w.Requests), r.Machines)
		}
	})
}
