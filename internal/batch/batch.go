// Package batch traces many targets to JSON lines, fetching ahead so that the
// line stays full, and can carry on where an earlier run stopped.
package batch

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/larchain/tracewell/internal/larchain/tracer"
	"github.com/larchain/tracewell/internal/pipeline"
	"github.com/larchain/tracewell/internal/query"
)

// lookAhead is how many times Parallel may wait behind one slow target.
const lookAhead = 6

// A Job says how to trace each target of a list.
type Job struct {
	Backend query.Backend
	Tracer  *tracer.Tracer
	// Label is the tracer's name and options. Each line repeats it, so that
	// lines of different tracers are never mixed by resuming.
	Label string
	// Parallel is how many targets are fetched at once.
	Parallel int
	// Timeout is how long one try at fetching a target may take.
	Timeout time.Duration
	// Done holds the targets to skip.
	Done map[query.Target]bool
	// Report hears of each target in order, with its refusal if it got no line.
	Report func(query.Target, *query.Refusal)
}

type fetched struct {
	target query.Target
	result *query.Result
	err    error
}

// Run writes a line for each target that is not refused, in the list's order.
func (j Job) Run(ctx context.Context, list List, w io.Writer) error {
	slots := semaphore.NewWeighted(int64(j.Parallel))
	fetch := func(ctx context.Context, t query.Target) fetched {
		f := fetched{target: t}
		if j.Done[t] {
			return f
		}
		if f.err = slots.Acquire(ctx, 1); f.err != nil {
			return f
		}
		defer slots.Release(1)
		// The batch's own traffic may be why a first try ran out of time.
		if f.result, f.err = query.FindWithin(ctx, j.Timeout, j.Backend, t); errors.Is(f.err, query.Unavailable) {
			f.result, f.err = query.FindWithin(ctx, j.Timeout, j.Backend, t)
		}
		return f
	}
	out := bufio.NewWriterSize(w, 64<<10)
	for f := range pipeline.Map(ctx, list.Targets, j.Parallel*lookAhead, fetch) {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if f.result != nil {
			f.err = j.writeLine(ctx, out, f)
		}
		refusal, refused := errors.AsType[*query.Refusal](f.err)
		if f.err != nil && (!refused || refusal.Reason == query.ConflictingCheckpoints) {
			return f.err
		}
		j.Report(f.target, refusal)
	}
	return nil
}

// lineStart returns how a target's line begins.
func lineStart(t query.Target, label string) string {
	quoted, _ := json.Marshal(label) // a string always encodes
	return fmt.Sprintf(`%s%v","tracer":%s,`, linePrefix, t, quoted)
}

const linePrefix = `{"target":"`

func (j Job) writeLine(ctx context.Context, out *bufio.Writer, f fetched) error {
	start := lineStart(f.target, j.Label) + fmt.Sprintf(`"block":%d,`, f.result.Block.Header.Number)
	if f.result.Index != query.WholeBlock {
		start += fmt.Sprintf(`"index":%d,`, f.result.Index)
	}
	if err := f.result.WriteTrace(ctx, query.Prefixed(out, start+`"result":`), j.Tracer); err != nil {
		return err
	}
	if _, err := out.WriteString("}\n"); err != nil {
		return err
	}
	return out.Flush()
}
