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

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/pipeline"
	"github.com/larchain/tracewell/internal/larchain/tracer"
)

const (
	// lookAhead is how many times Parallel may wait behind one slow target.
	// By default that is 8 s of a 50 Mbit/s line, and twice what the largest blocks take.
	lookAhead = 4
	// doubtAfter targets in a row that are unavailable raise the question whether any peer answers.
	doubtAfter = 6
)

// A Job says how to trace each target of a list.
type Job struct {
	Backend query.Backend
	Tracer  *tracer.Tracer
	// Label is the tracer's name and options. Each line repeats it, so that
	// lines of different tracers are never mixed by resuming.
	Label string
	// Parallel is the most targets that are fetched at once.
	Parallel int
	// Timeout is how long one try at fetching a target may take.
	Timeout time.Duration
	// Done holds the targets to skip.
	Done map[query.Target]bool
	// Report hears of each target in order, with its refusal or [tracer.ErrTimeout] if it got no line.
	Report func(query.Target, error)
}

type fetched struct {
	target query.Target
	result *query.Result
	err    error
}

// Run writes a line for each target that is not refused, in the list's order.
// It stops at a refusal that the targets after it would get too.
func (j Job) Run(ctx context.Context, list List, w io.Writer) error {
	slots := newThrottle(j.Parallel)
	fetch := func(ctx context.Context, place turn) fetched {
		t := place.Target
		f := fetched{target: t}
		if j.Done[t] {
			return f
		}
		f.err = slots.do(ctx, place, func() (err error) {
			if f.result, err = query.FindWithin(ctx, j.Timeout, j.Backend, t); f.result != nil {
				slots.hold(f.result.Block)
			}
			return err
		})
		return f
	}
	out, unavailable := bufio.NewWriterSize(w, 64<<10), 0
	for f := range pipeline.Map(ctx, inTurn(list.Targets, j.Done), j.Parallel*lookAhead, fetch) {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if f.result != nil {
			f.err = j.writeLine(ctx, out, f)
			slots.release(f.result.Block)
		}
		_, refused := errors.AsType[*query.Refusal](f.err)
		if errors.Is(f.err, query.Unavailable) {
			unavailable++
		} else {
			unavailable = 0
		}
		if unavailable == doubtAfter {
			if unavailable = 0; !j.peersAnswer(ctx) {
				return fmt.Errorf("%w; the run ends here, since no peer answers", f.err)
			}
		}
		hopeless := errors.Is(f.err, query.ConflictingCheckpoints) || list.rising && errors.Is(f.err, query.TooRecent)
		if f.err != nil && !refused && !errors.Is(f.err, tracer.ErrTimeout) || hopeless {
			return f.err
		}
		j.Report(f.target, f.err)
	}
	return nil
}

func (j Job) peersAnswer(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, j.Timeout)
	defer cancel()
	_, err := j.Backend.Newest(ctx)
	return err == nil
}

// lineStart returns how a target's line begins.
func lineStart(t query.Target, label string) string {
	quoted, _ := json.Marshal(label) // a string always encodes
	return fmt.Sprintf(`%s%v","tracer":%s,`, linePrefix, t, quoted)
}

const linePrefix = `{"target":"`

func (j Job) writeLine(ctx context.Context, out *bufio.Writer, f fetched) error {
	start := lineStart(f.target, j.Label) + fmt.Sprintf(`"block":%d,"blockHash":"%v",`, f.result.Block.Header.Number, f.result.Block.Header.Hash())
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
