package merge

import (
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/report"
)

// Figures says how the machines of a run fared.
type Figures struct {
	// Of the Machines, Recorded gave a record, and Swept finished. Restarts counts their starts after the first.
	Machines int `json:"machines"`
	Recorded int `json:"recorded"`
	Swept    int `json:"swept"`
	Restarts int `json:"restarts"`
	// Destroyed lists the machines that were ended on purpose, and Missing the others that did not finish.
	Destroyed []int `json:"destroyed,omitempty"`
	Missing   []int `json:"missing,omitempty"`
	// Killed lists those whose process had ended without a word when their record was taken.
	Killed []int `json:"killed,omitempty"`
	// OwnPeakMB is the most memory that each machine's lab process has had, which holds its bridge, and PeerPeakMB that of its largest peer.
	OwnPeakMB  Spread `json:"lab_peak_mb"`
	PeerPeakMB Spread `json:"peer_peak_mb"`
	// LoadMB is the most that a pulse saw the lab process have while its bridge ran. Building the blocks beforehand can take more.
	LoadMB Spread `json:"lab_load_mb"`
	// JoinS runs from the start of a machine's peers until they know nearly all others,
	// and PublishS from the start of its bridge until that has ended.
	JoinS    Spread `json:"join_s"`
	PublishS Spread `json:"publish_s"`
	// ReadyS runs from the start of a machine's peers until it has built its range too.
	ReadyS Spread `json:"ready_s"`
	// LoadS runs from the start of the first machine until the last block counted as stored.
	LoadS report.Figure `json:"load_s"`
	// BackfillS runs from the start of the first bridge until the last block counted as stored.
	BackfillS  report.Figure `json:"backfill_s"`
	BlocksPerS report.Figure `json:"backfill_blocks_per_s"`
	// Unstored counts the blocks that never did, which is all unless every slice has ended. The last three then have no value.
	// Bundles counts those that five hosts signed for.
	Unstored int `json:"unstored"`
	Bundles  int `json:"bundles_stored"`
	// BackedUp lists the machines that read so slowly that others ran their slices.
	BackedUp []int `json:"backed_up,omitempty"`
	Receipts int   `json:"receipts"`
	// RepairS runs from a watched block's fall below its full copies until it
	// has them again. Unrepaired counts those that were still short at the end.
	RepairS    Spread `json:"repair_s"`
	Unrepaired int    `json:"unrepaired"`
	// Phases says where the time went.
	Phases []Phase `json:"phases"`
	// Timeline counts time from the start of the traffic.
	Timeline []Moment `json:"timeline"`

	began record.MS
}

// A Spread sums up some measurements.
type Spread struct {
	Count  int           `json:"count"`
	Median report.Figure `json:"median"`
	Max    report.Figure `json:"max"`
}

func spreadOf(samples []float64) Spread {
	return Spread{len(samples), report.Percentile(samples, 0.5), report.Percentile(samples, 1)}
}

func measure(in Input) *Figures {
	f := &Figures{Machines: in.Records[0].Machine.Of, Recorded: len(in.Records), Destroyed: in.Destroyed, began: never}
	var joins, readies, publishes []float64
	firstBridge, lastStored, stored := never, storedAt(in.Records), map[uint64]bool{}
	line, swept := timeline{}, map[int]bool{}
	var ownPeaks, loadPeaks, peerPeaks []float64
	for _, r := range in.Records {
		f.Restarts, f.Receipts = f.Restarts+r.Lives-1, f.Receipts+r.Receipts
		var started, publishing record.MS
		var ownPeak, loadPeak, peerPeak int64
		loading := false
		for _, e := range r.Entries {
			switch {
			case e.Machine != nil:
				started, f.began = e.At, min(f.began, e.At)
			case e.Pulse != nil:
				if line.add(e.At, e.Pulse); loading {
					loadPeak = max(loadPeak, e.Pulse.OwnMB)
				}
				ownPeak, peerPeak = max(ownPeak, e.Pulse.OwnPeakMB), max(peerPeak, e.Pulse.PeerPeakMB)
			case e.Milestone == nil:
			case *e.Milestone == record.Joining:
				started = e.At
			case *e.Milestone == record.Joined:
				joins = append(joins, float64(e.At-r.reached(record.Started))/1000)
			case *e.Milestone == record.Ready:
				readies = append(readies, float64(e.At-started)/1000)
			case *e.Milestone == record.Publishing:
				publishing, firstBridge, loading = e.At, min(firstBridge, e.At), true
			case *e.Milestone == record.Published:
				publishes, loading = append(publishes, float64(e.At-publishing)/1000), false
			case *e.Milestone == record.Swept:
				swept[r.Machine.Index] = true
			}
		}
		ownPeaks, peerPeaks = append(ownPeaks, float64(ownPeak)), append(peerPeaks, float64(peerPeak))
		if loadPeaks = append(loadPeaks, float64(loadPeak)); r.Killed {
			f.Killed = append(f.Killed, r.Machine.Index)
		}
		for block := range r.stored {
			stored[block] = true
		}
		if r.first(func(e record.Entry) bool { return e.Placed != nil && e.Placed.Backup }) != never {
			f.BackedUp = append(f.BackedUp, r.Machine.Index)
		}
	}
	f.Swept = len(swept)
	for machine := range f.Machines {
		if !swept[machine] && !slices.Contains(in.Destroyed, machine) {
			f.Missing = append(f.Missing, machine)
		}
	}
	f.JoinS, f.ReadyS, f.PublishS = spreadOf(joins), spreadOf(readies), spreadOf(publishes)
	if f.Bundles = len(stored); lastStored == never {
		f.Unstored, lastStored = int(in.Workload.Blocks), record.MS(math.NaN())
	}
	f.LoadS = report.Figure(lastStored-f.began) / 1000
	f.BackfillS = report.Figure(lastStored-firstBridge) / 1000
	f.BlocksPerS = report.Figure(len(stored)) / f.BackfillS
	f.OwnPeakMB, f.LoadMB, f.PeerPeakMB = spreadOf(ownPeaks), spreadOf(loadPeaks), spreadOf(peerPeaks)
	f.Timeline = line.moments(float64(in.Workload.Peers) / float64(f.Machines))
	return f
}

// Summarize writes the chief figures for a person to read.
func (f *Figures) Summarize(w io.Writer) {
	fmt.Fprintf(w, "machines   %d, of which %d gave a record and %d finished; %d restarts\n", f.Machines, f.Recorded, f.Swept, f.Restarts)
	if len(f.Missing) > 0 {
		const listed = 20 // machines.json has them all
		fmt.Fprintf(w, "missing    %d, such as %v\n", len(f.Missing), f.Missing[:min(len(f.Missing), listed)])
	}
	if len(f.Killed) > 0 {
		fmt.Fprintf(w, "killed     the process of %d\n", len(f.Killed))
	}
	fmt.Fprintf(w, "memory     the lab with its bridge: median %.0f MB, most %.0f, and %.0f at any time; the largest peer: %.0f MB\n",
		f.LoadMB.Median, f.LoadMB.Max, f.OwnPeakMB.Max, f.PeerPeakMB.Max)
	fmt.Fprintf(w, "join       median %.0f s, longest %.0f s; all were ready after %.0f s\n", f.JoinS.Median, f.JoinS.Max, f.ReadyS.Max)
	if f.BlocksPerS > 0 {
		fmt.Fprintf(w, "backfill   %.0f s, %.1f blocks a second; %.0f s from the start\n", f.BackfillS, f.BlocksPerS, f.LoadS)
	}
	if len(f.BackedUp) > 0 {
		fmt.Fprintf(w, "backups    other machines ran %d slow ones' slices\n", len(f.BackedUp))
	}
	if f.Unstored > 0 {
		fmt.Fprintf(w, "unstored   all %d blocks, since a slice has not ended; %d bundles are stored\n", f.Unstored, f.Bundles)
	}
	if f.RepairS.Count+f.Unrepaired > 0 {
		fmt.Fprintf(w, "repair     %d watched blocks, median %.0f s, longest %.0f s; %d still short\n", f.RepairS.Count, f.RepairS.Median, f.RepairS.Max, f.Unrepaired)
	}
	tabulate(w, f.Phases)
}
