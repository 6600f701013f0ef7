package lab_test

import (
	"bytes"
	"context"
	"log/slog"
	"maps"
	"net/netip"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/lab"
	"github.com/larchain/tracewell/internal/lab/generate"
	"github.com/larchain/tracewell/internal/lab/merge"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/reference"
	"github.com/larchain/tracewell/internal/lab/report"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/lab/world"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/node/archive"
)

const asPeer = "run-as-peer"

var quiet = slog.New(slog.DiscardHandler)

func TestMain(m *testing.M) {
	if !slices.Contains(os.Args, asPeer) {
		os.Exit(m.Run())
	}
	if world.ServeChild(os.Stdin, os.Stdout, quiet) != nil {
		os.Exit(1)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// fourMachines returns a run with no records yet, and what its machines have in common.
func fourMachines(t *testing.T) (merge.Input, lab.Machine) {
	s := workload.DefaultScenario()
	s.Seed, s.Blocks, s.BlockScale, s.StateScale, s.Peers, s.Deadline, s.Settle = 1, 40, 0.1, 0.01, 16, 3, 0
	s.Dishonest = workload.Shares{workload.Junk: 0.125}
	in := merge.Input{Workload: must(generate.Workload(s, generate.Traffic{Clients: 100, Rate: 60, Duration: 4 * time.Second}))}
	index := must(archive.BuildIndex(t.Context(), ledger.Config{Seed: 1, BlockScale: 0.1, StateScale: 0.01}, s.Blocks, func(uint64) {}))
	var file bytes.Buffer
	if err := must(reference.Compute(t.Context(), in.Workload, index, 4, func(uint64) {})).Encode(&file); err != nil {
		t.Fatal(err)
	}
	in.Reference = must(reference.Decode(&file, in.Workload))
	m := lab.Machine{
		Workload: in.Workload, Index: index, FirstPort: 7000, AwaitLoad: true,
		Command: []string{must(os.Executable()), asPeer},
	}
	for i := range byte(4) { // the process's id keeps two of these tests apart
		m.Addrs = append(m.Addrs, netip.AddrFrom4([4]byte{127, 250 + i, byte(os.Getpid() >> 8), byte(os.Getpid())}))
	}
	return in, m
}

// runMachines runs four machines. During the traffic the last dies for good,
// and the one before it crashes and starts again.
func runMachines(t *testing.T) merge.Input {
	in, m := fourMachines(t)
	doomed, cancel := context.WithCancel(t.Context())
	defer cancel()
	lives := [][]context.Context{{t.Context()}, {t.Context()}, {doomed, t.Context()}, {doomed}}
	in.Records = make([]*merge.Record, len(lives))
	dirs := []string{t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()}
	var machines sync.WaitGroup
	defer machines.Wait()
	for i := range lives {
		m := m
		m.Self, m.Dir = i, dirs[i]
		machines.Go(func() {
			for _, ctx := range lives[i] {
				if err := m.Run(ctx, quiet); err != nil && ctx != doomed {
					t.Errorf("machine %d: %v", i, err)
				}
			}
			in.Records[i] = must(merge.Collect(m.Dir))
		})
	}
	onAll := func(do func(dir string) error) {
		for _, dir := range dirs {
			if err := do(dir); err != nil {
				t.Error(err)
			}
		}
	}
	onAll(func(dir string) error { return merge.Await(t.Context(), dir, record.Ready) })
	onAll(func(dir string) error { return merge.SetStart(dir, record.LoadStage, time.Now()) })
	onAll(func(dir string) error { return merge.Await(t.Context(), dir, record.Published) })
	interim := in
	interim.Records = nil
	for _, dir := range dirs {
		interim.Records = append(interim.Records, must(merge.Collect(dir)))
	}
	if r, figures, err := lab.Merge(interim, t.TempDir()); err != nil || r.StoredBlocks != 40 || len(r.Broken) == 0 || !(figures.BackfillS > 0) {
		t.Errorf("a merge after the load gave %+v, %+v, %v", r, figures, err)
	}
	onAll(func(dir string) error { return merge.SetStart(dir, record.MirrorsStage, time.Now()) })
	onAll(func(dir string) error { return merge.Await(t.Context(), dir, record.Mirrored) })
	start := time.Now().Add(4 * time.Second)
	onAll(func(dir string) error { return merge.SetStart(dir, record.TrafficStage, start) })
	time.AfterFunc(time.Until(start)+time.Second, cancel)
	return in
}

func TestMachines(t *testing.T) {
	in := runMachines(t)
	in.Destroyed = []int{3}
	// merged passes each record through its file format, and lets a test change it.
	merged := func(change func(*merge.Record)) (*report.Report, *merge.Figures) {
		changed := in
		changed.Records = nil
		for _, r := range in.Records {
			var file bytes.Buffer
			if err := r.Encode(&file); err != nil {
				t.Fatal(err)
			}
			r = must(merge.Decode(&file))
			change(r)
			changed.Records = append(changed.Records, r)
		}
		r, figures, err := lab.Merge(changed, t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		return r, figures
	}
	eachEntry := func(change func(record.Entry)) func(*merge.Record) {
		return func(r *merge.Record) {
			for _, e := range r.Entries {
				change(e)
			}
		}
	}

	r, figures := merged(func(*merge.Record) {})
	if len(r.Broken) > 0 || r.StoredBlocks != 40 || r.Checked == 0 || r.InvalidDetected == 0 || figures.Swept != 3 || figures.Restarts != 1 {
		t.Fatalf("the merge gave %+v, %+v, %v and %+v", r.Answers, r.Safety, r.Broken, figures)
	}
	for _, machine := range in.Records[:figures.Swept] {
		checkProbes(t, machine)
	}
	const probes = 3 * 4
	if r.SweepTraces != probes {
		t.Errorf("the sweep made %d traces, want %d", r.SweepTraces, probes)
	}
	if r, _ := merged(eachEntry(func(e record.Entry) {
		if e.Request != nil && e.Request.Probe {
			e.Request.Digest = "00"
		}
	})); r.Wrong != probes {
		t.Errorf("%d of %d changed answers at the sweep were called wrong", r.Wrong, probes)
	}
	if r, _ := merged(func(r *merge.Record) { clear(r.Digests) }); r.Wrong != r.Checked {
		t.Errorf("%d of %d changed answers were called wrong", r.Wrong, r.Checked)
	}
	if r, _ := merged(eachEntry(func(e record.Entry) {
		if e.Suspect != nil {
			e.Suspect.Detected = false
		}
	})); r.InvalidReceived == 0 || r.InvalidDetected != 0 {
		t.Errorf("with no ban, %d of %d invalid responses count as detected", r.InvalidDetected, r.InvalidReceived)
	}
	if r, _ := merged(eachEntry(func(e record.Entry) {
		if e.Holdings != nil {
			clear(e.Holdings.Bundles)
			clear(e.Holdings.Locators)
		}
	})); r.LostBlocks != 40 || r.LostLocators != 40 {
		t.Errorf("with empty disks, %v blocks and the locators of %v are lost", r.LostBlocks, r.LostLocators)
	}
	if r, _ := merged(eachEntry(func(e record.Entry) {
		if e.Holdings != nil {
			clear(e.Holdings.Prints)
		}
	})); r.LostBlocks != 40 || r.ForeignItems == 0 {
		t.Errorf("with false bundles on every disk, %v blocks are lost and %d items foreign", r.LostBlocks, r.ForeignItems)
	}
	if r, _ := merged(eachEntry(func(e record.Entry) {
		if e.Placed != nil {
			for shard := range e.Placed.Locators {
				e.Placed.Locators[shard]--
			}
		}
	})); r.StoredUnderFive != 40 {
		t.Errorf("with a locator of each shard unsigned, %d blocks were stored under five", r.StoredUnderFive)
	}
	if r, _ := merged(func(r *merge.Record) { clear(r.Stored[:]) }); r.StoredUnderFive != 40 {
		t.Errorf("with no bundle signed, %d blocks were stored under five", r.StoredUnderFive)
	}
	in.Records = slices.DeleteFunc(in.Records, func(r *merge.Record) bool { return r.Machine.Index == 1 })
	if r, _ := merged(func(*merge.Record) {}); r.MissingMachines != 1 || len(r.Broken) == 0 {
		t.Errorf("without one machine's record, %d are missing, and the verdict is %q", r.MissingMachines, r.Broken)
	}
	in.Destroyed = nil
	if r, _ := merged(func(*merge.Record) {}); r.MissingMachines != 2 {
		t.Errorf("with another that ended unannounced, %d are missing", r.MissingMachines)
	}
	in.Reference.Machines++
	if _, _, err := lab.Merge(in, t.TempDir()); err == nil {
		t.Error("the merge took a reference for another number of machines")
	}
}

// The last machine has read nothing an hour into the load, when the others have ended.
func TestAnotherMachineRunsASliceThatLags(t *testing.T) {
	in, m := fourMachines(t)
	dirs := []string{t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()}
	ctx, cancel := context.WithCancel(t.Context())
	var machines sync.WaitGroup
	defer machines.Wait()
	defer cancel()
	for i, dir := range dirs {
		m := m
		m.Self, m.Dir = i, dir
		machines.Go(func() { _ = m.Run(ctx, quiet) })
	}
	published := func(dir string) error { return merge.Await(ctx, dir, record.Published) }
	for _, step := range []struct {
		dirs []string
		do   func(dir string) error
	}{
		{dirs, func(dir string) error { return merge.Await(ctx, dir, record.Ready) }},
		{dirs[:3], func(dir string) error { return merge.SetStart(dir, record.LoadStage, time.Now()) }},
		{dirs[:3], published},
		{dirs[3:], func(dir string) error { return merge.SetStart(dir, record.LoadStage, time.Now().Add(-time.Hour)) }},
		{dirs[3:], published},
		{dirs, func(dir string) error { in.Records = append(in.Records, must(merge.Collect(dir))); return nil }},
	} {
		for _, dir := range step.dirs {
			if err := step.do(dir); err != nil {
				t.Fatal(err)
			}
		}
	}
	if r, figures, err := lab.Merge(in, t.TempDir()); err != nil || r.StoredBlocks != 40 || r.StoredUnderFive != 0 || !slices.Contains(figures.BackedUp, 3) {
		t.Errorf("the merge gave %+v, %+v, %v", r, figures, err)
	}
}

// checkProbes requires that a machine's sweep traced two of its ten blocks, each
// whole and by the hash of its first transaction.
func checkProbes(t *testing.T, r *merge.Record) {
	t.Helper()
	whole, byHash := map[uint64]bool{}, map[uint64]bool{}
	for _, e := range r.Entries {
		switch q := e.Request; {
		case q == nil || !q.Probe:
		case int(q.Block-1)/10 != r.Machine.Index:
			t.Errorf("machine %d traced block %d, which is not its own", r.Machine.Index, q.Block)
		case q.Index == query.WholeBlock:
			whole[q.Block] = q.Digest != ""
		case q.Index == 0 && q.By == workload.ByHash:
			byHash[q.Block] = q.Digest != ""
		}
	}
	if !maps.Equal(whole, byHash) || !slices.Equal(slices.Collect(maps.Values(whole)), []bool{true, true}) {
		t.Errorf("machine %d traced %v whole and %v by hash, want two blocks both ways", r.Machine.Index, whole, byHash)
	}
}
