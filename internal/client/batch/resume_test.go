package batch

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/larchain/tracer"
	"github.com/larchain/tracewell/internal/node/archive"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newJob returns a job on an archive, and a list of its blocks 1 to 6.
func newJob(t testing.TB, name string) (Job, List) {
	t.Helper()
	a, err := archive.Open(t.Context(), archive.Config{Seed: 1, Blocks: 6, BlockScale: 0.05, StateScale: 0.01})
	must(t, err)
	t.Cleanup(func() { a.Close() })
	with, err := tracer.New(name, nil)
	must(t, err)
	list, _, err := ParseRange("1..6")
	must(t, err)
	return Job{Backend: a, Tracer: with, Label: name, Parallel: 2, Timeout: time.Minute, Report: func(query.Target, error) {}}, list
}

func resume(t *testing.T, job Job, list List, path string) []byte {
	t.Helper()
	f, err := job.Resume(t.Context(), path)
	must(t, err)
	must(t, job.Run(t.Context(), list, f))
	must(t, f.Close())
	lines, err := os.ReadFile(path)
	must(t, err)
	return lines
}

func TestResumingAfterAnyCutGivesTheSameFile(t *testing.T) {
	job, list := newJob(t, "structLogger") // whose lines are longer than the reader's buffer
	path := filepath.Join(t.TempDir(), "out.jsonl")
	whole := resume(t, job, list, path)
	firstEnd := bytes.IndexByte(whole, '\n') + 1
	cuts := []int{len(whole) / 2, len(whole) - 1, len(whole)}
	for i := range 50 {
		cuts = append(cuts, firstEnd-5+i)
	}
	for _, cut := range cuts {
		must(t, os.Truncate(path, int64(cut)))
		if !bytes.Equal(resume(t, job, list, path), whole) {
			t.Fatalf("after a cut at %d the file differs", cut)
		}
	}
}

func TestZerosAtTheEndAreMendedAndOthersAreRefused(t *testing.T) {
	job, list := newJob(t, "structLogger")
	path := filepath.Join(t.TempDir(), "out.jsonl")
	whole := resume(t, job, list, path)
	firstEnd := bytes.IndexByte(whole, '\n') + 1
	zeroed := func(from, to int) []byte { return slices.Concat(whole[:from], make([]byte, to-from), whole[to:]) }
	for _, from := range []int{0, 5, firstEnd - 1, firstEnd, firstEnd + 40, len(whole) / 2, len(whole) - 1} {
		must(t, os.WriteFile(path, zeroed(from, len(whole)), 0o600))
		if !bytes.Equal(resume(t, job, list, path), whole) {
			t.Errorf("after zeros from %d on the file differs", from)
		}
	}
	var damaged [][]byte
	for _, from := range []int{0, 200, firstEnd - 100, firstEnd, firstEnd + pieceSize - 1, len(whole) / 2} {
		damaged = append(damaged, zeroed(from, from+1), zeroed(from, from+4096))
	}
	for i, content := range damaged {
		must(t, os.WriteFile(path, content, 0o600))
		_, err := job.Resume(t.Context(), path)
		if now, _ := os.ReadFile(path); err == nil || !strings.Contains(err.Error(), "delete that line") || !bytes.Equal(now, content) {
			t.Fatalf("case %d: got %v, and %d of %d bytes are left", i, err, len(now), len(content))
		}
	}
}

func TestACutLineThatAnEditorEndedIsNotTakenForWhole(t *testing.T) {
	job, list := newJob(t, "structLogger")
	path := filepath.Join(t.TempDir(), "out.jsonl")
	whole := resume(t, job, list, path)
	last := bytes.LastIndexByte(whole[:len(whole)-1], '\n') + 1
	for _, cut := range []int{last + 5, last + 30, last + 70, (last + len(whole)) / 2, len(whole) - 3, len(whole) - 2} {
		for _, ending := range []string{"\n", "\r\n", ""} {
			ended := slices.Concat(whole[:cut], []byte(ending))
			must(t, os.WriteFile(path, ended, 0o600))
			if !bytes.Equal(resume(t, job, list, path), whole) {
				t.Errorf("after a cut at %d and %q the file differs", cut, ending)
			}
			above := slices.Concat(ended[last:], whole[:last])
			must(t, os.WriteFile(path, above, 0o600))
			_, err := job.Resume(t.Context(), path)
			if now, _ := os.ReadFile(path); err == nil || !strings.Contains(err.Error(), "line 1 is ") || !bytes.Equal(now, above) {
				t.Fatalf("with lines below a cut at %d and %q: got %v, and %d of %d bytes are left", cut, ending, err, len(now), len(above))
			}
		}
	}
}

func TestBracesInTextEndNoLine(t *testing.T) {
	const line = `{"target":"1","tracer":"callTracer","block":1,"result":[{"revertReason":"}]}\"}]}\\","error":"{"}]}`
	for cut := range len(line) + 1 {
		if found, err := scan(strings.NewReader(line[:cut]+"\n"), "callTracer"); err != nil || (len(found.done) == 1) != (cut == len(line)) {
			t.Errorf("%s: got %v, %v", line[:cut], found.done, err)
		}
	}
	if _, err := scan(strings.NewReader(line), "4byteTracer"); err == nil {
		t.Error("another tracer's whole line would be dropped for want of a newline")
	}
}

func TestOtherFilesAreLeftAlone(t *testing.T) {
	for _, content := range []string{"my notes", "my notes\n", `{"target":"1","tracer":"4byteTracer","block":1,"result":[]}` + "\n"} {
		path := filepath.Join(t.TempDir(), "file")
		must(t, os.WriteFile(path, []byte(content), 0o600))
		_, createErr := Create(path)
		_, resumeErr := (&Job{Label: "callTracer"}).Resume(t.Context(), path)
		if now, _ := os.ReadFile(path); createErr == nil || resumeErr == nil || string(now) != content {
			t.Errorf("%q became %q; errors: %v, %v", content, now, createErr, resumeErr)
		}
	}
}

func TestFileHasOneWriter(t *testing.T) {
	job, list := newJob(t, "callTracer")
	path := filepath.Join(t.TempDir(), "out.jsonl")
	first, err := Create(path)
	must(t, err)
	if _, err := Create(path); !errors.Is(err, errInUse) {
		t.Errorf("a second run on the empty file got %v", err)
	}
	_, err = first.WriteString(linePrefix)
	must(t, err)
	if _, err := job.Resume(t.Context(), path); !errors.Is(err, errInUse) {
		t.Errorf("resuming beside the first run got %v", err)
	}
	if now, _ := os.ReadFile(path); string(now) != linePrefix {
		t.Errorf("the line in progress became %q", now)
	}
	must(t, first.Close())
	if lines := resume(t, job, list, path); bytes.Count(lines, []byte("\n")) != 6 {
		t.Errorf("after the first run has ended, resuming gives %.100s", lines)
	}
}

func TestFileOfAnotherChainIsNotResumed(t *testing.T) {
	job, list := newJob(t, "callTracer")
	path := filepath.Join(t.TempDir(), "out.jsonl")
	before := resume(t, job, list, path)
	other, err := archive.Open(t.Context(), archive.Config{Seed: 2, Blocks: 6, BlockScale: 0.05, StateScale: 0.01})
	must(t, err)
	defer other.Close()
	for want, backend := range map[string]query.Backend{"another chain": other, "unavailable": gapped{other, 6, 6}} {
		job.Backend = backend
		_, err := job.Resume(t.Context(), path)
		if now, _ := os.ReadFile(path); err == nil || !strings.Contains(err.Error(), want) || !bytes.Equal(now, before) {
			t.Errorf("got %v and %d of %d bytes, want %s", err, len(now), len(before), want)
		}
	}
}

func TestLinesWithoutABlockHashAreKept(t *testing.T) {
	job, list := newJob(t, "callTracer")
	path, line := filepath.Join(t.TempDir(), "out.jsonl"), []byte(`{"target":"1","tracer":"callTracer","block":1,"result":[]}`+"\n")
	must(t, os.WriteFile(path, line, 0o600))
	if added, kept := bytes.CutPrefix(resume(t, job, list, path), line); !kept || bytes.Count(added, []byte("\n")) != 5 {
		t.Errorf("resuming gave %.100s", added)
	}
}

// A gapped backend refuses the blocks from first to last.
type gapped struct {
	query.Backend
	first, last uint64
}

func (g gapped) Replay(ctx context.Context, block uint64, txs int) (*query.Block, error) {
	if g.first <= block && block <= g.last {
		return nil, query.Refuse(query.Unavailable, "gone")
	}
	return g.Backend.Replay(ctx, block, txs)
}

func TestRefusedTargetIsReportedAndLaterAdded(t *testing.T) {
	job, list := newJob(t, "callTracer")
	path := filepath.Join(t.TempDir(), "out.jsonl")
	var refused []query.Target
	first := job
	first.Backend = gapped{job.Backend, 3, 3}
	first.Report = func(t query.Target, r error) {
		if r != nil {
			refused = append(refused, t)
		}
	}
	before := resume(t, first, list, path)
	if !slices.Equal(refused, []query.Target{query.ByBlock(3)}) || bytes.Count(before, []byte("\n")) != 5 {
		t.Errorf("refused %v, and wrote %d lines", refused, bytes.Count(before, []byte("\n")))
	}
	added, kept := bytes.CutPrefix(resume(t, job, list, path), before)
	if !kept || !bytes.HasPrefix(added, []byte(`{"target":"3",`)) || bytes.Count(added, []byte("\n")) != 1 {
		t.Errorf("resuming added %.100s", added)
	}
}

func TestATracersTimeoutEndsNoList(t *testing.T) {
	job, list := newJob(t, "callTracer")
	var err error
	job.Tracer, err = tracer.New("callTracer", []byte(`{"timeout":"1ns"}`))
	must(t, err)
	var lines bytes.Buffer
	var late int64
	job.Report = func(_ query.Target, err error) {
		if errors.Is(err, tracer.ErrTimeout) {
			late++
		}
	}
	if err := job.Run(t.Context(), list, &lines); err != nil || late != list.Len || lines.Len() > 0 {
		t.Errorf("got %v after %d timeouts and %.100q", err, late, lines.String())
	}
}

func TestALostBlockEndsNoList(t *testing.T) {
	job, _ := newJob(t, "callTracer")
	job.Backend = gapped{job.Backend, 2, 2}
	targets := append(slices.Repeat([]query.Target{query.ByBlock(2)}, 20), query.ByBlock(3))
	var lines bytes.Buffer
	if err := job.Run(t.Context(), List{Targets: slices.Values(targets)}, &lines); err != nil || !strings.HasPrefix(lines.String(), `{"target":"3",`) {
		t.Errorf("got %v after %.100q", err, lines.String())
	}
}

func TestARangeGoesOnPastManyLostBlocksWhilePeersAnswer(t *testing.T) {
	job, _ := newJob(t, "callTracer")
	const lost = 20 // over three times what raises a doubt
	job.Backend = gapped{job.Backend, 2, 1 + lost}
	list, _, err := ParseRange("1..22")
	must(t, err)
	refused := 0
	job.Report = func(_ query.Target, err error) {
		if errors.Is(err, query.Unavailable) {
			refused++
		}
	}
	var lines bytes.Buffer
	if err := job.Run(t.Context(), list, &lines); err != nil || refused != lost || bytes.Count(lines.Bytes(), []byte("\n")) != 2 {
		t.Errorf("got %v after %d refusals and %d bytes", err, refused, lines.Len())
	}
}

// A deserted backend has no peer left that answers.
type deserted struct{ query.Backend }

func (deserted) Newest(context.Context) (uint64, error) {
	return 0, query.Refuse(query.Unavailable, "no peer answered")
}

func TestDeadNetworkEndsALongRange(t *testing.T) {
	job, _ := newJob(t, "callTracer")
	job.Backend = deserted{gapped{job.Backend, 2, 1 << 40}}
	list, _, err := ParseRange("1..1000000000000")
	must(t, err)
	var lines bytes.Buffer
	if err := job.Run(t.Context(), list, &lines); !errors.Is(err, query.Unavailable) || bytes.Count(lines.Bytes(), []byte("\n")) != 1 {
		t.Errorf("got %v after %d bytes", err, lines.Len())
	}
}

// A timedBackend takes so long for each block, and refuses it if the time runs out first.
type timedBackend struct {
	query.Backend
	takes func(block uint64) time.Duration
}

func (b timedBackend) Replay(ctx context.Context, block uint64, _ int) (*query.Block, error) {
	select {
	case <-time.After(b.takes(block)):
		return &query.Block{}, nil
	case <-ctx.Done():
		return nil, query.Refuse(query.Unavailable, "time ran out")
	}
}

func TestOnlyAFullLineEarnsASecondTry(t *testing.T) {
	for others, want := range map[time.Duration]time.Duration{time.Hour: time.Minute, time.Millisecond: time.Minute, 2 * targetLatency: 2 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			list, _, err := ParseRange("1..3")
			must(t, err)
			with, err := tracer.New("noopTracer", nil)
			must(t, err)
			job, start := Job{Tracer: with, Parallel: 4, Timeout: time.Minute, Report: func(query.Target, error) {}}, time.Now()
			job.Backend = timedBackend{takes: func(block uint64) time.Duration {
				if block == 1 {
					return time.Hour
				}
				return others
			}}
			if must(t, job.Run(t.Context(), list, io.Discard)); time.Since(start) != want {
				t.Errorf("beside blocks that take %v, the refusal took %v", others, time.Since(start))
			}
		})
	}
}

func FuzzScan(f *testing.F) {
	f.Add([]byte(`{"target":"1:2","tracer":"callTracer","block":1,"result":{}}` + "\n" + `{"tar`))
	f.Fuzz(func(t *testing.T, file []byte) {
		found, err := scan(bytes.NewReader(file), "callTracer")
		if err != nil {
			return
		}
		dropped, below, ended := bytes.Cut(file[found.size:], []byte("\n"))
		if found.size > 0 && file[found.size-1] != '\n' || len(below) > 0 || ended && json.Valid(dropped) {
			t.Errorf("would keep %d bytes of %q", found.size, file)
		}
	})
}

func BenchmarkScan(b *testing.B) {
	job, list := newJob(b, "callTracer")
	var lines bytes.Buffer
	must(b, job.Run(b.Context(), list, &lines))
	file := bytes.Repeat(lines.Bytes(), 100<<20/lines.Len())
	b.SetBytes(int64(len(file)))
	for b.Loop() {
		_, err := scan(bytes.NewReader(file), job.Label)
		must(b, err)
	}
}
