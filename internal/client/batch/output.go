package batch

import (
	"bufio"
	"context"
	"errors"
	"fmt"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/larchain/tracer"
)

// Behind a search that lingers, maxHeld targets may wait, with lines of heldBytes in all. Up to maxLingering of them may linger too.
const maxHeld, heldBytes, maxLingering = 1 << 14, 32 << 20, 512

// An output writes and reports targets in order. While the search for one lingers, it keeps the lines of later ones, so that the run goes on.
type output struct {
	job    Job
	rising bool // as the list is
	slots  *throttle
	w      *bufio.Writer

	held             []held
	bytes, lingering int // among those
	unavailable      int // targets in a row
}

// A held target has its line, its error, or a search that lingers.
type held struct {
	fetched
	line []byte
}

// add takes the next target. Its error ends the run.
func (o *output) add(ctx context.Context, f fetched) error {
	if f.late == nil || o.lingering >= o.slots.width() { // a run of late ones gathers first, to be fetched side by side
		if err := o.drain(ctx, maxHeld); err != nil {
			return err
		}
	}
	if (len(o.held) > 0 || f.late != nil) && o.hold(ctx, f) {
		return nil
	}
	if err := o.drain(ctx, 0); err != nil {
		return err
	}
	return o.finish(ctx, held{fetched: f})
}

// hold keeps a target for later, and reports whether its line had room.
func (o *output) hold(ctx context.Context, f fetched) bool {
	line := boundedBuffer{room: heldBytes - o.bytes}
	if f.result != nil {
		if f.err = o.job.writeLine(ctx, bufio.NewWriter(&line), f); line.room < 0 {
			return false
		}
		o.slots.release(f.result.Block)
		f.result = nil
	} else if f.late != nil {
		o.lingering++
	}
	o.held, o.bytes = append(o.held, held{f, line.bytes}), o.bytes+len(line.bytes)
	return true
}

// drain finishes the held targets that are ready, and waits for more while over so many are left, or too many linger.
func (o *output) drain(ctx context.Context, leave int) error {
	for len(o.held) > 0 {
		if late := o.held[0].late; late != nil {
			if len(late) == 0 && len(o.held) <= leave && o.lingering < maxLingering {
				break
			}
			o.catchUp(ctx)
		}
		h := o.held[0]
		o.held[0], o.held, o.bytes = held{}, o.held[1:], o.bytes-len(h.line)
		if err := o.finish(ctx, h); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// catchUp waits for the first held target's search. It fetches that block beside those of
// the next searches that have ended, as many as the line takes, whose lines are then due.
func (o *output) catchUp(ctx context.Context) {
	var fetches panics.Group
	defer fetches.Wait()
	for i, room := 0, o.slots.width(); i < len(o.held) && room > 0; i++ {
		h := &o.held[i]
		if h.late == nil {
			continue
		} else if i > 0 && len(h.late) == 0 {
			return
		}
		o.lingering--
		if h.fetched = <-h.late; h.found != nil {
			room--
			fetches.Go(func() {
				h.err = o.slots.run(ctx, func(arriving func()) (err error) {
					h.result, err = o.job.replay(query.OnArriving(ctx, arriving), o.slots, *h.found)
					return err
				})
			})
		}
	}
}

// finish writes a target's line, if it gets one, and reports it.
func (o *output) finish(ctx context.Context, h held) error {
	switch {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case h.result != nil:
		h.err = o.job.writeLine(ctx, o.w, h.fetched)
		o.slots.release(h.result.Block)
	case h.err == nil:
		if _, h.err = o.w.Write(h.line); h.err == nil {
			h.err = o.w.Flush()
		}
	}
	if errors.Is(h.err, query.Unavailable) {
		o.unavailable++
	} else {
		o.unavailable = 0
	}
	if o.unavailable == doubtAfter {
		if o.unavailable = 0; !o.job.peersAnswer(ctx) {
			return fmt.Errorf("%w; the run ends here, since no peer answers", h.err)
		}
	}
	_, refused := errors.AsType[*query.Refusal](h.err)
	hopeless := errors.Is(h.err, query.ConflictingCheckpoints) || o.rising && errors.Is(h.err, query.TooRecent)
	if h.err != nil && !refused && !errors.Is(h.err, tracer.ErrTimeout) || hopeless {
		return h.err
	}
	o.job.Report(h.target, h.err)
	return nil
}

// A boundedBuffer fails once its room is negative.
type boundedBuffer struct {
	bytes []byte
	room  int
}

func (b *boundedBuffer) Write(p []byte) (int, error) {
	if b.room -= len(p); b.room < 0 {
		return 0, errors.New("the line is too long to keep")
	}
	b.bytes = append(b.bytes, p...)
	return len(p), nil
}
