package merge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"slices"

	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/larchain/archive"
)

// Input is what a merge needs.
type Input struct {
	Workload *workload.Workload
	Index    *archive.Index
	// Records may have several of one machine, of which the latest counts, and none of another.
	Records []*Record
	// Faults lists what was done to the machines from outside, which they cannot know.
	Faults []workload.Event
}

var never = record.MS(math.Inf(1))

type merger struct {
	Input
	out *record.Writer
	log *slog.Logger

	storedAt []record.MS // by block
	// requests and suspects wait, by block, for the chain's side of the story.
	requests map[uint64][]record.Entry
	suspects map[uint64][]record.Entry
	copies   *copies
}

func newMerger(in Input, out io.Writer, log *slog.Logger) *merger {
	return &merger{
		Input: in, log: log, out: record.NewWriter(out, record.Run{Scenario: in.Workload.Scenario}),
		storedAt: slices.Repeat([]record.MS{never}, int(in.Workload.Blocks)+1),
		requests: map[uint64][]record.Entry{}, suspects: map[uint64][]record.Entry{}, copies: newCopies(in.Workload),
	}
}

// Write writes the history of a run, and returns the figures that a history does not give.
func Write(ctx context.Context, in Input, out io.Writer, log *slog.Logger) (*Figures, error) {
	var err error
	if in.Records, err = latest(in.Records); err != nil {
		return nil, err
	}
	m, figures := newMerger(in, out, log), measure(in)
	m.writePhases(figures)
	m.writeFaults()
	for _, r := range m.Records {
		if err := m.take(r); err != nil {
			return nil, fmt.Errorf("machine %d's record is not of this workload: %w", r.Machine.Index, err)
		}
	}
	for _, e := range repairs(in, figures) {
		m.out.Copy(e)
	}
	if err := m.judge(ctx); err != nil {
		return nil, err
	}
	if figures.Swept > 0 {
		for block, at := range m.storedAt {
			if at != never {
				m.out.Copy(record.Entry{At: m.sweepTime(), Copies: new(m.copies.of(uint64(block)))})
			}
		}
	}
	return figures, m.out.Flush()
}

// latest returns the fullest record of each machine, in order.
func latest(records []*Record) ([]*Record, error) {
	if len(records) == 0 {
		return nil, errors.New("there are no records to merge")
	}
	for _, r := range records {
		if first := records[0].Machine; r.Machine.Of != first.Of || r.Machine.Start != first.Start {
			return nil, errors.New("the records come from different runs")
		}
	}
	records = slices.SortedFunc(slices.Values(records), func(a, b *Record) int {
		return cmp.Or(cmp.Compare(a.Machine.Index, b.Machine.Index), cmp.Compare(b.end(), a.end()))
	})
	return slices.CompactFunc(records, func(a, b *Record) bool { return a.Machine == b.Machine }), nil
}

// end returns when the machine was last heard of.
func (r *Record) end() record.MS {
	if len(r.Entries) == 0 {
		return -never
	}
	return r.Entries[len(r.Entries)-1].At
}

func (m *merger) sweepTime() record.MS {
	return record.Millis(m.Workload.End() + m.Workload.Deadline.Duration() + m.Workload.Settle.Duration())
}

func (m *merger) writePhases(f *Figures) {
	times := []record.MS{f.began, 0, record.Millis(m.Workload.End()), m.sweepTime()}
	for i, phase := range []record.Phase{record.Load, record.Traffic, record.Settle, record.Sweep} {
		m.out.Copy(record.Entry{At: times[i], Phase: &phase})
	}
}

// writeFaults writes the plan's faults, which each machine recorded only in part, and those from outside.
func (m *merger) writeFaults() {
	steps := plan.Make(m.Workload).Steps
	for _, e := range m.Faults {
		steps = append(steps, plan.Step{At: e.At.Duration(), Do: e.Do})
		if e.Do == workload.Partition {
			steps = append(steps, plan.Step{At: (e.At + e.For).Duration(), Do: plan.Heal})
		}
	}
	slices.SortStableFunc(steps, func(a, b plan.Step) int { return cmp.Compare(a.At, b.At) })
	for _, s := range steps {
		m.out.Copy(record.Entry{At: record.Millis(s.At), Fault: &record.Fault{Do: s.Do, Peers: s.Peers}})
	}
}

// take passes on the entries of a record that need no judging, and keeps the rest.
func (m *merger) take(r *Record) error {
	for at, stored := range r.stored {
		if stored.Block > m.Workload.Blocks {
			return fmt.Errorf("it has block %d", stored.Block)
		}
		m.storedAt[stored.Block] = min(m.storedAt[stored.Block], at)
		m.out.Copy(record.Entry{At: at, Stored: &stored})
	}
	for q := range r.answers {
		if q.ID < 1 || q.ID > len(m.Workload.Requests) {
			return fmt.Errorf("it has request %d", q.ID)
		}
		line := m.Workload.Requests[q.ID-1]
		q.Client, q.By, q.Tracer, q.Due = line.Client, line.By, line.Tracer, record.MS(line.AtMS)
		if line.By != workload.ByUnknown {
			q.Block = line.Resolve(m.Workload.Blocks)
		}
		e := record.Entry{At: q.Due, Request: q}
		for _, spent := range spentTimes(&q.Spent) {
			e.At += *spent
		}
		q.Sent = q.Due + q.Spent.Lag
		m.requests[q.Block] = append(m.requests[q.Block], e)
	}
	for _, e := range r.Entries {
		switch {
		case e.Request != nil:
			m.requests[e.Request.Block] = append(m.requests[e.Request.Block], e)
		case e.Suspect != nil:
			m.suspects[e.Suspect.Block] = append(m.suspects[e.Suspect.Block], e)
		case e.Holdings != nil:
			if err := m.copies.add(e.Holdings); err != nil {
				return err
			}
		case e.Phase != nil, e.Pulse != nil, e.Watched != nil, e.Fault != nil && e.Fault.Do != record.Crash:
		default:
			m.out.Copy(e)
		}
	}
	return nil
}
