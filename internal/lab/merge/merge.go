package merge

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/reference"
	"github.com/larchain/tracewell/internal/lab/runner"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/proof/item"
)

// Input is what a merge needs.
type Input struct {
	Workload  *workload.Workload
	Reference *reference.Reference
	// Records may have several of one machine, of which the latest counts, and none of another.
	Records []*Record
	// Faults lists what was done to the machines from outside, which they cannot know.
	Faults []workload.Event
	// Destroyed lists the machines that were ended for good on purpose. Every other must have finished.
	Destroyed []int
}

var never = record.MS(math.Inf(1))

type merger struct {
	Input
	out   *record.Writer
	lines []workload.Request // see [reference.Lines]

	// storedAt is when every block counted as stored. locators counts those of each shard that had five signers by then.
	storedAt record.MS
	locators map[item.Shard]int
	copies   *copies
}

func newMerger(in Input, lines []workload.Request, out io.Writer) *merger {
	return &merger{
		Input: in, lines: lines, out: record.NewWriter(out, record.Run{Scenario: in.Workload.Scenario}),
		storedAt: storedAt(in.Records), locators: map[item.Shard]int{}, copies: newCopies(in.Workload),
	}
}

// Write writes the history of a run, and returns the figures that a history does not give.
func Write(in Input, out io.Writer) (*Figures, error) {
	var err error
	if in.Records, err = latest(in.Records); err != nil {
		return nil, err
	}
	machines := in.Records[0].Machine.Of
	if machines != in.Reference.Machines {
		return nil, fmt.Errorf("the reference is for %d machines, and the run had %d", in.Reference.Machines, machines)
	}
	if i := slices.IndexFunc(in.Destroyed, func(n int) bool { return n < 0 || n >= machines }); i >= 0 {
		return nil, fmt.Errorf("there is no machine %d among %d, which count from 0", in.Destroyed[i], machines)
	}
	lines, err := reference.Lines(in.Workload, machines)
	if err != nil {
		return nil, err
	}
	m, figures := newMerger(in, lines, out), measure(in)
	m.writePhases(figures)
	m.writeFaults()
	for _, take := range []func(*Record) error{m.takeSlice, m.take} {
		for _, r := range m.Records {
			if err := take(r); err != nil {
				return nil, fmt.Errorf("machine %d's record is not of this workload: %w", r.Machine.Index, err)
			}
		}
	}
	m.writeStored()
	repaired, lastCopies := repairs(in, figures)
	for _, e := range repaired {
		m.out.Copy(e)
	}
	figures.Phases = phases(in, lastCopies)
	for _, machine := range figures.Missing {
		m.out.Copy(record.Entry{Missing: &record.Missing{Machine: machine}})
	}
	if figures.Swept > 0 && m.storedAt != never {
		m.writeCopies()
	}
	return figures, m.out.Flush()
}

// latest returns the fullest record of each machine, in order.
func latest(records []*Record) ([]*Record, error) {
	if len(records) == 0 {
		return nil, errors.New("there is no record of any machine")
	}
	if slices.ContainsFunc(records, func(r *Record) bool { return r.Started }) {
		records = slices.DeleteFunc(slices.Clone(records), func(r *Record) bool { return !r.Started })
	} else { // the traffic has no time yet, so the latest record's stands in
		zero := slices.MaxFunc(records, func(a, b *Record) int { return cmp.Compare(a.Machine.Zero, b.Machine.Zero) }).Machine.Zero
		for _, r := range records {
			r.rebase(zero)
		}
	}
	for _, r := range records {
		if first := records[0].Machine; r.Machine.Of != first.Of || r.Machine.Zero != first.Zero {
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

func (m *merger) writeCopies() {
	swept := record.Millis(runner.SweepAt(m.Workload))
	for block := uint64(1); block <= m.Workload.Blocks; block++ {
		m.out.Copy(record.Entry{At: swept, Copies: new(m.copies.of(block, m.Reference.Shards[block]))})
	}
}

func (m *merger) writePhases(f *Figures) {
	times := []record.MS{f.began, 0, record.Millis(m.Workload.End()), record.Millis(runner.SweepAt(m.Workload))}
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

// take passes on the rest of a record.
func (m *merger) take(r *Record) error {
	for q := range r.answers {
		line, err := m.complete(q)
		if err != nil {
			return err
		}
		q.Client, q.Due = line.Client, record.MS(line.AtMS)
		q.Sent = q.Due + q.Spent.Lag
		e := record.Entry{At: q.Due, Request: q}
		for _, spent := range spentTimes(&q.Spent) {
			e.At += *spent
		}
		m.writeRequest(e)
	}
	for _, e := range r.Entries {
		switch {
		case e.Request != nil:
			if _, err := m.complete(e.Request); err != nil {
				return err
			}
			m.writeRequest(e)
		case e.Suspect != nil:
			if s := e.Suspect; m.Reference.Wrong(s) {
				m.out.Copy(record.Entry{At: e.At, Invalid: &record.Invalid{Contact: s.Contact, Item: s.Key().String(), Detected: s.Detected}})
			}
		case e.Holdings != nil:
			spoiled, err := m.copies.add(e.Holdings)
			if err != nil {
				return err
			}
			for _, shard := range spoiled {
				m.out.Copy(record.Entry{At: e.At, Foreign: &record.Foreign{Peer: e.Holdings.Peer, Item: fmt.Sprint("a bundle of shard ", shard)}})
			}
		case e.Phase != nil, e.Placed != nil, e.Pulse != nil, e.Gauge != nil, e.Watched != nil, e.Fault != nil && e.Fault.Do != record.Crash:
		default:
			m.out.Copy(e)
		}
	}
	return nil
}

// complete fills in what a request asked for, and returns its line.
func (m *merger) complete(q *record.Request) (workload.Request, error) {
	if q.ID < 1 || q.ID > len(m.lines) || q.Probe != (q.ID > len(m.Workload.Requests)) {
		return workload.Request{}, fmt.Errorf("it has request %d", q.ID)
	}
	line, want := m.lines[q.ID-1], m.Reference.Answers[q.ID-1]
	if q.By, q.Index, q.Tracer = want.By, want.Index, line.Tracer; line.By != workload.ByUnknown {
		q.Block = line.Resolve(m.Workload.Blocks)
	}
	return line, nil
}

// writeRequest writes a complete request, and what its answer should have been.
func (m *merger) writeRequest(e record.Entry) {
	q := e.Request
	q.Stored = 0 < q.Block && q.Block <= m.Workload.Blocks && m.storedAt <= q.Due
	if m.out.Copy(e); q.Digest != "" {
		m.out.Copy(record.Entry{At: e.At, Check: &record.Check{ID: q.ID, Digest: m.Reference.Answers[q.ID-1].Digest}})
	}
}
