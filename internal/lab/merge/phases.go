package merge

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/report"
	"github.com/larchain/tracewell/internal/lab/workload"
)

// A Phase says when the machines finished one part of a run, and what they did meanwhile.
type Phase struct {
	Name string `json:"name"`
	// Of the Machines that began it, Unfinished did not end it.
	Machines   int `json:"machines"`
	Unfinished int `json:"unfinished"`
	// These run from the first machine's start, until half had finished, 90%, and all. They have no value if that never came.
	HalfS report.Figure `json:"half_s"`
	MostS report.Figure `json:"ninety_percent_s"`
	LastS report.Figure `json:"last_s"`
	// Usage is that of all machines until MostS. IdleFinished is the part of its idle time that came after a machine had finished.
	// The rest was spent waiting for replies and timers.
	Usage        Usage         `json:"usage"`
	IdleFinished report.Figure `json:"idle_finished_percent"`
	// Last has the machines that finished last, from the very last on, unless too many did not finish.
	Last []Straggler `json:"last"`
}

// A Straggler is a machine that finished a phase late.
type Straggler struct {
	Machine int           `json:"machine"`
	EndS    report.Figure `json:"end_s"`
	Cause   Cause         `json:"cause"`
	// Pace is its speed, less what its host and its system took, over the median machine's.
	Pace report.Figure `json:"pace"`
	// Usage is its own, until it finished. Tail is that from when half of the machines had.
	Usage Usage `json:"usage"`
	Tail  Usage `json:"tail_usage"`
}

// A Cause is the likeliest reason that a machine was late.
type Cause string

// The causes. A machine has the first that fits it.
const (
	Restarted Cause = "restarted"
	Waiting   Cause = "waited" // it was idle for a good part of the tail
	SlowDisk  Cause = "disk"
	Slower    Cause = "slower machine"
	Busy      Cause = "busy" // at the usual pace. It had more work, or its peers kept it busy while it waited for others
)

const (
	stragglers = 5
	// A cause is named from this percentage of a machine's time, or of the median machine's pace.
	notable = 25
)

// A phaseTime is one machine's time in a phase. It ends never if the machine did not finish.
type phaseTime struct {
	*Record
	from, to record.MS
}

// until returns when the phase time ended, or else the traffic cut it short, or the record ends.
func (s phaseTime) until() record.MS {
	if traffic := s.reached(record.Running); s.to == never && s.from < traffic {
		return min(traffic, s.end())
	}
	return min(s.to, s.end())
}

// first returns when the record first has an entry of some kind.
func (r *Record) first(is func(record.Entry) bool) record.MS {
	if i := slices.IndexFunc(r.Entries, is); i >= 0 {
		return r.Entries[i].At
	}
	return never
}

func (r *Record) reached(m record.Milestone) record.MS {
	return r.first(func(e record.Entry) bool { return e.Milestone != nil && *e.Milestone == m })
}

// phases goes by the milestones. Repair runs from the first deaths until a machine's last copy of a watched block that was short.
func phases(in Input, lastCopies map[int]record.MS) (all []Phase) {
	deaths := never
	for _, e := range in.Faults {
		if e.Do == workload.Kill {
			deaths = min(deaths, record.Millis(e.At.Duration()))
		}
	}
	var names []string
	phaseTimes := map[string][]phaseTime{}
	for _, r := range in.Records {
		add := func(name string, from, to record.MS) {
			if r == in.Records[0] {
				names = append(names, name)
			}
			if from != never && from <= to && (to != never || !slices.Contains(in.Destroyed, r.Machine.Index)) {
				phaseTimes[name] = append(phaseTimes[name], phaseTime{r, from, to})
			}
		}
		add("build", r.reached(record.Joining), r.reached(record.Started))
		add("join", r.reached(record.Started), r.reached(record.Joined))
		add("join and build", r.reached(record.Joining), r.reached(record.Ready))
		add("load, until stored", r.reached(record.Publishing), r.placed())
		add("load, until the bridge ends", r.reached(record.Publishing), r.reached(record.Published))
		add("mirrors", r.reached(record.Mirroring), r.reached(record.Mirrored))
		add("traffic", r.reached(record.Running), r.reached(record.Settling))
		add("repair", deaths, cmp.Or(lastCopies[r.Machine.Index], -never))
		add("sweep", r.first(func(e record.Entry) bool { return e.Phase != nil && *e.Phase == record.Sweep }), r.reached(record.Swept))
	}
	for _, name := range names {
		if len(phaseTimes[name]) > 0 {
			all = append(all, phaseOf(name, phaseTimes[name]))
		}
	}
	return all
}

func phaseOf(name string, phaseTimes []phaseTime) Phase {
	p, began, heard := Phase{Name: name, Machines: len(phaseTimes)}, never, -never
	var ends []float64
	for _, s := range phaseTimes {
		if s.to == never {
			p.Unfinished++
		}
		began, heard, ends = min(began, s.from), max(heard, s.until()), append(ends, float64(s.to))
	}
	since := func(at record.MS) report.Figure { return report.Figure(at-began) / 1000 }
	half, most := record.MS(report.Percentile(ends, 0.5)), record.MS(report.Percentile(ends, 0.9))
	p.HalfS, p.MostS, p.LastS = since(half), since(most), since(record.MS(slices.Max(ends)))

	var all, finished tally
	var paces []float64
	most = min(most, heard)
	for _, s := range phaseTimes {
		all.add(s.Record, began, most)
		finished.add(s.Record, s.to, most)
		paces = append(paces, float64(new(tally).add(s.Record, began, min(s.to, heard)).usage().pace()))
	}
	p.Usage, p.IdleFinished = all.usage(), finished.idle/all.percent()

	if p.Unfinished > stragglers { // nobody can say which would have been last
		return p
	}
	usual := report.Percentile(paces, 0.5)
	slices.SortStableFunc(phaseTimes, func(a, b phaseTime) int { return cmp.Compare(b.to, a.to) })
	for _, s := range phaseTimes[:min(len(phaseTimes), stragglers)] {
		to := min(s.to, heard)
		late := Straggler{Machine: s.Machine.Index, EndS: since(s.to), Usage: new(tally).add(s.Record, began, to).usage()}
		if late.Pace, late.Tail = late.Usage.pace()/usual, late.Usage; half < to {
			late.Tail = new(tally).add(s.Record, half, to).usage()
		}
		late.Cause = late.cause(s.livesUntil(to))
		p.Last = append(p.Last, late)
	}
	return p
}

func (r *Record) livesUntil(at record.MS) (lives int) {
	for _, e := range r.Entries {
		if e.Machine != nil && e.At <= at {
			lives++
		}
	}
	return lives
}

func (s Straggler) cause(lives int) Cause {
	switch {
	case lives > 1:
		return Restarted
	case s.Tail.Idle >= notable:
		return Waiting
	case s.Tail.Disk >= notable:
		return SlowDisk
	case 100*s.Pace <= 100-notable:
		return Slower
	}
	return Busy
}

// tabulate writes the phases for a person to read.
func tabulate(w io.Writer, phases []Phase) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nphase\thalf\t90%\tlast, s\tpeers\tlab\tsystem\tstolen\tdisk\tidle, %\tMbit/s\tthe last machines")
	seconds := func(s report.Figure) string {
		if s == report.Figure(never) {
			return "never"
		}
		return fmt.Sprintf("%.0f", s)
	}
	for _, p := range phases {
		u := p.Usage
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.1f\t",
			p.Name, seconds(p.HalfS), seconds(p.MostS), seconds(p.LastS), u.Peers, u.Lab, u.System, u.Stolen, u.Disk, u.Idle, u.SentMbit)
		for _, s := range p.Last[:min(len(p.Last), 3)] {
			fmt.Fprintf(table, "%d (%s) ", s.Machine, s.Cause)
		}
		fmt.Fprintln(table)
	}
	_ = table.Flush() // like the rest of the summary, it is only for the eye
}
