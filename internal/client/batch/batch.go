// Package batch traces many targets to JSON lines, fetching ahead so that the
// line stays full, and can carry on where an earlier run stopped.
package batch

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/base/pipeline"
	"github.com/larchain/tracewell/internal/chain"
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
	Tracer  chain.Tracer
	// Label is the tracer's name and options. Each line repeats it, so that
	// lines of different tracers are never mixed by resuming.
	Label string
	// Parallel is the most targets that are fetched at once.
	Parallel int
	// Timeout is how long one try at fetching a target may take.
	Timeout time.Duration
	// Done holds the targets to skip.
	Done map[query.Target]bool
	// Report hears of each target in order, with its refusal or [chain.ErrTimeout] if it got no line.
	Report func(query.Target, error)
}

type fetched struct {
	target query.Target
	result *query.Result
	err    error
	// late, if not nil, will bring the outcome of a search that lingers. That has found in place of a result.
	late  <-chan fetched
	found *query.Position
}

// Run writes a line for each target that is not refused, in the list's order.
// It stops at a refusal that the targets after it would get too.
func (j Job) Run(ctx context.Context, list List, w io.Writer) error {
	var searches panics.Group
	defer searches.Wait()
	lasting, stop := context.WithCancel(ctx)
	defer stop()
	slots := newThrottle(j.Parallel)
	fetch := func(ctx context.Context, place turn) (f fetched) {
		if f.target = place.Target; j.Done[f.target] {
			return f
		}
		err := slots.do(ctx, place, func(arriving func()) error {
			if f = j.find(query.OnArriving(lasting, arriving), &searches, slots, f.target, list.lines[f.target]); f.late != nil {
				return query.ErrUnknownHash
			}
			return f.err
		})
		f.err = err
		return f
	}
	out := &output{job: j, rising: list.rising, slots: slots, w: bufio.NewWriterSize(w, 64<<10)}
	for f := range pipeline.Map(ctx, inTurn(list.Targets, j.Done), j.Parallel*lookAhead, fetch) {
		if err := out.add(ctx, f); err != nil {
			stop() // the loop's end waits for its fetches
			return err
		}
	}
	return out.drain(ctx, 0)
}

// find fetches a target, which some line of a file names unless that is zero. It returns early if the search lingers, which then goes on in the group.
func (j Job) find(ctx context.Context, searches *panics.Group, slots *throttle, t query.Target, line int) fetched {
	first := make(chan fetched, 1)
	searches.Go(func() {
		ended := first
		f := fetched{target: t, err: context.Canceled} // as it stays after a panic, which the group passes on
		defer func() { ended <- f }()
		ctx := query.OnLingering(ctx, sync.OnceFunc(func() {
			ended = make(chan fetched, 1)
			first <- fetched{target: t, late: ended}
		}))
		ctx, cancel := context.WithTimeout(ctx, j.Timeout)
		defer cancel()
		switch at, err := query.PositionOf(ctx, j.Backend, t); {
		case err != nil:
			f.err = err
		case line > 0 && at.Index == query.WholeBlock:
			f.err = query.Refuse(query.NotFound, "line %d has the hash of block %d, not of a transaction", line, at.Block)
		case ended != first: // it has no slot any more, so its block is fetched in its turn
			f.found, f.err = &at, nil
		default:
			f.result, f.err = j.replay(ctx, slots, at)
		}
	})
	return <-first
}

// replay fetches the block of a position, and counts it as waiting for its line.
func (j Job) replay(ctx context.Context, slots *throttle, at query.Position) (*query.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, j.Timeout)
	defer cancel()
	result, err := query.At(ctx, j.Backend, at)
	if err == nil {
		slots.hold(result.Block)
	}
	return result, err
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
	start := lineStart(f.target, j.Label) + fmt.Sprintf(`"block":%d,"blockHash":"%v",`, f.result.Block.Header.Number, f.result.Block.Header.Hash)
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
