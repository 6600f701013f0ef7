package tracer

import (
	"bytes"
	"crypto/sha256"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/larchain/vm/vmtest"
)

func TestASetOfAnySizeIsSorted(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("TMPDIR", dir)
	for seed, limit := range []int{1, 2000, 200_000, 1 << 30, 1} {
		if seed == 4 {
			t.Setenv("TMPDIR", filepath.Join(dir, "missing"))
		}
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		w := newWriter(t.Context(), io.Discard)
		set := newSortedSet(w)
		set.limit = limit
		var want, got [][]byte
		for range 600 {
			// Records share long starts, and many come twice.
			record := make([]byte, []int{0, 5, prefixSize, chunk + prefixSize}[random.IntN(4)]+random.IntN(3))
			if len(record) > 0 {
				record[max(0, len(record)-1-random.IntN(3))] = byte(random.IntN(8))
			}
			if want = append(want, record); set.add(record) != nil {
				t.Fatal(w.err)
			}
		}
		for record := range set.all() {
			got = append(got, bytes.Clone(record))
		}
		set.close()
		slices.SortFunc(want, bytes.Compare)
		if !slices.EqualFunc(got, slices.CompactFunc(want, bytes.Equal), bytes.Equal) || w.err != nil || w.kept != 0 {
			t.Errorf("limit %d: %d records, %d bytes kept, error %v", limit, len(got), w.kept, w.err)
		}
	}
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("%s is left behind", left[0].Name())
	}
}

func hashesMuch(t *testing.T) *vm.Execution {
	return execute(t, repeat(600, asm(vm.DUP1, 0, vm.MSTORE, 1<<16, 0, vm.KECCAK256, vm.POP)))
}

func TestTracersThatSortStream(t *testing.T) {
	longtest.Skip(t)
	calls := execute(t, repeat(60_000, asm(0, 0, 0, 0, vmtest.Address(9), 0, vm.STATICCALL, vm.POP)))
	for _, c := range []struct {
		name  string
		x     *vm.Execution
		least int
	}{{"keccak256PreimageTracer", hashesMuch(t), 78e6}, {"erc7562Tracer", hashesMuch(t), 78e6}, {"erc7562Tracer", calls, 19e6}} {
		// The budget refuses a task that holds over half of it.
		ctx, task := budget.New(1, 32<<20).Start(t.Context(), "", time.Now().Add(time.Hour))
		total := 0
		err := task.Run(c.x.Work, func() error {
			return write(ctx, writerFunc(func(b []byte) error { total += len(b); return nil }), `{"tracer":"`+c.name+`"}`, c.x)
		})
		if task.End(); err != nil || total < c.least {
			t.Errorf("%s wrote %d bytes: %v", c.name, total, err)
		}
	}
}

func TestATraceIsTheSameWithNoTemporaryFolder(t *testing.T) {
	longtest.Skip(t)
	dir := t.TempDir()
	for _, name := range []string{"keccak256PreimageTracer", "erc7562Tracer"} {
		var sums []string
		for _, temp := range []string{dir, filepath.Join(dir, "missing")} {
			t.Setenv("TMPDIR", temp)
			hash := sha256.New()
			if err := write(t.Context(), hash, `{"tracer":"`+name+`"}`, hashesMuch(t)); err != nil {
				t.Fatalf("%s in %s: %v", name, temp, err)
			}
			sums = append(sums, string(hash.Sum(nil)))
		}
		if sums[0] != sums[1] {
			t.Errorf("%s gives another trace", name)
		}
	}
}

func TestNoRecordIsFiledTwice(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	set := newSortedSet(newWriter(t.Context(), io.Discard))
	defer set.close()
	set.limit = 1000
	const distinct, size = 50, 100
	for i := range 20 * distinct {
		if err := set.add(bytes.Repeat([]byte{byte(i % distinct)}, size)); err != nil {
			t.Fatal(err)
		}
	}
	if set.end == 0 || set.end > distinct*(lengthSize+size) {
		t.Errorf("the file has %d bytes", set.end)
	}
}
